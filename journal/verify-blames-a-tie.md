# `meshjoin verify` called a right answer false when `arg_max` had a tie

**How it showed.** In dry weather all probes tie for the wettest. The engine named one, the verifier another, and the
run was called inexact.

**Cause.** A tie goes to the row that DuckDB meets first. The engine sorts a table by `node` and `ts`, and the verifier
sorted it by `ts` and `node`. Under a join the order also follows from DuckDB's plan, and so from the sizes of the
tables, which differ because the engine lacks the readings that stayed at home.

**Fix.** The verifier reads a window's tables in the engine's documented order. It still allows just one answer. Under a
join the false alarm is still open: allowing every choice among equals would take an evaluator of SQL of our own.

**Test.** `tests/verify/test_ties.py::test_a_tie_within_one_table_is_no_violation`, and `::test_nor_is_one_under_a_join`,
which is expected to fail

**Cost.** The verifier sorts each window of a summary.

**Independent check.** An engine that was made to name the other of two tied probes was called false, so the verifier still allows just one answer. The test fails without the fix.
