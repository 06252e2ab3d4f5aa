# Admission misjudges once the base and every node have lost the survey

**How it showed.** After a lost store and a reboot of all 43 nodes, a query that had fitted was refused, with 116 days of 180. And one that the base had refused in the last second before the kill ran again: with a warning if the base's own links cannot carry it, and otherwise with none.

**Found by.** The author of [the fix before](late-refusal-lost-with-the-store.md).

**Cause.** A node that reboots knows only the few neighbours that answered it. A link that neither end lists may be sound or missing. A new query is judged as if it were weak, and a confirmed one as if it were sound. The emulator's copy of the catalog takes in a refusal within a second, not at once.

**Fix.** None yet. It takes a second survey, over the air.

**Test.** Expected failures: `tests/base/test_judging.py::test_a_query_that_fits_is_admitted_though_the_base_and_every_node_have_lost_the_survey` and `tests/stories/test_restores.py::test_so_does_one_that_it_refused_just_before_a_kill`

**Cost.** None.

**Tried and failed.** Nothing was built. The map cannot stand in, as it passes a query whose links really are missing (`test_but_the_map_does_not_stand_in_for_links_that_are_missing` guards that). A quicker copy would keep the refusal, but a kill one second earlier has the same outcome.
