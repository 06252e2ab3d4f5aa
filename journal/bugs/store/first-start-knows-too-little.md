# The first start on what a52fd728 had stored missed an unmounted log, or dropped open windows

**How it showed.** Its backup was restored while the log's disk was away, and the base started without the log. With `commissioned` edited in the same stop as the upgrade, the stored deployment skipped 53 minutes of windows.

**Found by.** Reading, and then the tests.

**Cause.** That release noted neither the log's disk nor the end of the warm-up.

**Fix.** For an older backup, a log that is not there counts as away until it is, or until its link is deleted. An older store's first window stands in for the end of its warm-up.

**Test.** `tests/backup/test_proof.py::test_a_base_that_is_restored_before_that_disk_is_mounted_waits_unasked`, `tests/service/test_new_season.py::test_so_they_do_if_the_date_is_edited_in_the_same_stop_as_an_upgrade`

**Cost.** If that log is lost for good, its link must be deleted by hand. An older store with no report yet counts as not warmed up.

**Tried and failed.** To go by the first evidence, where there is no report, would owe windows from before a warm-up that was rightly put off.
