# A change that was sent again, because its answer was lost, could be answered falsely

**How it showed.** In an independent check a pause took effect, its answer was lost, and the repeat met a full disk. It got 507, "Nothing has changed", so the client
took the query for running. A table that was sent twice took effect twice, and the only answer that the client got named a later window than the one from which it applied.

**Found by.** An independent check.

**Cause.** A drop or a pause committed even if it changed no record. Every load made a new version of the table.

**Fix.** A change that changes nothing commits nothing. The newest version of a table, loaded again, gets the answer that it got before.

**Test.** `tests/base/catalog/test_tables.py::test_a_change_whose_answer_was_lost_takes_effect_once_and_is_answered_alike`

**Cost.** Loading the same table again no longer makes a new version.

**Independent check.** 287 random changes were each sent twice, among restarts, full stores, chains of replacements and tables that differed only in type. Each repeat got the first answer and changed nothing. A repeat still got 507 if the audit log had no room for it. Such a request now goes on with the store closed to it, so a repeat gets its true answer and anything new gets 507 (`tests/serve/test_bad_news.py::test_with_no_room_for_the_audit_log_only_a_repeat_is_answered`). That repeat is missing from the audit log, which has the first try.
