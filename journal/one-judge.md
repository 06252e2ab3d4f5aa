# One judge for `verify` and `report`

**The problem.** `report` rewrote the scenario before it called the verifier: it kept one text for each query's name, and so took a
replacement for a broken promise. `verify` knew of replacements, but not that a run can be stopped. Each called some honest runs broken.

**Chosen.** Both now pass the same scenario to `verify`, which reads `ended_ms` and judges a stopped run as a run of a shorter scenario
(`verify/stopped.py`). `report` had instead added a crash of every node at the stop. That excused too much: whether a node had been
back for 600 s is asked as of the run's end, when all of them counted as cut off.

**Exclusion.** A node may stay excluded from a window that touches a gap in its log that ends in a reboot. The old rule let a wipe or a rollback
excuse every earlier window, and a crash none. The new one is wider for crashes, and narrower for windows from before the point that a
rollback goes back to, for naming as well. On `creek-gaps` the verifier and an independent check agree: both find 54 wrong reports from a
base that takes a short gap for a crash, and none on seeds 1 to 4 from one that does not.

## One oracle for `verify` and the outside check

**The problem.** `tests/outside/` already took its true rows from `verify/truth.py`. But it had its own code for who was cut off, whose log has a hole,
which gaps end in a reboot and when a report is due, and its own way to leave the excluded nodes out of a summary. The copies had drifted apart.

**Chosen.** All of that is now in `verify/outages.py` and `verify/truth.py` alone. The outside check only turns the faults that its clients noted into the oracle's input.
The price is that one mistake in the oracle can now blind both checks. The verifier's own verdicts have not changed.

| where they differed | which is right, and what was kept |
|---|---|
| Two gaps in a log are one if they are less than a period apart: the node's own, or the slowest table's | The verifier's: a node that logged a reading in between has two gaps. The outside check is now stricter |
| Whether a node is still cut off in the millisecond at which a fault and its slack end | The verifier's: it is not. The outside check is now stricter |
| The outside check let the base have a hole, and ignored `links.csv` | The verifier's. The base is no source, and no record has had a `links.csv` |
| The verifier takes a wiped base to have been down since the start | Both. A run folder has lost the earlier reports, but clients saw them. So the outside check passes the wipe on as a crash |
| The verifier adds its slack to the span that is asked about, and the outside check adds it to each fault | Only the second lets two faults that nearly meet cut a node off between them, as slack "around each fault's edges" allows. A client cannot time a signal, so it needs that. The verifier is the stricter, and stays so |

**How we know.** Both were asked about every node and every report of 11 records, with 25 to 1,001 nodes. Of 30,957 answers, 105 differed: 100 in the base alone, and 5 in that
millisecond. In each the shared oracle excused less, and so it did on 1,500 random schedules of faults. The 11 verdicts were the same, with all 1,003 breaches
of the three records that had any. So were those on 68 doctored records.

**Not shared.** A client cannot see which readings were saved, so `tests/outside/truth.py` still sorts them into never taken, perhaps taken, saved and surviving. The verifier
reads `saved.parquet`, and has no use for that. Each check also keeps its own limits, and its own reading of the promises and of which windows are owed: those are what it is for.
