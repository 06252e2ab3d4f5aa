# Province-damage on the wall clock, with three bases and 200 clients

**The target is missed.** The clients got just what was stored, and the referee found no wrong row. But reports named reachable nodes, and the active base's process was full. It still is after [the later changes](#the-live-base-profiled).

The whole scenario takes 50 minutes, and was not played. These are its minutes around the destruction: half the gateways lose their wires as the warm-up ends, and 500 nodes are destroyed a minute later. That is harsher than the original, which leaves three.

    python -m tests.outside.pooled.abridge province-damage SCENARIO 570 631 810
    python -m tests.outside.pooled SCENARIO FORMED --workers 6 --lead-s 120 --form-until-s 420
    python -m tests.outside.pooled SCENARIO OUT --formed FORMED --workers 6 --bases 3 --clients 200 --lose-s 691

Every attempt is here or below. The three on the right were on an idle machine of 32 cores, with [the cheaper rounds](../decisions/zones-by-news.md), the census and beliefs as changes. Their mesh booted from flash 150 s before the warm-up ended.
The first had none of the last two, nor the cheaper status and dialling. It formed its own mesh, had two workers, and shared a machine at a load of about 50.

| | one base, 20 clients, no loss | three bases, 200 clients: 1 | 2 | 3 |
|---|---|---|---|---|
| the referee | every promise holds | **one kind broken** | **one kind broken** | **one kind broken** |
| first reports late | 0 of 2,445 | 0 of 1,629 | 0 | 0 |
| streams, reports or rows unlike the store's | see below | 0 | 0 | 0 |
| window's end to the client, s: median, most | 19, 59 | 41, 56 | 35, 58 | 38, 52 |
| the takeover itself, s | | warm, 7.2 | warm, 9.3 | cold, 3.8 |
| the active base's process, s in the worst round | 25.5 | 32.6 | 33.0 | 32.6 |
| all of one machine's processes, likewise | 34 | 72 | 80 | 105 |
| of those: the API's processes; etcd | 6; none | 29; 6 | 27; 6 | 53; 5 |
| one machine's memory, GB | 5.8 | 6.2 | 6.0 | 7.3 |
| turns over 0.5 s, and the longest | 13; 0.9 | 120; 3.8 | 102; 4.4 | 99; 4.4 |
| ordinary requests, ms: median, p99 | 10, 686 | 141, 2,304 | 150, 1,915 | 162, 2,458 |
| requests that failed | 0 | 0 | 0 | 3 of 22,628 |
| the emulator's lag at most, s | 17 | 28 | 32 | 42 |

A turn is counted with all that the loop took in before the next. Memory is the sum of resident sets, so shared pages count more than once.

**Which promise broke is not known.** The script cut the first line of the referee's findings, the only one, and the folders were not kept. It was not the deadline of a first report, which the drill counts itself.
With the emulator half a minute behind, a reachable node that was named is likeliest.

**A fourth run, at `8c806efa`, bears that out.** It broke only "on time: named a reachable node", 238 times. No row was wrong, and 0 of 1,629 first reports were late. One process took 58 s in a round, and its machine 115 s.
72 turns took over 0.5 s, and the longest 1.4. The p99 of requests was 1.5 s. The emulator lagged by up to 14.6 s. The takeover was warm, in 5.7 s.

In the first run the drill faulted all ten streams. The check was wrong: it did not allow for reports beyond the scenario's end. The one stream that was compared by hand was the same as the recording client's.

**Why the process takes 32 s where a tape takes 10 is not known either.** It was not profiled in these runs. It already took 22 to 25 s in the round before the destruction. Against the first run, it has 180 more clients, leaves beliefs
for its standbys, and has a mesh that has just booted. A late emulator also makes work, since a base that hears nothing asks again.

**On shire,** with 3,000 nodes, three bases and 200 clients, at `920ef767`: 0 of 477 first reports were late. It showed that nearly every request asked etcd, which took 17 s a round, and that emulated gateways stood by over cut wires, which deposed two
healthy bases. Both have been mended.

## The live base, profiled

Two drills were sampled with py-spy, on 32 cores at a load of 55 to 150. Their mesh had formed for only 239 of its 420 s, and the emulator was 60 to 140 s behind. So they rank costs, and show nothing of the promises.
The first, at `e6619674`, was given up. The second had the first change below, and ended just after its takeover, in [a compiled node's crash](../bugs/emulator/compiled-node-crashes-on-a-lost-proxy.md).

| cost | share | change | its gain alone |
|---|---|---|---|
| each API process fetched the whole status up to four times a second, and parsed it | 3 s a round of the base, and about half of the API's samples | `ef1ef14f`: only changes are passed on. It also fixed [a wrong answer](../bugs/api/standby-shares-a-partial-status.md) | that thread fell to 0.5 s. See the next table |
| two passes over all the status's lines, each second | 3% of the loop, and more beside it | `dfe8e071` | within the noise, below |
| each API process described all queries every second, and read them all for each one's version | the latter 1.2 s a round, at first | `98f6d2ab`, `2371c684` | not measured |
| each gateway's message cost a pass over all gateways | 1% to 24% of the loop | `d0f5b5b8`: what is only heard is gathered for 50 ms | not measured |
| each fact was sought among all zones' dispatches | 13% of the loop, while hellos came | only zones that have asked that node are searched | not measured |
| the rest of the loop | 10 to 18 s a round, and flat but for laying the tree | none | |
| the wires' thread; a standby's whole process | 2 to 4 s; 3 s | none | |
| beliefs; collections of garbage | 5% to 11% of the loop; 2% | none | |

A lone base of 10,000 nodes, with no gateway and no planning ahead in its API, was asked for the status's changes 25 times a second. These are processor seconds a round, over a minute, side by side at a load of about 85:

| | the base's process | the API's processes |
|---|---|---|
| `e6619674` | 8.0, 7.8, 7.6 | 7.4, 7.2, 7.2 |
| `ef1ef14f` | 3.9, 4.1, 4.0 | 3.5, 3.7, 3.4 |
| `dfe8e071` | 4.0, 3.7, 3.8 | 3.6, 3.3, 3.4 |

## The drill again: no gain is shown

These ran in turn on a virtual machine of 32 cores, from one formed mesh (`--lead-s 90`). The later two have all those changes but the last, and the referee of the run before ran beside them. All three have the crash fixed, and a crowd that does not parse the status.
The machine's host was busy, and the emulator was already 98 to 124 s behind as the warm-up ended. How far its forming had got was not kept.

| | `e6619674` | changed: 1 | 2 |
|---|---|---|---|
| core-seconds spent waiting for the host, in about 550 s | 282 | 741 | 626 |
| the emulator's lag at most, s | 98 | 155 | 83 |
| first reports late, of 1,629, all while it lagged | 203 | 201 | 22 |
| the referee: named a reachable node, on time; delayed | 1,629; 40 | 1,629; 0 | 1,559; 17 |
| the referee: wrong rows | 0 | 0 | 0 |
| the takeover, warm, s | 10.0 | 16.3 | 6.7 |
| one process, s in the worst round; its loop | 32.2; 21 | 35.9; 20 | 34.5; 21 |
| one machine's processes, likewise | 100 | 109 | 91 |
| the API's processes, s a round after the takeover | 10 to 14 | 11 to 47 | 5 to 7 |
| turns over 0.5 s, and the longest | 121; 4.4 | 113; 6.5 | 151; 3.7 |
| ordinary requests, ms: median, p99 | 108, 2,484 | 101, 3,387 | 109, 2,105 |
| requests that failed, of about 30,000 | 2 | 2 | 0 |

**A wrong guess** was that the status was most of the gap between a tape and the live process. Without it, the threads beside the loop still took 4 to 26 s a round there, against 6 to 9 on the overloaded machine. So most of that is unexplained.

**Next.**

- **The interpreter's lock.** Threads [switch every 0.1 ms](../decisions/serving.md), which was chosen when plans were explained on a thread. Every thread that waits for the lock wakes that often, if a core is free, and no sample of Python's stacks shows it.
  A toy of 18 threads took 2.5 and 2.8 s at that interval, and 1.1 at 5 ms, but 1.4 to 2.6 in between, on a busy machine. That is too noisy to act on. Try it in the drill.
- **The emulator** must keep up before the base can be convicted. Its medium, one process, took up to 97 s for a round. Check that the forming ends with no lag.
- **The slowest requests** are for the status, which waits for the loop and for a takeover.
- A restart with no standby, and memory over a mesh day, were not measured again.
