# Retiring a flooded gauge gave the all-clear

**How it showed.** It took an `arg_max` in the query, or a rule with no place.

**Found by.** An independent check, on real processes.

**Cause.** An unwatched place was found only where rows can be traced to sources.

**Fix.** Elsewhere, the sources that the query read when the alarm began are compared with today's. A place that may have needed a lost one is unknown.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_place_whose_source_has_gone_stays_unknown`, `test_the_whole_mesh_stays_unknown_only_if_its_last_source_has_gone`.

**Cost.** Where a place's columns are no node's, one lost source keeps all those alarms open until they are withdrawn.

**Tried and failed.** Nothing.
