# A source behind a relay that was never added did not catch up

**How it shows.** A gauge's only neighbours are switched on, and not in the fleet. On real processes its windows were complete and on time, so such nodes do carry its waves.
It was then cut off for 70 s. Two of the three windows that named it were revised. The third stayed incomplete for 15 minutes, until the neighbours were added, and was then completed at once. `verify` faulted it.

**Found by.** An independent check, which took it for a mistake of `verify`.

**Cause.** The base ignores a node until it is added, so it has no source route through one. Live windows then fall back on a call, but the backlog had only source routes.
So only the windows that the first call after the return happened to span were revised.

**Fix.** The backlog calls a source that has been heard from behind its area's last failure, and has had no source route for two minutes. It calls every 10 s while it is answered, and otherwise every 200 s.
It does so only once a node outside the fleet has spoken, which such a relay does every two minutes, as it asks for a parent. So a mesh whose fleet is whole never meets it.

**A wrong first try.** The call asked for the need as it stood. For a source out of reach that is one window, so 20 minutes of absence took 20 minutes to fetch. It now reaches six minutes back from there.

**Limit.** Six minutes in each call is about five hours within the 600 s that are promised. A longer absence behind such a relay is fetched whole, but later, unless the relay is added.

**Test.** `tests/stories/test_unadded_relays.py`.
