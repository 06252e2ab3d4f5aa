# A range coder for readings

**State.** Built and measured at eaff9061, which is in the history and not yet in the product: it changes the traffic, and the saved trials have no slack
until the new repair lands. With 32 KiB of RAM it gains on every scenario tried. With 16 KiB, under a heavy storm, it is still worse than main.
A merge would undo it, so restore it as a patch: `git diff 8f81fa4d eaff9061 | git apply --3way`.

## The problem

The hottest relay's bits decide the first battery. Each source's round was a Rice code, anchored on its round before, and only the base could read it.
A code of whole bits wastes much on three values, the predictor saw only three earlier ones, and a sensor that keeps poor time paid for each gap, which has the jitter twice.
Times travelled even where only sums were asked for.

## The floor

Every wave of three runs of eb4fc435 was recorded. The floor is the entropy of the readings that reached the base, each counted once: the error of a least-squares
predictor of order 23, fitted in hindsight to each table. A gauge's value has 1.6 bits and a probe's 3.5. Jitter of 150 ms either way, with 2% of samples skipped, has 8.4.
The floor takes the choice of what to send as given. It has nothing for sets, phases or first values.

| kbit into the base after warm-up, replaying those waves | tarrow | front | tarrow-ragged |
|---|---|---|---|
| Rice codes | 372 | 680 | 1,567 |
| now | 261 | 450 | 956 |
| of which sets and results | 37 | 34 | 45 |
| floor of the readings | 191 | 356 | 826 |

A source that a link knows costs 1.7 and 3.6 bits a value, within 3 to 9% of the floor. What is left on tarrow is sources new to a link (27 kbit, of which 11 are phases),
sets (37), and readings that cross twice (9). So a better predictor has almost nothing to give. Only sending less can.

## Results

Seed 1, by the referee. Every promise holds in each run. Processor times were taken on a loaded machine and are good to about a tenth. Those of the first three
baselines include the recording, and the last commit has main's later speed-ups.

| days / radio J / hottest mW / processor s | eb4fc435 | the coder alone, 798ffef8 | the last commit | target |
|---|---|---|---|---|
| tarrow | 534 / 193 / 0.138 / 174 | 568 / 179 / 0.110 / 181 | 562 / 181 / 0.115 / 177 | 625 |
| front | 323 / 153 / 0.445 / 145 | 385 / 135 / 0.320 / 160 | 394 / 131 / 0.305 / 153 | 455 |
| tarrow-ragged | 351 / 320 / 0.382 / 191 | 433 / 253 / 0.247 / 197 | 439 / 250 / 0.239 / 203 | 520 |
| totals-ragged | 352 / 168 / 0.381 / 111 | 436 / 133 / 0.244 / 133 | 527 / 97 / 0.144 / 114, at 8f1cbb0d | 560 |
| downpour | 324 / 97 / 0.441 / 88 | 355 / 92 / 0.374 / 100 | | |

The coder's first three figures are from just before 798ffef8, without its learning of drift. `heavy` gave 228 days at 8a8f71cd, by the simulator's own count, against the 182 that 26dd028 is known to give.
No target is met, and this step was not expected to meet one. Tarrow's 568 and 562 differ by the tree that the planner happened to grow, or else by the sketches: one seed cannot tell. On the same waves the last commit has 2% fewer bits.

| change, by itself | gain |
|---|---|
| the coder and the link's model, 798ffef8 | 28, 30 and 39% of the bits above |
| no times for tables that only flags and totals read, 8f1cbb0d | totals-ragged from 436 to 527 days. Nothing on the three others, whose listings read both tables' times |
| sets against those of two rounds before, 79480b11 | 2.1, 5.0 and 0.4%. One-minute joins make held and wanted alternate |
| answers from the log in the same code | 7 to 13% on the grid and 14 to 22% off it, for spans of 30 s to 40 minutes. Up to 2 times the processor time on the grid, and 3 to 8 times off it |
| tuning six constants, on tarrow and front | under 1% together |

## The design, and what else was weighed

| choice | taken | not taken |
|---|---|---|
| whose model | each link's. A lost round spoils no other, and the base's chains are gone | the source's and the base's. Relays would need no RAM, but each tuple needs an end of its own, 2 bits of about 9, and a lost round must be fetched before the next is read. Not built |
| ends that differ | each code says what it rests on, which proves that they agree (docs/protocol.md) | a checksum: a byte in each wave, and wrong once in 256 |
| writing and reading | one function for both, over a coder that returns the symbol | two functions, which can drift |
| a window of two rounds | a tuple that only passes leaves out the first round, and the base checks its ledger | keeping such tuples on each link: 2 to 4% fewer bits, for 17 bytes a source. Keeping only those held a round before (8a8f71cd) gave 1.4, 3.3 and 1.2%, and was undone for the RAM |
| how long a silent source is kept | 15 rounds | 63 gains 0.2%, and 4 loses up to 0.4% |
| untimed readings at the base | they replace the ledger's for a pane that a counted batch vouches for | for blocks that the base joins, too. Rounds of two lengths can overlap there, and an untimed pane cannot be cut |

Shapes that were not tuned to (`tests/wire/test_model.py`) found three faults that the scenarios hid. A counter cost 1.5 bits, since the slope faded by a share of itself; now 0.3.
A clock 3 ms slow cost 6.8 bits, since only the phase was learnt; now 0.3, as the error of a time is learnt like any column. Times with no beat cost 17.4 bits for an entropy of 14; now 15.1.
Those shapes have since shaped the model, so they are no longer a fair trial. No field data was tried.

## RAM: the part that is not solved

The first guess was that 32 KiB leaves plenty. The busiest relay of downpour used 6.7 of its 7.4 KB of contexts. So the same storm was run with 16 KiB.

| downpour with 16 KiB, by the simulator's count | days | polls for a full batch | tuples that overflowed |
|---|---|---|---|
| eb4fc435 | 318 | 1 | 254 |
| 8a8f71cd: a model that does not fit is dropped whole | 228 | 62 | 3,334 |
| 92b25bee: the sender shrinks it, by its own pool and by polls | 256 | 76 | 3,119 |
| f6ded9ba: sketches of level and phase, in half the RAM | 283 | 63 | 3,691 |
| b399a2d8: sketches sooner, and no passing tuples kept | 303 | 31 | 4,430 |
| 8cc0c4c7, not taken: that, with tuples charged by their steps | 305 | 47 | 687 |
| kept readings count against the room, and the sources' round is charged | 284 | 97 | 3,465 |
| e929c521: a quarter of the pool for a link, not two fifths | 285 | 33 | 4,930 |
| the last commit | 271 | 63 | 7,091 |

Each is one seed, and the last six differ by little more than chance may. b399a2d8 charged a sketch less than the census weighs it. Two causes remain.
A relay now holds every tuple decoded, in 17 to 32 bytes where a series took 4, so batches overflow and go on in full. And children fill a parent's pool before its own uplink,
which is the dearer link, gets any. The only way that a parent has to say so is a poll, which costs a full batch.
Sketches alone would cost only 5.5, 3.3 and 1.4% more bits on these scenarios, whose sensors are all alike.

## Tests

On the final code, before the last merge of main:

- **Fails:** the saved trial `once_failed/10844`, in bursty air: one report names nine sources that are reachable and whole. It was not traced. 62 others of the 74 small trials hold, run by the
  compiled simulator, and none has a wrong row. The rest, and all the large ones, were not run.
- **Pass:** 402 tests, among them all of `tests/wire` with its fuzzing, `test_path_join.py`, `test_nacks.py`, `test_children.py` and `test_intake.py`; and some cases of the insider's nonsense.
  `totals-chaos` keeps every promise, with 236 days; main was not run beside it. Lint, types and import rules pass.
- **On earlier commits only:** the census of RAM, just before e929c521; and at aef7d4e6, the 646 quick tests of stories, net, node, planner and results.
- **Unknown:** about a quarter of those folders' tests, longest first, were run once with the slow ones, and some 23 failed without their names being kept. By their places, most were the insider's and one was an overflow,
  which are repaired. About three are not identified. One may be in `test_drawn_workloads.py`. The whole suite has not been run.

Replaced or deleted, and still to be checked by someone who did not write the change:

| was | is | why |
|---|---|---|
| `test_chains.py`, and `test_readings_that_continue_others_are_read_only_if_the_base_has_those` | `test_a_tuple_that_leaves_out_the_round_before_proves_its_window_only_with_that` | there are no anchors |
| two tests of anchors in `test_series.py`, and its fuzz test | a round trip, and a fuzz test that also checks what is read | the same |
| `test_round_after_round_a_parent_reads_what_its_child_had` | `..._or_knows_that_it_cannot` | it now sends both forms, and varies the room |
| `test_a_relay_that_passed_the_first_round_on_unread_...` | `test_a_tuple_that_only_passes_through_...` | relays read everything |
| `test_a_held_tuple_that_no_source_could_have_measured_is_malformed` | assertions in `test_any_bytes_are_malformed_or_a_batch_...` | the writer refuses such tuples too |
| `..._cost_under_half_as_much` | `..._cost_about_half_as_much_or_less` | the full batch shrank more (508 to 428 bits) than the relative one (230 to 224). The bound is now the old number of bits |
| `test_a_tuple_over_two_rounds_leaves_out_...`: equal lengths | within one bit | a flag costs a fraction of a bit |
| `test_a_table_is_thinned_to_its_peaks_...` | expects sign 0 where it expected nothing | untimed tables |
| `test_readings_that_the_base_cannot_decode_settle_nothing` | spoils the first wave that any parent reads | the base decodes nothing by itself. This is weaker |
| the insider of `test_attacks.py`; `logged` in `support/messages.py`; `has_reached_base` | codes by a false layout; stays in its span; counts untimed readings | the new code |

## Next steps

1. Merge the new repair. `node/collection.py`, `join.py` and `waves.py` conflict. `pack` has lost its third argument. Where two batches share a source, keep the longer tuple, in place of `_readability`.
2. Make 16 KiB no worse than main. Hold passing tuples packed (8cc0c4c7, and teach the census). Let a parent state each child's room in its poll, and keep half the pool for its own uplink. Judge on three seeds.
3. Trace 10844. Run the whole suite, every saved trial, 500 fresh seeds, and seeds 2 and 3 of the tables above.
4. Admission still prices Rice codes: `SERIES_BITS` and `VALUE_BITS` in `planner/load.py`, `UNEVEN_*` in `planner/sizes.py`. That is too dear with room, and may be too cheap without. `_is_cramped` counts neither models nor passing tuples.
5. Frames of an older run can no longer be read by `trace` and `report`, and `gateway/messages.py` needs a new `VERSION` if the old one is released first. Neither was tried.
6. Readings of 32 bits were not begun. The coder takes numbers of 48 bits, and only `Model.code` checks the range. What remains is a level's RAM, `VALUE_MAX` in bands, boxes and `query/sql/lower.py`,
   `NULL_VALUE`, the `int16` arrays of `scenario/`, and the log's record, which needs a migration of the flash.
7. Digests for rolling windows were not designed. A table's `Peak` (sign and pane) is the place for them, and `_untimed` in `dossier.py` already lets one stand for a source in a pane.
   A pane's values in sorted order would save up to 2.6 bits in three, of a probe's 10.
8. Times still travel for `DISTINCT` pairs, for blocks that the base joins, for held tuples of a table that any listing reads, and in answers from the log.
