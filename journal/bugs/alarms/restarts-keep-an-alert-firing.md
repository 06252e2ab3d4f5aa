# Frequent takeovers kept ended alerts firing

**How it showed.** In six records, alerts of ended alarms fired for over 20 minutes.

**Found by.** An independent check of the fixes.

**Cause.** The six minutes for which an alert must fire were timed in memory, and began anew with each base. So did those of a receiver that had been removed, or set again as it was.

**Fix.** How long each delivery has fired is stored with the receiver's cursor. To store the time of the delivery was rejected: if a power cut takes both the base and Alertmanager, that time passes, and nobody is paged.

**Test.** `tests/serve/test_callouts.py`: `test_the_alert_of_an_alarm_that_is_over_ends_on_time_in_spite_of_restarts`, `test_the_time_in_which_both_were_down_does_not_count`.

**Cost.** A commit every 10 s while an alert is younger than six minutes. Each restart can lose up to 10 s of the count.
