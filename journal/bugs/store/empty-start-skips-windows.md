# After `--start-empty`, readers never got the windows that they lacked

**How it showed.** A reader was a minute behind when both copies were lost. It went on from its last number, and was told of no gap, though the logs held those windows.

**Found by.** An independent check, on real processes.

**Cause.** The folder's queries began at the new start. After the restore of an empty backup they went back as far as the logs.

**Fix.** Both now do. An independent check found that the date of a coming season still cut that short, so it no longer counts.

**Test.** `test_an_empty_start_reports_the_windows_that_the_logs_still_hold`.

**Cost.** Up to five days of windows are reported afresh, as [after a long outage](../../decisions/long-outage.md).
