# What an upgrade left behind

**Found by.** Independent checks: the first four on real processes, and the last by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| No command could export a finished run of an earlier release | Only a starting base migrated a store, and that one never starts again | The commands read an upgraded copy. In place would be quicker from the second time on, but a look at a stopped deployment would then close the way back | `tests/upgrade/test_releases.py::test_and_is_exported_and_its_store_left_as_it_was` |
| With no base running, every report and alarm had another id at each call | The API that is served for the moment drew a new run id | It has the folder's. A simulation has none, and gets zeros | `tests/cli/test_stopped.py::test_their_ids_are_those_that_the_run_gave` |
| `fleet provision` wrote no keys for added nodes and gateways, and did for retired ones | It read `nodes.csv` alone | It reads the fleet from the store | `tests/service/test_stolen.py::test_those_that_were_added_are_provisioned_too_and_the_retired_are_not` |
| The commands of `cdc81c10` could not read rules, and `alarm set` exited with 2 after it had worked | The client shares the base's models, which refuse unknown fields | The client ignores them, in every answer and in `api.json`. The base still refuses them in requests. Released clients cannot be changed, so the changelog says to upgrade them | `tests/serve/test_client.py::test_fields_that_a_later_release_adds_are_ignored` |
| A dead gauge dropped out of the open windows of a rolling join for `max` or `min` | Since `cdc81c10` such a block does not count its matches, so it has another digest, and evidence is kept by digest | The block inherits the slices of its counted form, as it would from an earlier version of its query | `tests/upgrade/test_old_rules.py::test_so_it_does_in_a_join_for_extremes_whose_matches_cdc81c1_counted` |

Of 192 joins planned by each release, 24 had another block in `9ef89c69` than in `cdc81c10`. All were of that kind: only extremes, under a condition on both tables. Its test plays the old planner, and uses no store of that release.
To keep the old block by a flag, as [was done before](../answers/upgrade-voids-a-totals-panes.md), would need a second generation of old rules.

**Cost.** Each command on an old store copies and migrates it, about 25 s for a million reports. pydantic must be 2.12 or later.
