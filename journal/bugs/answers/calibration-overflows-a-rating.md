# A calibration of one gauge made a rating overflow at all of them

**How it showed.** An alarm had `max(c * stage * stage * stage)`, with a decimal `c` for each station. One gauge got a gain of 1.08. When another rose to 4 m, every window failed with an overflow, and nothing was raised. With no mark it was.

**Found by.** An independent check of [exact corrections](correction-is-squeezed-into-the-raw-column.md), which brought it in.

**Cause.** The column became `DECIMAL(7,4)` at every station. DuckDB multiplies decimals of up to 18 digits within 18 digits, so the product had 15 places and ended at 1,000. Only a flood reaches that, so the mark was admitted.

**Fix.** Every corrected column has at least 19 digits, so its products have 38.

**Test.** `test_a_gain_on_one_gauge_does_not_overflow_a_cubic_rating_at_another` in `tests/stories/test_corrections.py`.

**Cost.** The base works on a corrected column in 128 bits, which was not timed. Results and exports declare the wider type. A product of so many factors that its places fill 38 digits can still overflow.
