# Of 260 drawn workloads, four that were admitted broke a promise

**How it showed.** `tests/planner/drawn.py` draws one to five queries with no faults: listings, flags, summaries over
joins, weak filters, windows of 10 s to an hour, uneven samples, bursts, 8 or 32 KB, with history or without. Runs last
six minutes, or for one whole window. An independent checker counted the days. Where a query was refused, the run was
repeated with the first such query forced in. The second batch is of fresh seeds, after the first's mend.

| | first batch | second batch |
|---|---|---|
| seeds: ordinary, 900 nodes, small batteries and slow radios | 1-96, 901-904, 1000-1059 | 101-160, 905-910, 1100-1133 |
| workloads (queries) | 160 (502) | 100 (309) |
| admitted whole | 117 | 79 |
| with a refusal (queries refused) | 43 (97) | 21 (39) |
| whose first refused query would have fitted | 24 | 12 |
| of those, with no history | 13 | 5 |
| windows | 23,606 | 15,475 |
| admitted, and broke a promise | 1 | 3 |

All but two of the first refusals were for energy, which an operator can override. Of the 36 that would have fitted, half
had under 240 days. No window failed. Nothing was refused for air time first.

**Found by.** An independent check.

**Cause.**

| seed | what broke | why |
|---|---|---|
| 904 | lasted 164 days | tuples outgrew relays of 8 KB: see [small-ram-energy-is-not-priced](../bugs/admission/small-ram-energy-is-not-priced.md) |
| 909 | lasted 111 days | see [awake-followers-are-not-priced](../bugs/admission/awake-followers-are-not-priced.md) |
| 1120 | lasted 178 days | no bug: six minutes are too few to average over. Over 36 it lasts 215 |
| 1125 | 2 of 1,636 windows were complete only after 66 s | at 5 kbit/s a wave outlasted its round. This was lateness of the protocol. At `42876b1` all are complete within 23 s |

**Fix.** 904 and 909 are now refused. Both were among only ten meshes of 900 nodes, so that is where more is likely to be
found. Six more of those followed the last mend (911-916): two were refused and would have fitted, with no history. One,
915, counted 162 days over six minutes with twice the season's mean of wet gauges, and 309 over fifteen.

**Counted again** at `42876b1`, after the mends for lateness had made the protocol dearer, with fresh seeds: 201-256, 1201-1240 and, with 900 nodes and windows of up to five minutes, 921-926.
Seeds 927-933, of 900 nodes too, followed with [the mend for polls](../bugs/lateness/poll-and-enrol-for-ever.md). The days are `meshjoin verify`'s.

| workloads (queries) | admitted whole | with a refusal (queries refused) | whose first refused query would have fitted | windows | admitted, and broke a promise |
|---|---|---|---|---|---|
| 109 (329) | 77 | 32 (61) | 12, of which 4 had no history | 20,397 | 0 |

The shortest life was 194 days, and the longest wait for a window 23 s. Six first refusals were for the base's memory, and cannot be forced in. The rest were for energy, and ten of the twelve
that would have fitted had under 250 days. Of the 13 large meshes, nine had a refusal and four of those ran nothing. No price was changed.

Thirty more followed at `497d29a`: 257-266 and 1241-1260. Of those, 14 had a refusal, and 8 of these would have fitted. All 3,138 windows were complete within 15 s, but two that were admitted fell short of the season, as they do at `42876b1`.
Both are at 5 kbit/s. 1259 counts 139 days over six minutes in which a front arrives, and 195 over an hour. 1253 counts 140, and 122 over an hour: [its orders cost too much](../bugs/admission/orders-outweigh-a-slow-radio.md).

**With the range coder,** the margin for energy was examined again. Each workload was run with its first query, its first two and so on, all forced in, for 16 minutes, with windows of up to ten.
So any margin can be judged on the same runs. The days are the simulator's. Workloads with endless batteries were left out. Most of the rest have small ones, so more lie near the limit than above.

| margin | seeds 300-339 and 1300-1399: first refusals; that would have fitted; admitted sets that fell short | fresh seeds 1400-1449 |
|---|---|---|
| 1 | 30; 6; 5 | 12; 5; 3 |
| 1.35 | 41; 14; 1 | |
| 1.5 | 46; 18; 0 | 22; 13; 0 |
| 1.75 | 50; 22; 0 | 25; 16; 0 |
| 2.5, which stayed | 61; 33; 0 | 29; 21; 0 |

**The aim of one needless refusal in ten is missed,** and no margin reaches it. With history, the hottest radio draws 1.03 times the forecast at the median, so the prices are right on average, but 0.59 to 1.83 times from the 5th to the 95th percentile.
History shows neither a sensor's jitter nor the run's weather. Two other forms did no better, where nothing fell short. Separate margins for frames and for bits, with or without a fixed cost, left at best 18 of 46. Pricing no bursts left 20 of 48.
What might reach the aim is to scale the forecast by the drain and the sizes that the base has measured.

**A margin of 1.75 was wrong on 900 nodes.** Of seeds 940-963, six had queries that only it admitted. Four lasted 344 days or more, but 954 lasted 129, and 958 lasted 159. Both are wet and jittery. Batches that overflow are the likely cause,
which was not traced. e7d16ddb applies it only on up to 125 nodes in calm air. That is not taken either, as yet: it changes six verdicts in `tests/base/test_judging.py`,
in lossy and bursty air, which these workloads do not have. Each needs a run to say which verdict is right.

**Much of the margin stood for weather.** The same 159 workloads were run again at 9d14dcd7. Those that drew most above the forecast had a storm overhead, while half of their history was dry.
So a query that does not feel the weather paid for one that does. On sound links, admission now prices the busiest quarter of history as if it lasted all season, with a margin of 1.5. Lossy and bursty links keep the old rule, as no drawn workload has them.

| the forecast | what the hottest radio drew, against it: 5th to 95th percentile; most | margin | first refusals | would have fitted | admitted sets that fell short |
|---|---|---|---|---|---|
| the whole past season | 0.55 to 1.71; 7.1 | 2.5 | 88 | 51 | 0 |
| | | 1.5 | 67 | 31 | 1 |
| | | 1 | 44 | 11 | 8 |
| **its busiest quarter** | 0.52 to 1.35; 1.8 | **1.5** | 75 | 38 | 0 |
| | | 1.3 | 65 | 28 | 1 |
| | | 1 | 51 | 14 | 3 |
| that, if each sensor's jitter were known. Not built | 0.65 to 1.40; 1.8 | 1.4 | 64 | 26 | 0 |

On fresh seeds, 1450-1549, with admission itself deciding: of 74 workloads 39 had a refusal, 20 of those would have fitted, and all that was admitted lasted the season.

**One in ten is missed again, and no forecast that we tried can reach it.** With no margin at all, a quarter of the refusals are needless, and admitted queries already fall short. Too many of these workloads lie within the forecast's error of their limit.
Only a trial of the query in the mesh could tell, and then in the weather of the day.

The old rule was also unsafe. On 900 nodes it admitted three queries of seed 954, at 185 days with its margin, and they last 175. The new one refuses them. So a first version that took whichever rule was kinder, 347a93c2, was withdrawn.

The prices have since been [examined term by term](../decisions/energy-prices.md).

**With rolling joins, bursty and lopsided links, and retirements.** `tests/planner/drawn_trials.py` adds those, and runs 16 minutes. Three workloads in four have small batteries.

| | at `474dc8f5` | after the mends, fresh | the same, on 250 nodes |
|---|---|---|---|
| seeds | 5000-5083, 5090-5179 | 6000-6179 | 7000-7019 |
| workloads (queries) | 174 (502) | 180 (548) | 20 (52) |
| with a rolling join; bursty; lopsided; a retirement | 104; 45; 62; 62 | 119; 59; 49; 50 | 14; 6; 6; 4 |
| with a refusal | 70 | 94 | 15 |
| whose first refused query would have fitted | 19 | 33 | 6 |
| windows | 6,553 | 5,217 | 336 |
| late, inexact, or past a node's memory | 0 | 0 | 0 |
| short of the season, with a query running | 16 | 4 | 0 |
| short of it, with every query refused | 7 | 7 | 2 |

The first batch led to [a price for repairs](../bugs/admission/repairs-are-not-priced.md). At least seven of its 16 were [the verifier's mistake](../bugs/verify/verify-repeats-a-change-of-the-fleet.md), which also hid some needless refusals, so the columns do not compare exactly.

| fresh seed | days | why |
|---|---|---|
| 6048 | 175 | Waves in brief bursts were underpriced. That is mended, but seeds 6000-6119 and the large ones ran without the mend |
| 6110 | 176 | On steady links, one fetch from the logs took 0.37 J of a relay. Drawn for an hour, it lasts 262 days. Not mended: such a fetch every quarter of an hour would end the season early |
| 6003, 6141 | 121, 162 | The first battery carried no wave at all. [News of bursts](../bugs/admission/spells-feed-on-their-own-news.md) and orders drained it |

The nine that fell short with no query all have bursts of 1.5 s or more, and at most 9,000 J. They last 57 to 169 days, and were not traced. No refusal can help them.

**With prices for [lasting bursts](../bugs/admission/lasting-bursts-are-not-priced.md), [wearing air](../bugs/admission/wearing-air-is-priced-in-part.md) and [fetches](../bugs/admission/fetch-is-not-priced.md).** The first seeds chose those prices. The others are fresh, and the last 20 of each have 250 nodes.

| | before, at `87ee6ea7` | the same seeds, after | at `f144e65a` | at `be733345` |
|---|---|---|---|---|
| seeds | 8000-8179 | 8000-8179 | 9000-9179, 9500-9519 | 10000-10179, 10500-10519 |
| workloads (queries) | 180 (530) | 180 (530) | 200 (575) | 200 (629) |
| with a rolling join; bursty; lopsided; a retirement | 105; 59; 51; 65 | the same | 112; 63; 71; 44 | 122; 67; 65; 63 |
| with a refusal | 90 | 98 | 101 | 115 |
| whose first refused query would have fitted | 26 | 37 | 48 | 36 |
| windows | 6,722 | 5,924 | 6,809 | 7,049 |
| late, inexact, or past a node's memory | 1 | 0 | 0 | 0 |
| short of the season, with a query running | 8 | 1 | 1 | 2 |
| short of it, with every query refused | 2 | 2 | 8 | 4 |

So eight wrong admissions fewer cost eleven more needless refusals. No query was refused for a burst of every sensor.

| seed | days | why |
|---|---|---|
| 8156 | 28 | The base had 22 of 109 hellos when the warm-up ended, so bursts of 3 s showed after the first windows. Two queries ran on, with a warning |
| 9165, 10120 | 149, 55 | Bursts of half a second made the air harsh only after the first windows. Over its last ten minutes, 10120 lasts 137 days |
| 10174 | 177 | Steady links at 5 kbit/s. It has since been [traced and mended](../bugs/admission/luckiest-mixture-sets-the-price.md) |

Of the eight with no query at `f144e65a`, five hold at `be733345`. Several of the rest spend most in the minutes just after the warm-up, which a run of 16 minutes takes for the season's rate.
Over their last ten minutes 9100, 9136, 10122 and 10150 last 191 to 316 days, but 9082 lasts 107 and 10079 lasts 125. 10513, of 250 nodes, was not examined.

**Fresh again, with all those prices,** at `74134a38`:

| seeds | 11000-11179, 11500-11519 | 12000-12179, 12500-12519 |
|---|---|---|
| workloads (queries) | 200 (587) | 200 (604) |
| with a rolling join; bursty; lopsided; a retirement | 115; 71; 65; 60 | 117; 68; 64; 50 |
| with a refusal | 112 | 112 |
| whose first refused query would have fitted; for no more than 200 days | 50; 19 | 42; 13 |
| windows | 6,717 | 6,183 |
| late, inexact, or past a node's memory | 0 | 0 |
| short of the season, with a query running | 0 | 1 |
| short of it, with every query refused | 4 | 2 |

So wrong admissions have fallen from two in 200 to one in 400, and needless refusals have risen from 36 in 200 to 46, though on other seeds.

12026 counts 165 days, at a relay whose link delivers 60% each way. Drawn for half an hour, one, two and four hours it counts 182, 196, 214 and 209, so no price was changed.
Neither the price of a wet season nor a margin of 3.5 on lossy links refuses it. A margin of 4 does.

The six with no query are 11055, 11111, 11500, 11501, 12036 and 12502, at 82 to 165 days. All have bursts of 3 s (`spells-feed-on-their-own-news`), but three have radios of 20 kbit/s. They were not traced.

**Test.** `tests/planner/test_drawn_workloads.py::test_what_is_admitted_is_complete_in_time_and_lasts_the_season`

**Cost.** None.
