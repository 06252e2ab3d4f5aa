# A store that fills up, is wiped or is restored

> Partly replaced: the emulator no longer repeats orders, but [puts back the records](../bugs/store/refused-text-runs-after-lost-store.md). And the loss of one file now loses nothing: see [the commit log](commit-log.md).

**Problem.** An independent check of `80551f9` found three faults that the swarm could not, since it never touched
the base's disk or its API. A replacement that failed to commit was still in memory, so a query could be confirmed and not
be on disk. Replacing a query and at once replacing it back reported windows twice. And after a wipe or a restore,
report numbers were used again, so consumers dropped new reports as repeats.

**Durable first, then in memory.** The catalog and the publisher each have one method that writes, and it changes memory
only after its transaction has committed. The store keeps no counters: the next number is read from the table, so a
transaction that is undone leaves nothing to put back.

**Every earlier text makes way.** The old code ended only the running text of a name. But a text that was replaced
by one with 10-minute windows still owes up to 10 minutes of its own. Now each admission ends all that still owe.

**Numbers come from the clock.** Nothing inside a store can show that it is an old copy, so what is never used twice must
come from outside it.

| option | against it |
|---|---|
| a random epoch in each id | numbers would not rise, and a stream resumes by comparing them |
| a counter in a second file | it is lost with the same disk, or restored with the same backup |
| every number from the clock | the numbers are long from the first report on |
| **count up, and jump to 1,000 times the clock in ms at each start** | numbers have gaps, and a clock that goes back after a wipe defeats it |

With times below 2^40 ms (34 years), numbers stay below 2^50. Query ids and chunks of readings are numbered the same way,
so no cache can go stale. A client could once count on numbers with no gaps. Each report now names the one that it
`follows`, which shows a gap just as well, and also shows where a restore cut the chain.

**The operator is told only what is true.** A restore looks like a long outage, so each start leaves a notice of the span
since the store's last report or change of query. That costs a notice after every plain crash. A threshold would have
hidden the restore of a recent backup.

**The emulator repeats all that was confirmed.** It once repeated only submissions and drops, and an independent check saw a window that had
counted 0 come back as `complete` with 3, by the backup's lookup table. Copying the lost rows into the store would have been shorter, but would
skip admission, and is nothing that an operator does. So tables, pauses and overrides became orders too. Orders are counted, not kept as a set: a
text and its replacement can end at the same moment, and merging those two drops had brought a dropped query back.

**How it is tested.** `tests/base/test_sequences.py` draws 20 sequences of up to 25 steps (submit, replace, pause, resume, drop,
kill, back up, restore, fill the disk) against the real base, in about 30 s. The disk is really full: the kernel refuses SQLite's
writes, through the limit on a file's size. `max_page_count` would let through every commit that needs no new page.
With a full disk as a rule of its own alone, two of four faults that we planted went unseen. With rules that fail a change and repeat it,
and that run out of room for a while, all four are found.
