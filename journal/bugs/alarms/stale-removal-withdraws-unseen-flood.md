# The removal of a rule covered what its maker had not seen

**How it showed.** The console asked whether to withdraw 0 alarms. One was raised meanwhile, and OK withdrew it.

**Found by.** An independent check of the fixes.

**Cause.** The removal took no precondition, as saving a rule does.

**Fix.** It takes the latest event and the rule that were seen. The console sends both, and the Python client the event of its last list. The command has read nothing, so it withdraws nothing without `--event`.

**Test.** `tests/serve/test_alarm_acts.py`: `test_the_removal_of_a_rule_withdraws_no_flood_that_came_since_the_list_was_read`. In a browser, `test_console_freshness.py`: `test_a_rule_is_not_removed_if_news_has_come_while_that_was_confirmed`.

**Cost.** `alarm remove` needs `--event` while alarms are open. So does a request need `event`. It was first left optional, which left the bug for any program that lists and then removes.
