# A replay judged changes by whole names, and knew nothing of what rests on them

**How it showed.** After a restore, with the gateway that had the saved changes connecting late:

- `replayed-input-blinds-its-reader`. An input's new text came back, and its reader stayed bound to the old one.
  It was listed as running, had no rows, and raised no alarm.
- `new-mark-sets-saved-marks-aside`. A new mark on a gauge kept all its saved marks from coming back. So did a new
  battery for a saved move, and a move for a saved retirement.
- A lost rule withdrew the open alarms of the rule in force, and was then found not to fit. Likewise a query that
  was paused to make way for a table stayed paused if its own new text was then refused.
- `full-journal-rewrites-complete-windows`. Once the journal had dropped one old version of any table, every lost
  change came back "from now on", and windows were reported again as complete under the backup's thresholds.

**Found by.** An independent check of `9ef89c69`. The third came from reading the code.

**Cause.** The unit of comparison was a name's whole record: all of a node's marks, or all of its state. A reader's
record does not say which texts it is bound to. Side effects came before the verdict. And `goes_on_from` wanted the
rows of every version, whether or not anything had read them.

**Fix.**
- `changes/merge.py` splits a node and its marks into properties, and compares each one's two histories. A value
  that the other history has had, as often, is the older one. Only two values of which neither history has had the
  other's are a contradiction, and then the later change stands. Two bad spans may overlap, as they agree.
  A three-way merge with the last common version was the first idea. It fails on the second journal, since a merged
  version is common to nobody. Going by each property's time fails too, as a replayed change bears the replay's.
- After a replay every running reader whose inputs have changed is paused and resumed. If it cannot follow, the
  input's change is the one that is set aside.
- A replay is one transaction. If anything does not fit, all is undone, and tried again without that.
- The journal keeps the versions that a query was bound to before any others, and all of the fleet's. The catalog
  comes back exactly without the rest. If even one that was read has no room, and no backup has it, changes say that
  they are unsaved and `mesh.one_disk` opens. After a loss, only the texts that read it owe no windows, and the epoch
  says where their query begins again.

The drill then lost one saved mark in the first version of this fix. What a replay merges into a node's marks bears
no operator's stamp. So after a further loss, a store with a new mark of its own took it for the base's own doing, as
when expired marks are stored again, and passed it over. Now whatever both have changed is merged.

**Tests.** `tests/service/changes/test_merge.py`, the last two of `test_derived.py`, and
`test_by_name.py::test_a_table_whose_old_versions_find_no_room_redates_nothing_and_answers_no_window_wrongly`.
The first 18 fail on `9ef89c69`, and the last of `test_merge.py` on that first version.

**Cost.** A replay with a misfit plans twice. A mark whose id was given out again comes back under the next id.
No format has changed. A query's text and its pause are still one property: the later of the two changes stands.
