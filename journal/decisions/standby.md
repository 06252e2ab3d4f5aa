# A standby: the log in etcd, and a warm takeover

**The problem.** The loss of the base's machine lost all since the last backup, and needed a person. A prototype had shown that a quick restart elsewhere is not enough:
after a cold start, 3 of 20 trials had reports over 60 s old. [docs/standby.md](../../docs/standby.md) says what was built. All figures here are from one machine of 32 cores, at a load of 30 to 100, with etcd 3.4.23.

## The log

A commit goes to etcd, and then to [both local copies](commit-log.md), as before. To put etcd in the place of the local log would save a sync and half the disk, but a lost store would then always need another base, and all the mending would have had a second form.

| trap | what is done |
|---|---|
| a lock does not fence | one transaction demands this term's token in `active`, and the entry's predecessor in `head`. "Entry *n* is absent" would be true again after a trim |
| an unknown outcome | the same bytes are sent until etcd answers. The loop waits meanwhile, so a lost quorum that returns needs no takeover |
| callers swallow `StoreError` | `Deposed` is raised again before any order leaves, and the process then executes itself anew |
| large entries | parts of 256 KiB go first, under the entry's digest |
| the quota | trim to what two bases have announced within about 10 s, less 2,000 commits. An old word may be of a disk that is gone |
| flipped bits | a CRC on each value, and the chain of digests. Each entry also has the sum of the store's checksums, so a replay that comes out differently is found at once |
| a member with an empty disk | it is removed, and comes back as a learner. Only `init` ever founds a cluster, so no loss of disks starts an empty log |
| a member with an old disk | it has forgotten commits that it vouched for, so with a member that lags it can elect a leader that lacks them. Raft cannot tell. A stamp beside its data shows a copied file by its `ctime`, and a snapshot by a count that the others remember. It is then replaced like an empty one, once the other two have proved a quorum by a write. To treat every restart so would be safe even when all three start together, but a power cut that one machine did not survive would then stop the service |
| stale reads after a pause (etcd's issue 20418, fixed only in 2026) | no commit rests on a read, and a base refuses to serve only after a look that has a write in it. The API's barrier is a plain read, so on an older etcd it could let one stale answer through. None was seen |

Both of the last two rows later proved wrong. [Members now compare their logs](member-recovery.md), and [the barrier has a write in it](../bugs/api/thawed-machine-answers-from-the-past.md).

etcd's page on its guarantees promises strict serializability only for keys, and says that a watch may be delayed without bound. So standbys poll, ten times a second.

**No lease of etcd's.** The active base puts its key again twice a second, and a standby that has seen no new revision for 4 s swaps it. etcd renews every lease when it changes its own leader, so there the two waits add up:
7 to 8 s in the prototype, with 5 s leases and stand-in bases. Here they overlap.

**A whole store goes from base to base,** as a season's is larger than etcd's usual quota: 200 MB took 2.4 s on loopback, with its check and its new log.

| ms, median / p99, of random bytes | alone | three members on one disk |
|---|---|---|
| 1 KB | 1.7 / 9 | 11 / 20 |
| 10 KB, the usual | 1.9 / 18 | 13 / 31 |
| 170 KB | 5.5 / 34 | 42 / 77 |
| 3 MB | 102 / 177 | 521 / 580 |
| the barrier before an answer | | 3.4 / 12 |

## Warmth

| way | |
|---|---|
| the standby runs a whole base on what the gateways hear, with its orders dropped | its requests are never answered, so it comes to suspect sound nodes, and it makes other plans. Not built |
| it only listens | it never learns the verdicts that come of silence, nor what is in flight. Not built |
| each part lists its own state | the cleanest, but every new field must be remembered, and a forgotten one fails silently. Not built |
| **the active base pickles its beliefs** | every 3 s and with each new plan, beside the log. 31 KB and 8 ms for 200 nodes |

A gateway already keeps what has not been committed, so **it need not send what it hears to every base,** as had been planned. That would triple its traffic. It only keeps an idle session with each standby.

In virtual time, 200 nodes in a storm for 20 minutes, with the base away for 6 s, 11 times. One seed each:

| | days | radio J | reports: p90 / latest, s |
|---|---|---|---|
| no faults of nodes: no failover | 559 | 8.6 | 5.4 / 7.0 |
| cold | 332 | 33.9 | 6.9 / 10.2 |
| warm | 573 | 8.5 | 5.8 / 10.8 |
| 20 faults and a mass failure: no failover | 245 | 43.7 | 15 / 60 |
| cold | 168 | 70.3 | 80 / 124 |
| warm, at first | 214 | 56.4 | 59 / 75 |
| warm, and its open windows reopened at once | 251 | 39.2 | 16 / 60 |

In that second trial the verifier found 231 late reports when cold, 66 when first warm, and then none. The round was remembered as opened, but its windows were not, so they had waited for the next.
Another seed went from 4 to none.

The bands that sources hold are not handed on: one that was given after the last pickle would make a proof too narrow.

## A failover across a deadline

A window that waited until its last second was late if the base failed just then.

| option | |
|---|---|
| leave a draft of each waiting report for the standby | it still cannot publish before it has taken over, nor can a client find it sooner. Not built |
| a shorter lease near a deadline | etcd's own election takes up to 2 s, and a stream 5 s to give up a frozen base. Not built |
| **stop waiting 10 s sooner, wherever there is a standby** | in the large drill, reports that a failover had held up came 5.3 to 8.2 s after the fault |

The fear had been that this names sources which are about to answer. In 37 fresh small trials, from seed 770001, it made none of 5,888 windows late, and 3,237 were complete at first, against 3,173 without it.
It was not tried on large meshes under damage, where some windows do need their last seconds.

**The reserve cannot be given back.** Suppose that a base still waits at 58 s, so that a source which answers at 59 s is in the first report, and that its machine freezes then. Nothing has been committed, and nobody can tell it from a slow one for 4 s.
Even a takeover in no time comes after 60 s: `test_without_the_reserve_a_failover_would_make_that_window_late`. A draft that standbys show at 60 s without a commit could differ from what the base then commits.
And a client's stream takes 5 s to leave a frozen base, whatever the bases do. So some report must be out a whole failover before the deadline. The drill's longest was 8.2 s, which leaves under 2 s to gain.

What can be kept is when the rows come. A window that had been reported early used to wait for the backlog's turn. It is now revised as soon as it is complete, or else at the full deadline with what has come.
Its sources are still asked only as backlog in those seconds. On five nodes, in seconds after the window's end:

| the gateway returns | complete, with no standby | with one, before | now |
|---|---|---|---|
| 50 | 50.2 | 56.4 | 50.2 |
| 54 | 54.2 | 56.4 | 54.2 |
| 58 | 58.2 | 60.2 | 58.2 |

## The drill

A gap is the time between two confirmed changes, of which about three a second are tried.

| | faults | windows | latest, s | gaps, s |
|---|---|---|---|---|
| 5 nodes, three times, the last at a load of up to 260 | 15 | 51 | 19.3 | 4.5 to 7.1 |
| 900 node processes and 40 queries, before the fixes below | 20 | 819 | 27.7 | 8.5 to 33.2, with a median of 11.6 |
| the same at `b4a010ce`, on 12 shared cores, at a load of 39 to 125 | 20 | 778 | 15.6 | 6.7 to 11.2, with three over 10 |
| at `1df6c83e`, once [a load of a table was quick again](reload.md#old-versions-of-tables). Half of it on 4 cores and half on 10, at a load of 117 to 549 | 20 | 716 | 17.4 | 6.7 to 10.6, with one over 10 |
| a shorter storm at `a6379e6a`, at a load of up to 270 | 5 | 211 | 28.5 | 7.3 to 9.9 |
| the same at `eedc4145`, where a standby also keeps its queries ready to answer. On 4 to 10 shared cores, at a load of 145 to 600 | 5 | 264 | **65.1** | 5.6 to 12.6 |
| the full drill at `fdc11ab8`, where changes have tickets. [It held](../checks/2027-01-09-last.md), at a raised priority and a load of 17 to 60 | 20 | 652 | 14.5 | 4.6 to 7.3 |

A gap includes up to a second of the writers' own rest. Those at `b4a010ce`, `1df6c83e` and `a6379e6a` held, with 312,340, 294,451 and 45,220 exact rows. **That at `eedc4145` failed, twice, before its first fault,** and was not repeated:

- For 76 s, etcd's calls kept timing out, and no change was confirmed. 24 windows were up to 5 s late, and 96 incomplete at first. The bases shared their cores with 900 nodes, another drill and much else. Every row was right in the end.
- **Two confirmed tables went back by one version.** As the deployment began, a load waited for over 30 s, so its client gave up and sent the next. That was confirmed, and then the first was carried out. Changes to one named thing now keep the order in which they reached the active base.

In the first large one all windows were complete at once, all 171,814 rows were right, and none of 7,873 reads was behind any of 1,288 changes. **It failed all the same,** on one 500 from a base that was being deposed.
It ran at the lowest priority, and the load passed 100 in its two longest gaps. In the longest, handshakes through the drill's own proxy timed out for 20 s. Each had its caller looked up by itself, and they are now looked up together.
A takeover itself took 2.2 to 6.8 s, and nine tenths of that was planning the queries, so a standby now keeps them planned. A stop by SIGTERM handed over in 0.9 s, on five nodes.

## Wrong guesses

- That the beliefs were plain data. A plan holds compiled code, and so does a need, but only while something is being repaired: the calm tests passed, and the drill found it. A pickle that fails now only makes the next start cold.
- That to restore `back_ms` keeps the deadlines. The first step took the slow takeover for a freeze, and put them all off by 60 s, as did any wait for etcd's election. An independent check found it, with a sleeping source. The drill has no such source.
- That a successor may set its clock as a base does at a start. With no gateway it went back to the last commit. The same check found that. It now counts on from the commits that it has seen.
- That a standby's store stays open by itself. It was held weakly, so it was reopened ten times a second, and hardly ever announced.

## Not tried

A current etcd, since no packaged one after 3.4 was at hand. A second look found only 3.4.16. The units under a running systemd, though `systemd-analyze verify` passes them. A disk that really hangs. Separate machines and power cuts have [a check of their own](../checks/2027-01-08-power-cuts.md).
By hand only: HTTPS between three addresses, and an upgrade of the store's version under changes, which lost none.
