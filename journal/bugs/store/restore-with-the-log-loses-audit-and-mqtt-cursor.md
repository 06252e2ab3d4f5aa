# A restore with a surviving log lost the audit log's last lines, and repeated reports to the broker

**How it showed.** A table that was loaded after the backup was in force, and nothing said who had loaded it. The broker got every report since the backup again.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only several bases committed those two. A base that ran alone kept them in files of its folder, which came from the backup.

**Fix.** Every deployment commits both. At a start, a base that runs alone gives `audit.jsonl` the stored lines that follow its last.

**Test.** `tests/backup/test_records.py`

**Cost.** Two more commits for each change, and one for each batch of reports that the broker takes. That was not timed. An `audit.jsonl` that is moved away is written again at the next start.

**Tried and failed.** Nothing.
