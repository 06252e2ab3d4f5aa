# Province-damage on the wall clock, with three bases and 200 clients

**The target is missed.** No first report was late, and the clients got just what was stored. But the referee found a broken promise in each run with three bases, and the active base's process was full.

The whole scenario takes 50 minutes, and was not played. These are its minutes around the destruction: half the gateways lose their wires as the warm-up ends, and 500 nodes are destroyed a minute later. That is harsher than the original, which leaves three.

    python -m tests.outside.pooled.abridge province-damage SCENARIO 570 631 810
    python -m tests.outside.pooled SCENARIO FORMED --workers 6 --lead-s 120 --form-until-s 420
    python -m tests.outside.pooled SCENARIO OUT --formed FORMED --workers 6 --bases 3 --clients 200 --lose-s 691

Every attempt is here. The three on the right were on an idle machine of 32 cores, with [the cheaper rounds](../decisions/zones-by-news.md), the census and beliefs as changes. Their mesh booted from flash 150 s before the warm-up ended.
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
With the emulator half a minute behind, a reachable node that was named is likeliest. That is a guess.

In the first run the drill faulted all ten streams. The check was wrong: it did not allow for reports beyond the scenario's end. The one stream that was compared by hand was the same as the recording client's.

**Why the process takes 32 s where a tape takes 10 is not known either.** It was not profiled in these runs. It already took 22 to 25 s in the round before the destruction. Against the first run, it has 180 more clients, leaves beliefs
for its standbys, and has a mesh that has just booted. A late emulator also makes work, since a base that hears nothing asks again.

**On shire,** with 3,000 nodes, three bases and 200 clients, at `920ef767`: 0 of 477 first reports were late. It showed that nearly every request asked etcd, which took 17 s a round, and that emulated gateways stood by over cut wires, which deposed two
healthy bases. Both have been mended.

**Next.** Keep the referee's whole output. Sample the active base's threads with three bases. The API's processes alone are over the budget of all. The emulator must keep up before the base can be convicted: its medium is one process.
