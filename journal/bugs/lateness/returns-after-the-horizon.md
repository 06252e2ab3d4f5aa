# A gauge that came back after days without power was never joined

**How it showed.** A gauge logged a storm while cut off, and then lost power for longer than the base keeps a window
open. It returned with every reading, and its windows had had their last revision.

**Found by.** The audit of `fc189c9`.

**Cause.** The base gave a window up once a running log would have wrapped past it. A log with no power does not wrap.

**Fix.** No window is given up. An old one whose sources are out of reach leaves memory, its evidence stays in the
store, and `Shelf` notes a span for each source that it waits for. When one is back, the windows of its span are
reopened an hour at a time, oldest first. Sources that keep such a slice waiting for five minutes, with no answer
from any, go behind the others.

**Test.** `tests/base/test_program.py::test_a_log_that_had_no_power_for_longer_than_the_horizon_is_still_joined`,
`tests/base/results/test_windows.py::test_past_the_horizon_it_leaves_memory_and_is_completed_when_its_source_returns`,
`tests/base/results/test_windows.py::test_a_source_that_is_back_and_says_nothing_keeps_no_other_source_waiting`

**Cost.** While a source stays away beyond the horizon, the store prunes no evidence: with 900 nodes and 40 queries,
3 MB a day on `tarrow` and 7 on `front`. A window no longer gets a last
revision at the horizon, and an absence of weeks takes hours to catch up.

**Independent check.** A source that seemed within reach and never answered stopped all reopening; mended. Kills, rollbacks and a
store that could not be written, while windows were reopened, on real threads too, broke no promise.
