# A table load beside a change of the fleet held up the base

**How it showed.** A table that 30 queries read was loaded while another operator moved a node. The base planned those queries again and again on its own loop, where reports wait.

**Found by.** An independent check, on real processes.

**Cause.** The move was committed while the load was being judged, which outdated its plans. The loop then made them itself, and once more after each price that it had to wait for.

**Fix.** A change of the fleet is committed in its turn among the requests that are being judged, which is one rule fewer than [before](fleet-change-never-ends.md). If a gateway brings one back meanwhile, the request is planned again beside the loop. In the first case the load now takes 27 s, as it does alone, and holds the loop for 0.2 s at most.

**Test.** The last two of `tests/service/test_fleet_among_loads.py`.

**Cost.** A change of the fleet waits for a load or a submission that is under way.
