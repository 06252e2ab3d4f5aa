# The test files that have been deleted since `cdc81c10`

Thirteen files had gone by `9de08c02`. An independent check asked of each whether a behaviour that still exists had lost its test.
It read five files whole, and the tests of two more whose names did not speak only of stand-ins. The rest it judged by their names and by earlier checks. It did not break the product on purpose.

| deleted | the behaviour | as strict? |
|---|---|---|
| `health/test_air` | is the same | Yes. It was renamed to `test_bursts` |
| `answers/test_adding` | One skipped sample still must not clear an alarm whose query takes a later reading | **No.** Of its ways to a later reading, only `nth_value` was still tried. Ten more now are, from the sensor to the alarm, in `stories/test_skips`. All hold |
| `sandbox/test_pairings`, `test_set_operations`, `test_settled_orders` | Ties are broken, and no longer refused | Yes, since [an earlier check](2027-01-10-imports-and-ties.md) put their queries back in `orders.sql` |
| `serve/test_arrears` | Stand-ins are withdrawn. Readers are told of a loss instead | Yes, in `serve/test_epochs`, but for a client that returns after the run's end. That is back, and holds |
| `stories/test_wiped_readers` | likewise | **No,** twice. Nothing showed that the verifier demands the windows of a dropped query that outlived a wipe: that is back, and holds. And matches from before a wipe no longer count towards an alarm: see below |
| `stories/test_afresh_deadline`, `verify/test_after_a_wipe` | No window comes afresh | Nothing to test. `verify/test_epochs` faults a base that announces a loss wrongly |
| `service/test_broker_receipts` | A restore now sends the broker its backlog again | Yes: `serve/test_mqtt` holds that it is the very same |
| `service/test_lost_fleet`, `test_returning_fleet` | The gateways' journal has replaced the merging of lost changes | **No,** twice. A restored base's refusal of a change of the fleet, and of a question, is tried again in `test_unvouched_start`, and holds. The test of a query that is still being planned found a bug |
| `verify/test_returned_changes` | The verifier no longer has those excuses | Yes. `test_verified_requests` still faults a stop that nobody asked for |

## What the missing tests had hidden

- [A query that was new in `queries.sql` stopped](../bugs/store/new-given-query-gives-way.md) when a gateway's journal came. It is fixed.
- [A wipe forgets the start of a flood](../bugs/store/wipe-forgets-the-start-of-a-flood.md) again, in an emulated run. That was in no document: the limit `wipe-ends-revisions` is only about floods that were unheard.
  It is no limit, since the base could fetch the last `raise_after` - 1 windows from the logs. It is now the known issue `wipe-restarts-raise-after`.
