# What keeps readings at home, and what proves a window complete

> Partly replaced: the proof stands, but most joins now run on the collection path, and bands serve only some that run at the base. See [docs/architecture.md](../../docs/architecture.md#the-planner).

**Problem.** Forty queries overlap on interleaved sources, results outgrow inputs, and silence proves
nothing. Any scheme has to drop most readings far from the base, and still let the base prove that none that
it dropped could have matched, through crashes and plan changes.

**Options.**

| | tarrow | creek | valley |
|---|---|---|---|
| filter at the source, join at the base | 308 days, 422 J | 604 | 548 |
| classic sites: a path, a centroid, a region | not run | 248, 301, 191 | 158, 192, 191 |
| bands, join at the base | 495 days, 208 J | 595 | 539 |

(All at `128c8e1`, on one stack.) A site has to hear both operands every round, and a probe has partners in
several cells. A round already costs each speaking node a frame, and a minute of readings is about four
bytes, so the extra waves cost more than the bytes that they save. Sites stay as shapes that the planner
picks when they are cheaper.

Two more were thought through and not built. A gauge could broadcast its reading to the probes around it,
but a broadcast costs 13 receivers, and queries reach further than the radio. Relays could join along the
tree, but a balanced tree puts neighbours in different branches until close to the base.

**Chosen.** A band is a box of values. A source says only "all within my band" unless one is not. The base
keeps, for each source and moment, a box that every unseen reading must lie in, and settles a pair by
interval arithmetic on the query's own predicate. Ship-all is the empty band, filter-only is the band that
fails every filter, and a dormant source has no band. So there is one proof, it never looks at the plan,
and it covers predicates that no filter helps (crosscheck: 370 days, against 40 for the filter-only yardstick).

A source that leaves its band sends the whole round, not the odd reading. Regular timestamps are then free,
and the series needs no reference to a band that the base might have wrong.

**Evidence as sets.** A count or a checksum of who has spoken is smaller, but a detour duplicates it and it
cannot say who is missing. Sets of slots merge whatever the route. With slots numbered depth first, 40 quiet
gauges take under 8 bytes.

**Tuning mattered little.** Mean days over tarrow, front, crosscheck, cloudburst, patchy and dry, one seed each:

| | mean days |
|---|---|
| as it was (one run hit a false alarm) | 434 |
| a tighter near forecast | 442 |
| a wider far forecast (one false alarm) | 436 |
| three distant forecasts instead of two: kept | 446 |
| 10 rounds of patience instead of 4: kept | 446 |

Runs differ by about 10 days by chance, so only the direction is believable.

**Wrong guesses.**

- That a woken probe should answer with its readings. Orders and answers were then 961 frames at the base in
  a storm, against 722 for the rounds. Answering with the usual claim, and ending needless retries, left 440.
- That bands always pay. On 60 nodes the orders cost as much as the readings that they save.
- That the predicate alone may settle a pair. With `ts >= N` it does, but "complete" then rests on no word
  from anyone, which the contract forbids.
