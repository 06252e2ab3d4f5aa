# The first end-to-end version

> This version's protocol and its join sites have been replaced. See [docs/architecture.md](../../docs/architecture.md).

Commit `128c8e1`. Later versions are measured against it. The figures are the referee's, for `simulate`,
seed 1, on the acceptance scenarios. Every promise held in every run below.

| scenario | strategy | days | radio J | hottest radio mW |
|---|---|---|---|---|
| tarrow | auto | 495 | 208 | 0.175 |
| tarrow | filter-only | 308 | 422 | 0.483 |
| dry | auto | 633 | 55 | 0.065 |
| crosscheck | auto | 370 | 194 | 0.346 |
| cloudburst | auto | 434 | 95 | 0.246 |
| front | auto | 267 | 162 | 0.607 |
| patchy | auto | 429 | 129 | 0.253 |
| hotspot | auto | 570 | 62 | 0.109 |
| chaos | auto | 256 | 304 | 0.645 |

| days (radio J) | auto | ship-all | filter-only | path | centroid | region |
|---|---|---|---|---|---|---|
| creek | 595 (5.1) | 598 (5.4) | 604 (5.2) | 248 (16) | 301 (14) | 191 (31) |
| valley | 539 (17) | 542 (16) | 548 (17) | 158 (40) | 192 (33) | 191 (38) |

It was not the first code that ran. That was `f881a0b`: 420 days on tarrow, with a reachable node named
once there, twice on crosscheck, 8 times on front and 63 times on chaos. The steps between the two are in
[waves.md](waves.md), [trains.md](trains.md) and [repair.md](repair.md).

Two things were plain already. On a mesh of 60 nodes nothing beats shipping everything, because a round is
one frame a node whatever it holds. And the classic sites lost to joining at the base on every scenario with
interleaved gauges and probes; [placement.md](placement.md) finds where they win.

## Since then

At `9584b69`: the worst of seeds 1 to 3, every promise holding and every window complete at its first report.

| scenario | days | radio J | aim | filter-only, seed 1 |
|---|---|---|---|---|
| tarrow | 508 | 204 | 270 days, 390 J | 322 days, 408 J |
| dry | 627 | 55 | 500, 110 | 333, 199 |
| front | 262 | 164 | 75, 350 | 284, 146 |
| patchy | 450 | 124 | 220, 230 | 274, 277 |
| cloudburst | 430 | 99 | 150, 230 | 448, 134 |

So the days have hardly moved, and on chaos they fell from 256 to about 200: the work went into repair. On front and
cloudburst filter-only lasts a little longer than `auto`, because orders cross the same hot nodes as results.

Timed in turn on an idle machine, three runs each, tarrow on one core took 78.9, 82.5 and 79.9 s at `128c8e1`, and
55.6, 55.6 and 57.2 s at `0ba76f3`: 144 times real time at the slowest, in 375 MiB.
