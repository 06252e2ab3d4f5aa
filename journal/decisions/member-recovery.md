# A member of etcd votes only once it has heard both other machines

**The problem.** Raft trusts a member to remember what it has acknowledged. One whose disk has gone back can elect a member that lags, and a confirmed commit is then gone.
A stamp beside the data was meant to find that. Independent checks [got past it twice](../bugs/store/old-disk-votes-beside-a-restarted-member.md), and it had a horizon of 5 s.

**Two machines cannot tell.** Take two histories. In one, all three lose power together, and only b and c return. In the other, b stops, c's disk is copied, a and c commit, both stop, c's copy is put back, and only b and c return.
b and c hold the same bytes in both. Whatever lets them serve in the first loses a commit in the second. So they must wait for a, or for a person who knows that no disk went back.

| option | verdict |
|---|---|
| keep the stamp, tie it to the write-ahead log, and wait for one other's word | not built. It keeps the horizon, by the two histories above |
| replace every restarted member by a new learner | not built. That takes a quorum of the others, so three that restart together never start |
| trust a restart within one boot | not built. A volume can be rolled back with no boot |
| ask the others' etcd how far their logs go | impossible. A restarted etcd answers nothing until it has a quorum, and a running one gives only what it knows to be committed |
| a port of its own for that question | not built. Every firewall would have to be changed, or the first power cut after the upgrade would stop the service |
| **the waiting member listens on etcd's port, and the others report to it** | chosen. Only a member that waits needs to know, and its port is free |
| also remove a member that has been away for minutes, so that the other two need only each other | not built. It is sound, and would spare `standby lost` while a machine is under repair. But a member that was only cut off could then no longer stand in for a second that fails |

**The rule.** A member starts at once if the other two commit a write without it. Otherwise it needs both others' reports, each with the last term and index in that machine's write-ahead log, which `standby/wal.py` reads.
It starts if its own log is the longest, or if no other member with a shorter log may vote. So every quorum has the longest log. It says that it will start and then asks again, so two cannot overlook each other.

Three things had to be added for it to be safe and to end:

- A first member whose log has no second voter is a quorum by itself, so it gives up its data if the others have a quorum. It does start beside one empty machine while the third is silent, or a setup in which one machine fails could never begin. So a machine that has never joined counts as a lost disk.
- A member on whose data etcd cannot run reports an empty log. Otherwise its log could be the longest for ever.
- A lagging member that finds no quorum in 10 s lets the other try. It may be a learner, or be cut off from the longest log.

**Measured,** on one machine at a load of about 70, with etcd 3.4.23. A script made 94 rounds of faults under three writers: one member frozen or killed, another's disk copied, more commits, then one or two killed, and the copy put back whole, or only its log or its database, or an empty disk, or no harm.
All returned in a random order. None of 4,340 confirmed writes was lost. In the 44 rounds whose times were read, writes went on within 3.5 s of the last start, but for one round of 14 s.
Three members of `a52fd728` were upgraded one at a time, and kept their data. After 12,353 entries, two segments and a snapshot, the position that was read equalled etcd's own on all three. To read 24,000 records took 42 ms.
A clients' record over 21 faults of machines, among them kills of two members and of all three, broke no promise that its checker knows.

**Cost.** While one machine is down, a restart of a second stops the service until the first is started, replaced or declared lost. So does a power cut that only two survive.

**What no rule at a start can cover.** A virtual machine that is taken back together with its memory never starts. To itself and to a member that was away, it is the same as one that was paused.
An expected failure in `tests/standby/test_member.py` shows the loss with real members, which it runs without that rule. No real virtual machine was tried.

**Not traced.** Once in a test, a member ended because its client port was in use as it started. 975 quick closings of the listener under load did not repeat it, and other tests were drawing ports on that machine. A member now waits 5 s for its ports.

**Checked independently.** That two machines cannot tell is sound. The claim about memory is no proof that nothing can be done: a member that has lost touch with both others could wait as a restarted one does, if commits waited for its lease. [A form of that is now built](../bugs/store/memory-snapshot-keeps-its-vote.md).
