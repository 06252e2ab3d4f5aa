# A base that runs for ever

## The problem

The base existed only inside an emulated run. Its clock was the medium's, which waited for it, so it could not even be late. The survey ran only from time 0, and windows stopped at `duration_ms`.
On day 181 the season had a negative number of days left, so admission passed everything. Given Unix time, every battery was empty. [gateway.md](gateway.md) has the other half.

## Time

| option | |
|---|---|
| `ts` is Unix time | it passes the 2^40 ms that report numbers and the API allow |
| `ts` is 0 when the mesh is switched on | the survey needs no change. But windows would not fall on the clock, and a deployment could not be made before its nodes are installed |
| **`ts` is 0 at a midnight, and `switched_on_ms` dates the rest** | one field: the survey, idle drain and seasons count from it |

With the field at 0, saved trials have the same frames. The base need not know when the survey really is: its gateway says that it is soliciting until then.
A survey that the base calls, at any time and again, would be better for a fleet that changes. It changes the radio protocol, and was not tried.

Seasons follow each other, and admission looks to the end of the present one. So on day 179 nearly anything is admitted, as before. A horizon that always lies 180 days ahead was the alternative,
but it would refuse in the last months of every battery's planned life.

**A leap of the machine's clock.** A report on a window that has yet to come can never be taken back, and the base would refuse to start once the clock was put right. So a running base ignores a leap of over 10 s,
and goes by the machine's uptime, until a gateway's stamp agrees with the new time. A gateway alone cannot move it either. A base that *starts* again does the same from its store's last time,
after 10 s for a gateway to dial, and moves on to the earlier of the gateway's time and the machine's. At first that was only after a day's absence, so that a restart with a dead gateway would be on time.
But a clock that was an hour ahead then gave wrong reports, and late is better than wrong. The very first start has nothing to go by, and believes the machine.
To wait for a gateway for good would keep the API down.

**An emulated clock** is a property of the deployment, so no gateway can talk a real base into it. The base then takes its time from the gateway's stamps, and the emulator stays within 300 ms of a base
that is connected. Two clocks that merely ran at the same multiple would have made tests fail on a busy machine. It gains an hour of mesh time in 90 s at `--speed 40`.

## The folder

`deployment/` is a scenario with no readings, so there is one reader for nodes, tables and history. Readings are stored by a node's index, so an edit of `nodes.csv` would silently change them.
The store keeps a hash of each file that bears on that. The scenario's own fingerprint was not used: it covers settings that are safe to edit, and a release that changed it would have stopped every base.

## Users

A user's token is an HMAC of a stored salt, under the owner's token. Storing a hash of each token was the obvious way, but clients send a proof of their token, which the base can check only if it knows the token.
So the store, which will be replicated, holds no secret. Only the owner manages users, or a removed operator could have added a way back in. Plain HTTP stays on the loopback address, with HTTPS beside it,
so that commands on the machine need no name from the certificate. A restored backup once brought back removed users. They are now stored under a random name from a file that no backup holds, so a restore has none. `run` has no users: its operator puts back only the catalog after a wipe.

## Measured

All on the wall clock, at speed 1, on 32 cores that others kept at a load of 30 to 160. Each is one run.

Installed from a wheel in an empty folder, the five commands of `docs/gateways.md` ran as written, with 60 nodes and 40 queries. The mesh was switched on 80 s after its base.
One node's process was then stopped for 20 s, and the base's for 40 s. All 251 windows were complete at once: the median after 2.2 s, and the latest after 21 s.

`front` ran for 35 minutes with 900 node processes and 40 queries, into its storm. The base was killed ten times, 97 s apart, and started again after a second. It answered again 4.6 to 5.7 s after each kill.
One client followed the stream throughout:

| | |
|---|---|
| windows | 1,361, each once and in order, and all complete at once |
| from a window's end until the client had it | 8.8 s at the median, and 19.4 s at most |
| the rows of `flash_flood`, against its SQL over the scenario's readings | 29,452 in 39 windows, none wrong or missing. The other 39 queries' rows were not checked |
| the medium behind the wall clock | 5 s at most, which is where the gateway begins to drop orders |

Base and emulator were then both started again on the same folder. Over two minutes, 20 clients paged through rows and 180 asked for the latest report, each with a second's rest.
The latest of 140 windows came after 9.4 s, so none was delayed. But those requests took 1.2 s at the median and 1.7 s at p99, against a goal of 0.1 s.
The clients shared one Python process, so some of that is theirs.

## `run` by the same code

`run` had its own host for the base, with the radio inside it. Every feature of the loop had to be written twice, and to kill the base also killed the tree's root.

| option | |
|---|---|
| start `serve` and `emulate` as they are, joined by TLS | the truest. But `run` promises that its log is written before the base hears of anything, that the store is at rest when it is copied for a rollback, and that a loaded machine makes nothing late. Each needs the medium to know that the base has finished an event, and a session would time out in real seconds |
| **the same loop and gateways, with their bytes carried on the medium's line to the base** | all three hold as before. TLS and the epoch are tested only through `serve` |

Only the second was built. The 141 tests of resuming, restoring and full disks passed at the first try, with their stand-ins for the base moved from `on_timer` to `step`.
`simulate` keeps node 0's radio inside the base, since a wire would change the frames of every saved trial.

A kill of the base alone is still a `crash` of node 0 in `outages.csv`, and `run.json` says that it spared the gateway. A new kind of fault would have broken readers of that file.

## Faults and verdicts on a deployment

Faults reach the emulator by a socket in the folder. Over the gateway's session they would have put the emulator into the real protocol, and a fault of the gateway could not have been healed.

The emulator appends what it knows to one log, and `verify` makes a run folder of that and of a snapshot of the store. So it works while both run, and after a kill of either.
It cannot tell a base that is down from a wire that is cut, and allows for both. A base that was late while its gateway was down would go unnoticed.
