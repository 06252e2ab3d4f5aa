# A source behind a relay that was never added does not catch up

**How it shows.** A gauge's only neighbours are switched on, and not in the fleet. On real processes its windows were complete and on time, so such nodes do carry its waves.
It was then cut off for 70 s. Two of the three windows that named it were revised. The third stayed incomplete for 15 minutes, until the neighbours were added, and was then completed at once. `verify` faulted it.

**Found by.** An independent check, which took it for a mistake of `verify`.

**Cause.** The base ignores a node until it is added, so it has no source route through one. Why its calls do not fetch the rest was not traced.

**Open** (`unadded-relay-is-no-route`). No fix was tried: one would change the radio's repairs. `verify` is left as it is, since the promise speaks of links and not of the fleet.

**Test.** `tests/stories/test_unadded_relays.py`, which holds if the relay has been added.
