# A setting that was backed up before its restart undid a later edit

**How it showed.** An owner set `keep_days`, took a backup, and restarted the base. She then took the line out, and
restarted again. After a restore of that backup `keep_days` was in force, so reports would have been removed.

**Found by.** An independent check, on real processes.

**Cause.** The backup's folder differed from its note of the agreed settings. The first start took that for an edit
that had just been made, and those overrule the gateways' journal.

**Fix.** A restore notes the settings as the backup had them. The first start stores them as before, but only one that
has been edited since the restore overrules the journal.

**Test.** `tests/service/test_settings.py::test_an_edit_that_was_backed_up_before_its_restart_stands_unless_a_later_undid_it`

**Cost.** A restored folder has one more file, `settings.restored`, until its first start.
