# A rehearsal differed from the base, and could hold or fill its machine

**Found by.** An independent check. The ended calibration and the time limit were leads from reading, which tests then showed.

| how it showed | cause | fix |
|---|---|---|
| `rehearsal-forgets-a-replaced-gauge`: a swap wiped its station's past floods. A moved gauge took its floods along | It planned once, on today's fleet | `rehearsal/eras.py` cuts the windows where the base would have changed its fleet, and plans each run on that, with the gauges that were leaving. Open alarms go on across the cuts |
| `rehearsal-misses-its-first-day`: tried from the day of a flood, a rule over 24 hours had no alarm | Only windows that began after `--from` counted | Those that end after it count, as far back as the record reaches |
| `rehearsal-never-clears-beside-a-dead-probe` | Any silent source made its place unknown, before the examination could spare it | In a join, the examination decides, as at the base |
| A gauge whose calibration had ended passed for dry, and cleared | A plan leaves out the marks that had ended when they were stored | The rehearsal plans with all of them |
| `rehearsal-of-a-month-fills-the-memory`: 5.6 GB | It kept 32 days whatever their size, padded to the widest table, and each thread could read the same day | It keeps 400 MB, in its table's own width, and reads one day at a time |
| `abandoned-rehearsal-locks-out-others`. Examinations also ignored the ten minutes | Only the answers looked at the time, and nothing at the client | Both look at both |
| `long-draft-crashes-alarm-try`: a traceback | The whole file went into the address | The client leaves out the statements that the last does not read, and refuses what is still too long |

**Test.** `tests/rehearsal/test_as_the_base.py`, and the last two of `tests/serve/test_rehearsal.py`.

**Cost.** One more planning for each change of the fleet in the span. A station's name is the one that it had then, so a corrected spelling shows only from the correction on. A day of one table is still read whole.
