# A trial of 13 nodes is late in 24 of its 27 window ends

**How it showed.** Seed 9600084 has a storm and 30% loss. Its base is wiped, and is then away or cut off until 901 s, and its four other gateways fail. From 930 s on, reports name up to four sources that have a route. No row is false.

**Found by.** The swarm, with fresh seeds. It fails in the same way at `97919a6d`.

**Cause.** The wiped base had no hello, so it could ask nobody. Its next roll call was due, but a roll call waited until the earliest deadline was over 20 s away. Windows ended every 15 s and each waited for its whole deadline, so that time never came. The cure waited behind the trouble that it cures.

**Wrong guess.** That the roll calls had backed off, because the other gateways echoed them. To call on hearing any node changed nothing.

**Fix.** A base that knows no node calls the roll whatever the deadlines. The longest wait is now 30.5 s.

**Test.** The trial is in `tests/lab/once_failed/`.

**Cost.** None.
