"""Each zone has its own series of stamps, yet no node sees one stamp on two dispatches."""

import numpy as np

from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.stamps import Stamps
from meshjoin.base.repair.zones import Downlinks
from meshjoin.wire.messages import STAMP_STEP_MS, Order
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of

NOW_MS = 1_000_000
REACH = "rain soil", "rain soil", "rain soil", "rain soil", "relay gateway"


def test_forty_zones_can_each_send_a_hundred_in_a_second():
    stamps, latest_ms = Stamps(400), [0] * 40
    for _ in range(100):
        latest_ms = [stamps.take(NOW_MS, ms, range(10 * z, 10 * z + 10)) for z, ms in enumerate(latest_ms)]
    assert set(latest_ms) == {NOW_MS + 99 * STAMP_STEP_MS}


def test_at_each_node_they_rise_whichever_zones_send_through_it():
    dice, stamps, latest_ms, seen = np.random.default_rng(1), Stamps(30), [0] * 4, [[] for _ in range(30)]
    for step in range(500):
        zone, passed = dice.integers(4), set(dice.integers(30, size=3).tolist())
        latest_ms[zone] = stamps.take(NOW_MS + step, latest_ms[zone], passed)
        for index in passed:
            seen[index].append(latest_ms[zone])
    assert all(each == sorted(set(each)) for each in seen)


def test_a_reply_goes_to_the_zone_that_asked_though_another_has_used_its_stamp():
    mesh = columns_of("base", *REACH * 3).in_zones_of(4).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    deployment, reach = mesh.base.deployment, mesh.base.monitor.reach
    stamps, price = Stamps(reach.mesh.size), np.ones(reach.mesh.size)
    zones = {target: Downlink(deployment, stamps) for target in (3, 27)}
    sent = [zone.send(NOW_MS, {at: Order(ping=True)}, reach, price, 0)[0] for at, zone in zones.items()]
    assert [each.dispatch.issued_ms for each in sent] == [NOW_MS, NOW_MS]
    downlinks = Downlinks(list(zones.values()))
    askers = [downlinks.that_sent(NOW_MS, deployment.index_of[each.first_hop]) for each in sent]
    assert askers == list(zones.values())
