# Admission misjudges once the base and every node have lost the survey

**How it showed.** After a lost store and a reboot of all 43 nodes, a query that had fitted was refused, with 116 days of 180. And one that the base had refused in the last second before the kill ran again: with a warning if the base's own links cannot carry it, and otherwise with none.

**Found by.** The author of [the fix before](../store/late-refusal-lost-with-the-store.md).

**Cause.** A node that reboots knows only the few neighbours that answered it. A link that neither end lists may be sound or missing. A new query is judged as if it were weak, and a confirmed one as if it were sound. The emulator's copy of the catalog takes in a refusal within a second, not at once.

**Fix.** Each node keeps its counts in flash (`node/survey.py`), and gives them in its hello after a reboot, with any neighbours that are new. For judging, a base that has lost its own counts is taken to hear those that answered it as well as they once heard it.

**Test.** `tests/base/test_judging.py::test_a_query_that_fits_is_admitted_though_the_base_and_every_node_have_lost_the_survey`, `tests/stories/test_restores.py::test_so_does_one_that_it_refused_just_before_a_kill` and `tests/node/test_survey.py`

**Cost.** One write of 82 bytes, at the far end of the plan's area, which a plan may overwrite. Those hellos are longer: after such a loss, the one relay of 43 nodes spends 0.6 J on the recovery, not 0.3. Nodes whose flash is wiped too have no counts to give.

**Tried and failed.** The map cannot stand in, as it passes a query whose links really are missing (`test_but_the_map_does_not_stand_in_for_links_that_are_missing`). A second survey would fill the air just when windows are being caught up.
