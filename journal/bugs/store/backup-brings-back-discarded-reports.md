# A backup brought back reports that clients had been told to discard, and they never got them again

**How it showed.** A backup, then a rollback or a wipe, and later the backup was restored. A client that kept the rule on `follows` was left without 50 to 70 windows, and got revisions of reports that it had discarded. The store was right, so `meshjoin verify` passed.

**Found by.** An independent tester of the operator's tools.

**Cause.** The reports came back under their old numbers, behind every cursor, and the next one followed the backup's last.

**Fix.** Each loss, a restore included, leaves in `resume.log` the span of numbers that it took. If a restored store holds a report in such a span, that report and all after it get new numbers, in one commit, before the base starts
and before the store's history begins anew. The first follows the last report that was never lost. So every client, and the broker, is sent them again.

**Test.** `tests/stories/test_restores.py::test_reports_that_a_client_was_told_to_discard_come_again_if_a_backup_brings_them_back`. Two older tests required the old numbers, and now compare all the other fields.

**Cost.** Those reports are sent again, even if no client had yet heard of the loss. After a wipe that is all of the backup's. Such a restore writes to the store as the run resumes, so on a failing disk `--resume` stops with that error.

**Tried and failed.** Nothing. To delete those reports and make them afresh would lose what only the backup holds.

**Independent check.** A kill just after the renumbering [forgot what that restore took](kill-after-renumbering.md).
