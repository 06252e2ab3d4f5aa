# Where late sources are, and recalling a lost wave

**Not in the product.** The code is at `69122454`. It shortened the waits, but two saved trials were late with it.

**The problem.** After [the work on slack](slack.md), 5 of 19 hard trials were still late at `d8a9bce5`. Seven of the 19 were picked for having been late before.

## Where the lacking sources are

Every 6 s from a window's 21st, we searched every node's memory for the batch of each source that it lacked. We read the long waits of ten trials, and did not add them up.

| the batch is | examples | what follows |
|---|---|---|
| **lost:** in no queue | 4000112: 394 sources. 4000217: 119. 940116: 171. 4000016: 60 to 200, in round after round | With sums, no call may make it again. Its sources are asked one by one, for 20 to 30 s, and that delays the next wave. This was the commonest |
| **parked** behind a dead neighbour | 4000093: 193, through four floods. 4000036: 84 | **A bug.** A district that seems cut off keeps only the copy that waits for that neighbour, and a flood does not free such copies |
| **queued** | 4000199, 4000016, 940012: hundreds return at once | A frame at the base waits 2 to 4 s for the channel |

4000171 is a case apart: a wiped base on bursty links takes minutes to gather its hellos.

During long waits, batches took 31% of the air around the base, and requests for live readings with their answers 17%. Old readings took 10%, and hellos 5%.
In most trials about a sixth of the frames were repeats whose acknowledgement had been lost.

## What we built

1. **Recalls.** A node keeps each closed batch until its deadline, in RAM that no pool needs. The base asks the top of each missing subtree for it, by a request with an empty span. It is the batch that was sent, so sums count once.
2. A flood frees a withheld batch.
3. No old readings are asked for while over 120 sources are lacking, but for the overdue.
4. A source within reach waits for its call for a bounded time. In 940116, later floods had kept 36 waiting for 35 s.

| version | has |
|---|---|
| first | 1 alone |
| second | also 2 and 3. It recalls only crowds, from the lowest common node, and waits while frames pour in |
| third | also 4. A call goes first, unless the plan has sums |

## Measured

Ten trials, each once: 246379, 940003, 940012, 940116, and 4000016, 036, 093, 112, 199 and 217. They were picked for being slow, and tuned on, so part of the gain is only a return to the mean.

| version | trials late | late window ends | waits over 45 s | over 30 s, of 564 |
|---|---|---|---|---|
| `d8a9bce5` | 5 | 17 | 35 | 70 |
| first | 5 | 11 | 28 | 63 |
| second | 4 | 10 | 19 | 54 |

Changes 2 to 4 were not measured by themselves. With the second version, `scatter` and `villages` stayed at 192 and 134 days.

**Saved trials, every attempt.**

| version | late | why |
|---|---|---|
| first | 246379 | Recalls went down a chain of relays one hop at a time, while the sources were not asked |
| first | 940012 | It recalled 700 sources, of which 583 were only queued |
| second | 940116, one report | See change 4 |
| third | 940012 | 22 sources' wave was lost as eight nodes paused. They were too few for a recall, and the channel was too full for their requests |
| third | 940025, one report | It names one source, after 200 nodes crashed. We did not find the cause |

The third version was run on all 128. 116 held, 940116 among them, and ten gave no verdict because our tracing failed. The story tests passed.

## What is left

Changes 2 to 4 have since come in, with [mends of the links on which many waves were lost](../bugs/lateness/waves-lost-on-crowded-links.md). Recalls have not.
Start from `69122454`. The base still cannot tell a queued wave from a lost one, though its own radio's wait for the channel shows it.
No rule was ablated or deleted, and block acknowledgements were not tried.

## The product on fresh seeds

This is `85cca763`, with none of these changes. Each trial ran once. Those that had not ended in the time allowed were stopped, which favours the easier ones.

| trials | from seed | ended | late trials | late window ends | waits over 30 s | other failures |
|---|---|---|---|---|---|---|
| hard | 4100001 | 5 of 30 | 4100036 | 3 of 285 | 8.4% | none |
| large | 4300001 | 6 of 6 | none | 0 of 201 | 4.0% | 4300006 (within budget) |
| small | 4200001 | 44 of 150 | none | 0 of 2016 | 0.0% | none |

In 4300006 a query is refused for the base's memory.
At seed 1, with every promise holding, `scatter` lasts 192 days (the aim was 230), `chaos` 253 (260), `villages` 134 (140), `long-valley-damage` 195 (185) and `gusty` 341 (325).
