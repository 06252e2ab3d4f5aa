"""A partition that leaves a gateway on each side cuts nobody off."""

from random import Random

import pytest

from meshjoin.net.guests import Guests
from meshjoin.net.neighbours import GOOD_ETX
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire import messages as m
from meshjoin.wire.frame import BROADCAST
from tests.support.admission import PROBES
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, summary


def valley(columns, rows):
    column = " ".join(("rain", "soil")[row % 2] for row in range(rows))
    return columns_of("base", *[column] * columns, "gateway", seconds=300)


def test_no_source_is_named_when_each_side_of_a_partition_has_a_gateway():
    """One bank of a river is left with the gateway at its head, and the rest with that at its mouth."""
    mesh = columns_of("base", *["rain soil rain"] * 8, "gateway", seconds=360).in_zones_of(4)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(400).fault("partition", *range(1, 26, 3), for_s=200)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("zone_nodes", [4, 1_000])
def test_a_source_is_asked_through_the_gateway_that_has_heard_it(zone_nodes):
    mesh = valley(8, 4).in_zones_of(zone_nodes).running(FLASH_FLOOD, seed=4)
    mesh.measure(**STORM)
    mesh.run_to(380).fault("partition", *range(10, 34), for_s=150)
    mesh.keeps_every_promise()


def test_a_silent_source_is_sought_through_the_next_zone_though_its_neighbours_seem_to_have_their_own_way():
    mesh = valley(14, 4).in_zones_of(4).running(FLASH_FLOOD, seed=17)
    mesh.run_to(401).fault("partition", 40, *range(42, 58), for_s=150)
    mesh.keeps_every_promise()


def test_a_suspect_is_given_up_only_for_ignoring_a_thorough_call():
    mesh = valley(4, 3).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("crash", 4)
    said = mesh.transcript()
    assert list(mesh.run_to(480).reports(420)[0].missing) == [4]
    calls = [message.flood for _, message in said if isinstance(message, m.FloodedRequest)]
    assert calls and all(call.is_thorough for call in calls)


def test_an_answer_to_a_first_call_has_the_time_to_try_the_ways_that_are_cut():
    mesh = valley(4, 3).running(ScheduledQuery("probes", PROBES, 350_000))
    mesh.run_to(300).fault("crash", 5)
    mesh.base.monitor.broken(300_000, 2, 5, pinged=False)
    said = mesh.transcript()
    mesh.run_until(lambda: any(isinstance(message, m.FloodedRequest) for _, message in said), 300)
    assert not mesh.run_to(mesh.now_s + 15).reports()
    assert list(mesh.run_to(mesh.now_s + 40).reports()[0].missing) == [5]


def test_a_source_that_slept_through_its_call_and_woke_beyond_a_partition_is_called_again():
    mesh = valley(10, 3).in_zones_of(4).running(FLASH_FLOOD, seed=115)
    mesh.run_to(290).fault("sleep", 2, 3, 4, 5, 7, 10, 11, 16, 18, 21, 23, 25, 26, 27, 29, 30, for_s=127)
    mesh.run_to(389).fault("partition", *range(23, 32), for_s=150)
    mesh.keeps_every_promise()


def test_a_pair_is_planned_for_though_no_link_joins_its_two_parts_of_a_zone():
    mesh = columns_of("base", "soil", "rain", "gateway", "relay", "gateway", "relay " * 5, seconds=120)
    mesh.in_zones_of(6).with_links({(1, 2): 0, (2, 1): 0}).running(FLASH_FLOOD, strategy="path")
    mesh.measure(**STORM)
    zone_of = mesh.base.workload.zones.of
    assert zone_of[1] == zone_of[2] != zone_of[8]
    mesh.keeps_every_promise()


@pytest.mark.parametrize(("others_cost", "is_passed_on"), [(10, True), (16, False)])
def test_copies_from_nearer_its_source_do_not_keep_a_host_from_passing_a_flood_on(others_cost, is_passed_on):
    transport = Transport(9, valley(4, 3).deployment.settings, bytes(16), Outbox(), Memory(32_768), Random(1))
    transport.neighbours.zone, version = 1, m.Version(0, 0, 0, 1)
    guests, flood = Guests(transport, lambda: version), m.Flood(100, zone=2, hosts=bytes([1]))
    for node, cost in enumerate([10, *[others_cost] * 3]):
        known = transport.neighbours.entry(node)
        known.etx, known.zone = GOOD_ETX, 1
        guests.on_heard(100_000, node, m.Beacon(cost, flood, version))
    guests.on_timer(guests.wake_at_ms)
    assert transport.is_busy(BROADCAST) == is_passed_on


def pairs_of_gauges(columns):
    return columns_of("base", *["rain rain"] * columns, "gateway", seconds=240).in_zones_of(4)


def test_a_node_that_is_down_is_not_probed_only_from_the_gateway_that_heard_it_last():
    mesh = pairs_of_gauges(5).running(summary("q", "SELECT node, ts, mm FROM rain"))
    mesh.run_to(288).fault("partition", *range(2, 12), for_s=60)
    mesh.run_to(308).fault("partition", *range(7, 12), for_s=900)
    mesh.keeps_every_promise()


@pytest.mark.parametrize(
    ("shape", "seed", "asleep_s", "sleepers", "parted_s"),
    [((8, 2), 78, 295, (13, 16), 316), ((9, 4), 30, 292, (1, 6, 9, 17, 25, 30, 33), 311)],
)
def test_a_river_bank_is_found_again_when_the_relays_that_led_to_its_gateway_wake(
    shape, seed, asleep_s, sleepers, parted_s
):
    columns, rows = shape
    mesh = valley(*shape).in_zones_of(4).running(summary("q", "SELECT node, ts, mm FROM rain"), seed=seed)
    mesh.run_to(asleep_s).fault("sleep", *sleepers, for_s=60)
    mesh.run_to(parted_s).fault("partition", *range(1, columns * rows + 2, rows), for_s=900)
    mesh.keeps_every_promise()


def test_nobody_is_given_up_while_a_neighbour_that_is_being_asked_may_turn_up_on_another_side():
    mesh = valley(6, 2).running(FLASH_FLOOD, seed=310)
    mesh.measure(**STORM)
    mesh.run_to(280).fault("partition", *range(1, 14, 2), for_s=900)
    mesh.run_to(295).fault("sleep", 4, 7, for_s=60)
    mesh.keeps_every_promise()


def test_a_dead_source_between_two_gateways_costs_a_probe_from_each_in_a_round_and_no_more_calls():
    mesh = pairs_of_gauges(5).running(summary("q", "SELECT node, ts, mm FROM rain"))
    mesh.run_to(250).fault("crash", 5)
    said = mesh.run_to(390).transcript()
    mesh.run_to(420)
    assert not any(isinstance(message, m.FloodedRequest) for _, message in said)
    pings = [frame.src for frame, message in said if isinstance(message, m.Dispatch) and message.is_ping]
    assert (pings.count(0), pings.count(11)) == (1, 1)
    assert list(mesh.reports(360)[0].missing) == [5]
