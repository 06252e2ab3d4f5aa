# Keys, clocks, covers and panes, checked together

An independent check of what came after `3ef1e398`, at `5bab6347` and later. It had 40 minutes and two cores of a busy machine, so every mesh was small, and lateness on the wall clock proves little.

## What was found

| | what | how it was found | now |
|---|---|---|---|
| 1 | **A rolling join of minima and maxima lacked rows, in complete windows,** with no fault | the fourth drawn story | mended |
| 2 | **A rating that was spelt as a `CASE` with no `ELSE`, a list or a `MAP` gave an all-clear above its top** | 40 spellings, written by hand | mended |
| 3 | A time that was once too far ahead stayed for as long as its error, and outlived a revocation | reading | [mended](../../docs/clocks.md#a-false-time) |
| 4 | One recorded question about the time drained a battery | reading | mended there too |
| 5 | Forged offers of a key drain a battery | reading | `outsider-drains-a-battery` |
| 6 | A node that gets the key late can be made to accept the old one | reading | stated, under `one-key` |
| 7 | `fleet keys` can leave out a node that lacks the key | reading. Seed 40000108 had shown it, with `--drift --sampled` | `unlisted-node-lacks-the-key` |
| 8 | After a long bulletin, the old key worked for over five minutes | seed 40100100, with `--drift --gateways --odd` | `many-thefts-take-longer` |
| 9 | One limit's proof does not reach as far as its row | reading | `wipe-tells-a-flood-again` is a known issue again |

**The lost rows** came of two changes that were each right. One joined digests at the base as arrays, and counted matches at the groups' means. The other kept only an end of a column that the condition reads, so its mean was 0.
A group whose zeros did not match was dropped. Now the ends say which groups match. Thirteen cases of `tests/query/test_uses.py` failed for it, and had not been run since the merge. Neither the swarm's first 12 seeds nor the first record showed it.

**The ratings.** A table that was written as `VALUES` counted as one, and these spellings did not. Now a rule must state its `covers` if a reading chooses the subscript, or a high reading finds no branch of a `CASE` of several numbers.
Three holes are left, as the query's own meaning: a `CASE` of words, or of one branch, which cannot be told from a drought's classes or a count; a formula with a pole, such as `k / (top - level)`; and a key that wraps, such as `level % 8`.

**The swarm's allowance** is five minutes for any bulletin, though 100 stolen nodes take seven. Commit `78612325` let it grow with the bulletin. That was taken back: five minutes is the aim, so the miss is a known issue, and such seeds fail.

## Records of a deployment

A copy of the recorder that is kept outside the repository, with one base: `init`, `serve` and `emulate`, with a process for each node. Its oracle is DuckDB over the saved readings, by their stamps.
Clients changed queries, tables, layers, users and the fleet, asked about the past, exported, followed three streams and MQTT, and acted on alarms. The base's folder was deleted once, and an older backup restored. The history before that and the one after it were judged apart.

| | first | second |
|---|---|---|
| nodes, further gateways, drift | 30, 3, 40 ppm | 24, 2, 200 ppm |
| minutes of faults, and of calm | 12, 5 | 8, 3 |
| faults | 29, with a power cut of the mesh, five kills and two pauses of the base | 20, with a power cut, three kills and a pause |
| nodes retired as stolen | 3: one before the backup, one between it and the restore, and one after | 2: one on either side of the backup |
| reports that the restore took | 97 | 59 |
| windows and rows judged after it | 387, 1,944 | 202, 1,573 |
| the worst stamp | 10 ms | 3 ms |

No row was false, repeated or silently lacking, and no alarm cleared wrongly. Every confirmed change came back, each reader was told of the epoch once, and the thefts were listed again as soon as the gateways connected.
The checker still faulted what are known to be its own old rules: an act that names no event gets 409, a further flood escalates, a brief alarm fires on in Alertmanager, and receivers hold the lost history's events too. A second script found that each webhook had taken every later event.
The second record had more rolling minima and maxima, one of them under an alarm, and came after the mends of 1 to 4. The copy's own test of doctored records was not run.

- A text that was replaced 20 s after it was submitted still reported the one window that its answer had promised, though its successor's first ended at the same time. The rows were right.
- After the restore, 55 windows name the node that was stolen just before it as `unreachable` for good, since its log can no longer be asked. Where one had been complete, that is `lost-store-takes-back-complete-windows`.
- After the restore, `useless_from` moved 81 s later, since the base counts from when it learns of the theft again. That errs on the safe side.

## In virtual time

| `meshjoin swarm` | seeds | result |
|---|---|---|
| `--drift` | 40100000 to 40100009 | all held |
| `--drift --gateways --odd` | 40100100 and 40100101 | the first shows `many-thefts-take-longer`, and nothing else. The second held |
| `--drift --sampled` | 40100310 to 40100318 | seven held. 40100311 and 40100318 had late windows and nothing worse, like `late-on-the-sampled-radio`. They were not traced |
| `--floods` | 40100200 to 40100211 | all held. It cannot be combined with drift |

A drawn story has nine nodes, ragged sensors, drift of up to 500 ppm, one to three rolling queries of mostly minima and maxima, and an alarm. Faults, revocations, a theft, replaced texts and questions come at random, and `verify` judges it.
Of the first 16, two showed the lost rows. After the mend, 35 of 37 held. The other two, and one of the first 16, named a stolen node that ran on, or one behind it, which `verify` takes for reachable. With that node switched off they hold. No alarm cleared while its newest window matched.

## The keys

By reading, and by stories in the emulator. The protocol's page was corrected where a claim was false.

| claim | verdict |
|---|---|
| No nonce is used twice | True but for chance. It has the sender, the second and a count that begins at random. The transport that runs before a node has the time seals nothing |
| A bulletin cannot be forged, replayed or rolled back | True. It needs the signature, a higher serial and every earlier thief, and a draft goes to the other bank |
| A serial that is used twice gives a thief nothing | True, since the key depends on the list |
| The stolen keys are useless after 2.5 minutes at every node that has the new one | **False for a node that gets it late.** The age in an offer is not signed. Told 0, a node accepted the thief's frames 280 s after the stated time, and had left the list. It lasts 150 s from when the node takes the bulletin |
| A node that is not listed has the key | **False.** A relay that was cut off passes on the facts that it holds, and any fact counts as word from its node. In 3 of 11 stories two nodes left the list so. A mend needs word that is known to be fresh, such as an answer to a later call |
| No restore undoes it | True, once a gateway has connected. Until then a stolen gateway's token works. The page now says so |
| Only the base and its backups have the master key | **Also a standby and its witness,** whose folders get `gateways/`. The derivation itself is sound. It takes the file's bytes, so even a change of line ends changes every key |
| With no key, one can only delay windows | **False:** see below |
| What a thief has done stays done, and that is readings and plans | It was also the time. A node took only a better standing, so one answer that was a day ahead cut off its hearers for a day. So did a gateway that was wrong for 100 s. Both stories hold since the mend |

What a node spends on its answers, in J a day. To hear the attacker cost nothing here. A season allows 120.

| | scheduled radio | sampled radio |
|---|---|---|
| left alone | 2.3 to 2.6 | 18 to 21 |
| a forged offer every 10 s | 13 | 209 |
| a recorded question every second, before the mend | 92 | 380 |

A smaller ration would mend the offers, but an attacker who empties it already keeps a node from the real bulletin, and would then do so for longer. An ask should rather be rationed for each sender, with pauses that grow while no signature holds. That changes frames, and was not tried.

Two doubts come from reading alone. Pages are written to the vault with no ration of their own, so forged ones can wear it. A district that holds a lost bulletin, and has no gateway beside it, would never join a mesh that took a rival: each side refuses the other's, and only gateways tell the base.

## The changed tests

Every changed or deleted test was read against its replacement. All are as strict about what users are promised, with these notes:

- `test_a_start_does_not_judge_again_the_windows_that_wait_only_for_the_dead` holds only with `MOST_JUDGED` patched to 0. The known issue keeps a case of its own.
- The census now takes every `Key` for a slot of the cipher. That is up to four keys which no pool is charged for.
- A peak of RAM is cut off at the limit, so a decoded plan that has no room cannot fail P34. The list of promises now says so.
- Three cases in `test_prices.py` gained `max(ts)`, which keeps their load's price. They test the same refusals.

## The four new proofs

| limit | verdict |
|---|---|
| `lost-store-takes-back-complete-windows` | Holds. What no copy has cannot be given again |
| `retired-gateways-vouch` | Holds, given that users must work without node 0, and that a removal must be saved without the retired. To give up either would be a design too |
| `wipe-ends-revisions` | Holds only as a choice between repeating and missing, which a deployment makes the other way. Its test shows a weaker case than the proof: that gauge slept and never sent its flood, which it could know |
| `wipe-tells-a-flood-again` | **Holds only for a flood that was told in the last moments before the loss.** The row claimed it for one that had long cleared. Connected gateways could keep what was told, as its own entry says, and that was not built |
