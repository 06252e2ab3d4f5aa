"""A small tree that is collecting a query."""

from random import Random

from tests.support.basin import ROUND_MS, compiled
from tests.support.channel import Air

END_MS, RELAY = 4 * ROUND_MS, 15
PARENTS = {RELAY: 0, 5: RELAY, 2: 5, 4: 5, 3: RELAY, 6: 3, 1: 0}
QUERY = compiled("totals", "flags")


def measure(node, now_ms):
    return ((60 if node % 2 else 940) + Random(node * now_ms).randrange(50),)


def running(*spare_links):
    air = Air(*PARENTS.items(), *spare_links)
    air.measure = measure
    air.collecting(QUERY, PARENTS).run_to(END_MS - 1).log.clear()
    return air
