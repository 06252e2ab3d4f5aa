"""The path join as a whole: a stored operand that no one node can hold, and what becomes of it."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from meshjoin.node.site import batch_bytes
from meshjoin.wire.bits import Malformed
from meshjoin.wire.messages import ROUTED, STORED, Leg
from tests.stories.mesh import WETTER, Mesh, complete, deployment_of

GAUGES, WET_PROBE, DRY_PROBE = range(5, 9), 9, 10
BURST_S = 300, 420


def cluster(strategy, declared_burst=20, sensor_battery_j=None):
    """Four gauges that burst to twenty times their rate, among nodes with room for one of them."""
    columns = "base", "relay relay", "relay relay", "rain " * len(GAUGES) + "soil soil"
    deployment = deployment_of(*columns, burst=20, hardware=Hardware(ram_bytes=2_900))
    if sensor_battery_j:
        relays, sensors = deployment.stations[: GAUGES[0]], deployment.stations[GAUGES[0] :]
        weak = (replace(station, static={"battery_j": sensor_battery_j}) for station in sensors)
        deployment = replace(deployment, stations=(*relays, *weak))
    mesh = Mesh(deployment).bursting(*BURST_S)
    tables = deployment.settings.tables
    tables["rain"] = replace(tables["rain"], burst=declared_burst)
    mesh.running(WETTER, strategy=strategy).measure(rain=9.0)
    mesh.measure(at=[WET_PROBE], soil=97.0)
    return mesh


def holders_with_tuples(mesh):
    return [node for node in mesh.site() if mesh.node(node).memory.tuples.used_bytes]


def sifted(mesh, claims, side):
    """By source: whether its site sent any readings on to the base."""
    slots = mesh.base.steering.rollout.slots
    sent = [claim for claim in claims if (claim.topic.side, claim.topic.leg) == (side, Leg.SIFTED)]
    return {slots.index(claim.slot): claim.series is not None for claim in sent}


@pytest.mark.parametrize("strategy", ["path", "region"])
def test_a_large_operand_is_spread_over_the_site_and_what_does_not_match_ends_there(strategy):
    mesh = cluster(strategy).run_to(359)
    claims = mesh.overhear()
    mesh.run_until(lambda: len(holders_with_tuples(mesh)) >= 3, within_s=30)
    mesh.run_to(389)
    dry_slot = mesh.base.steering.rollout.slots[DRY_PROBE]
    assert any(claim.series and claim.topic.leg == Leg.ALONG for claim in claims if claim.slot == dry_slot)
    assert sifted(mesh, claims, ROUTED) == {WET_PROBE: True, DRY_PROBE: False}
    assert not mesh.base.reporter.ledger.readings_of(DRY_PROBE, 330_000, 360_000)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [complete(rows=3 * 63 * len(GAUGES))]


def test_a_path_that_overflows_sends_the_excess_and_the_routed_operand_on_unjoined():
    mesh = cluster("path", declared_burst=1).run_to(359)
    claims, holders = mesh.overhear(), mesh.site()
    mesh.run_until(lambda: len(holders_with_tuples(mesh)) == len(holders), within_s=30)
    mesh.run_until(lambda: sifted(mesh, claims, STORED), within_s=30)
    assert holders_with_tuples(mesh) == list(holders), "a batch left for the base while the site was open"
    mesh.run_to(389)
    assert sifted(mesh, claims, ROUTED) == {WET_PROBE: True, DRY_PROBE: True}
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [complete(rows=3 * 63 * len(GAUGES))]


def test_after_the_storm_the_first_node_of_the_path_holds_everything_again():
    mesh, used, heads = cluster("path"), {"storm": set(), "after": set()}, {}
    for phase, from_s in (("storm", 359), ("after", 539)):
        heads[phase] = mesh.run_to(from_s).site()[0]
        mesh.simulation.run_until(
            (from_s + 60) * 1000, lambda p=phase: used[p].update(holders_with_tuples(mesh))
        )
    assert len(used["storm"]) >= 3 and used["after"] == {heads["after"]}
    mesh.keeps_every_promise()


def crash_the_site(mesh, gauges_stored):
    """Its first node, once that holds so many gauges' readings of the round from 480 to 540 s."""
    victim = mesh.run_to(539).site()[0]
    tuples, stored_bytes = mesh.node(victim).memory.tuples, gauges_stored * batch_bytes(readings=6, columns=1)
    mesh.fault("crash", victim, for_s=5, when=lambda: tuples.used_bytes >= stored_bytes)
    assert not any(mesh.base.reporter.ledger.readings_of(gauge, 480_000, 540_000) for gauge in GAUGES)
    return victim


@pytest.mark.parametrize("gauges_stored", [1, len(GAUGES)])
@pytest.mark.parametrize("strategy", ["path", "region", "centroid"])
def test_a_match_survives_the_crash_of_its_join_site(strategy, gauges_stored):
    """Weak sensors keep the site on a relay. One that crashed itself could leave a hole in its own log."""
    mesh = cluster(strategy, sensor_battery_j=2_000)
    assert crash_the_site(mesh, gauges_stored) in mesh.nodes_of("relay")
    mesh.keeps_every_promise()
    assert mesh.story_of(480) == mesh.story_of(510) == [complete(rows=9 * len(GAUGES))]


@pytest.mark.parametrize("strategy", ["path", "region", "centroid"])
def test_a_sensor_that_crashes_as_a_join_site_loses_no_row_and_is_named_only_for_its_own_hole(strategy):
    """Its log cannot vouch for the time since its last sample, which was before 540 s."""
    mesh, rows = cluster(strategy), 9 * len(GAUGES)
    victim = crash_the_site(mesh, len(GAUGES))
    assert victim not in mesh.nodes_of("relay")
    mesh.keeps_every_promise()
    assert mesh.story_of(480) == [complete(rows)]
    assert mesh.story_of(510) in ([complete(rows)], [(rows, {victim: "hole"})])


def test_a_sites_claim_that_cannot_be_read_settles_nothing():
    mesh = cluster("path").run_to(359)
    intake = mesh.base._intake
    decode, spoilt = intake._decode, []

    def spoil_the_first(station, *arguments):
        if station == WET_PROBE and not spoilt:
            spoilt.append(station)
            raise Malformed("for the test")
        return decode(station, *arguments)

    intake._decode = spoil_the_first
    mesh.run_until(lambda: spoilt)
    assert mesh.base.steering.siting.sited
    mesh.keeps_every_promise()
