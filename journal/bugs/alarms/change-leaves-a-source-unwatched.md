# A change left a source unwatched, or a rule blind, and did not say so

**How it showed.** `new-gauge-is-unwatched-in-silence`: a replaced gauge had no row in a rating that goes by node, and the answer to the change said nothing. And a rule over 24 hours, set on a new mesh, could raise nothing for a day, which only `explain` said.

**Found by.** An independent check.

**Cause.** Only setting a rule and loading a table asked which sources a rule cannot watch.

**Fix.** A change of the fleet and a new text ask too, for the alarms that they bear on. Setting a rule says how long it will see nothing.

**Test.** `tests/service/test_alarms.py`: `test_a_change_of_the_fleet_names_the_new_gauge_that_an_alarm_cannot_watch`. `tests/base/test_levels.py`: `test_the_wait_for_a_first_window_on_a_young_mesh_is_known`.

**Cost.** Those answers wait for one query over the stations for each alarm, beside the loop.
