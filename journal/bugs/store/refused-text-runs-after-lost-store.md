# After a loss of the store, a text that had been refused ran in place of the confirmed one

**How it showed.** A text was refused for want of budget, a lighter one was confirmed under its name, and the other queries were dropped. After a rollback the refused text ran, and its windows were `complete`.

**Found by.** The audit of `fc189c9`.

**Cause.** The emulator worked out orders from the store, and the base judged them again, beside other queries and on another view of the mesh. So any decision could come out the other way.

**Fix.** The emulator keeps a copy of the catalog's records, and a store that lacks some is given them back in one commit, with their ids, times and decisions. The catalog has a
version that rises with each change, which says who is behind. All the rules for rebuilding orders are gone.

**Test.** `tests/stories/test_repeated_orders.py::test_a_text_that_was_refused_stays_refused_though_there_is_now_room_for_it`, and `test_a_query_that_was_admitted_is_not_judged_again`

**Cost.** Each change writes one more row. A text and a table now keep their numbers across a loss of the store.

**Independent check.** In random sequences of replacements, pauses, resumes and drops among stacked wipes, rollbacks and full disks, the catalog was the same after every return.
