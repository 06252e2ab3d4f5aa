# A question fetched a retired gauge's log at a stated cost of nothing

**How it showed.** A span began before a gauge was retired. The cost said 0 sources and 0 J, and the question then fetched over 80 readings through a relay.

**Found by.** An independent test of the released programs.

**Cause.** The question was priced on the fleet without its leavers, and answered with them.

**Fix.** It is priced with them, for the time until each left. The same goes for the base's own work on it, and for the first window of a query that begins at once.

**Test.** `tests/serve/test_export_changes.py`: `test_a_question_is_priced_for_what_a_retired_gauge_logged_while_in_service`

**Cost.** Such a question is planned once more, on the base's loop, and may now be refused for its energy.
