"""The join on the way up: each pair is joined once, whatever befalls its tuples."""

from dataclasses import replace
from decimal import Decimal
from itertools import pairwise, permutations

import pytest

from meshjoin.deployment import Hardware, Radio
from meshjoin.net import children
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire import series
from meshjoin.wire.batch import Batch, read_batch
from meshjoin.wire.bits import BitReader, Malformed
from meshjoin.wire.messages import Detour, Packed, Upward, Wave
from meshjoin.wire.sets import members
from tests.support.mesh import (
    FLAGS,
    PERIOD_MS,
    STORM,
    TOTAL,
    WETTER,
    Mesh,
    columns_of,
    complete,
    deployment_of,
    query,
)

GAUGES, WET_PROBE, DRY_PROBE = range(5, 9), 9, 10
BURST_S = 300, 420
STRATEGIES = ["path", "region", "centroid"]


def cluster(strategy, sql=WETTER, ram_bytes=32_768, declared_burst=20, links=None):
    """Four gauges that burst to twenty times their rate, a probe that matches them, and one that does not."""
    columns = "base", "relay relay", "relay relay", "rain " * len(GAUGES) + "soil soil"
    deployment = deployment_of(*columns, burst=20, hardware=Hardware(ram_bytes=ram_bytes))
    mesh = Mesh(deployment).bursting(*BURST_S)
    if links:
        mesh.with_links(links)
    tables = deployment.settings.tables
    tables["rain"] = replace(tables["rain"], burst=declared_burst)
    mesh.running(sql, strategy=strategy).measure(rain=9.0)
    mesh.measure(at=[WET_PROBE], soil=97.0)
    return mesh


def overflows(mesh):
    """A list that fills with the batches that go on unmerged: who sent each, and whose tuples it holds."""
    found = []

    def on_message(frame, message):
        for fact in message.facts if isinstance(message, Upward) else ():
            if isinstance(fact, Packed):
                plan = mesh.base.controller.edition.plan
                batch = read_batch(BitReader.of(fact.data), fact.end_ms, plan, None)
                found.append((frame.src, {plan.nodes[source] for source in members(batch.held)}))

    mesh.listen(on_message)
    return found


@pytest.mark.parametrize("strategy", ["path", "region"])
def test_what_does_not_match_ends_on_the_path_even_in_a_burst(strategy):
    """In its first round. After that the planner may spread the gauges over several paths."""
    mesh = cluster(strategy).run_to(389)
    assert mesh.has_reached_base(WET_PROBE, 300, 330) and not mesh.has_reached_base(DRY_PROBE, 300, 330)
    assert mesh.has_reached_base(WET_PROBE, 330, 360)
    assert strategy == "path" or not mesh.has_reached_base(DRY_PROBE, 330, 360)
    mesh.keeps_every_promise()
    assert mesh.story_of(300) == mesh.story_of(330) == [complete(rows=3 * 63 * len(GAUGES))]


@pytest.mark.parametrize("declared_burst", [1, 20])
@pytest.mark.parametrize("strategy", ["path", "region"])
def test_where_no_node_has_room_for_a_burst_both_operands_go_on_unjoined(strategy, declared_burst):
    mesh = cluster(strategy, ram_bytes=2_900, declared_burst=declared_burst).run_to(419)
    assert all(mesh.has_reached_base(node, 330, 360) for node in (*GAUGES, WET_PROBE))
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [complete(rows=3 * 63 * len(GAUGES))]


def test_a_sum_overflows_its_path_in_a_burst_and_after_the_storm_is_joined_in_the_mesh_again():
    """Gauges are held until they have met both probes, so they pile up when the dry one is heard last."""
    parent = {5: WET_PROBE, 6: WET_PROBE, 7: 6, 8: 5, WET_PROBE: 3, DRY_PROBE: 7}
    cut = {(a, b): 0 for a, b in permutations(range(3, 11), 2) if parent.get(a) != b and parent.get(b) != a}
    mesh = cluster("path", TOTAL, ram_bytes=8_192, links=cut).run_to(329)
    went_on, link = overflows(mesh), (DRY_PROBE, mesh.parent_of(DRY_PROBE))
    mesh.set_link(*link, 0)
    mesh.run_to(330.8).set_link(*link, 1 - mesh.deployment.settings.radio.loss)
    mesh.run_to(359)
    held_further = set().union(*(sources for _, sources in went_on))
    assert held_further & set(GAUGES), "no node overflowed"
    assert all(mesh.has_reached_base(node, 300, 330) for node in (*held_further & set(GAUGES), WET_PROBE))
    mesh.run_to(539)
    went_on.clear()
    mesh.run_to(719)
    assert not went_on and not any(mesh.has_reached_base(node, 480, 660) for node in (*GAUGES, WET_PROBE))
    mesh.keeps_every_promise()
    assert mesh.answers(300) == mesh.answers(330) == [total_of(pairs=3 * 63 * len(GAUGES))]
    assert mesh.answers(510) == [total_of(pairs=9 * len(GAUGES))]


def total_of(pairs):
    return [(pairs, pairs * Decimal(STORM["rain"] + STORM["soil"]), False)], ()


def test_that_sum_is_right_on_whichever_tree_the_planner_lays():
    mesh = cluster("path", TOTAL, ram_bytes=8_192).run_to(329)
    went_on, link = overflows(mesh), (DRY_PROBE, mesh.parent_of(DRY_PROBE))
    mesh.set_link(*link, 0)
    mesh.run_to(330.8).set_link(*link, 1 - mesh.deployment.settings.radio.loss)
    mesh.run_to(539)
    went_on.clear()
    mesh.run_to(719)
    assert not went_on and not any(mesh.has_reached_base(node, 480, 660) for node in (*GAUGES, WET_PROBE))
    mesh.keeps_every_promise()
    assert mesh.answers(300) == mesh.answers(330) == [total_of(pairs=3 * 63 * len(GAUGES))]


def way_up(mesh, node):
    return [node, *way_up(mesh, mesh.parent_of(node))] if node else []


def round_s(mesh):
    return mesh.base.controller.edition.plan.round_ms // 1000


def crash_as_it_holds(mesh, victim, waves):
    """Once so many children have given it their tuples of the round that ends at 540 s."""
    said = mesh.transcript()
    mesh.run_until(lambda: sum(isinstance(m, Wave) and f.dst == victim for f, m in said) >= waves)
    mesh.fault("crash", victim, for_s=5)
    behind = [gauge for gauge in GAUGES if victim in way_up(mesh, gauge)]
    assert behind and not any(mesh.has_reached_base(gauge, 540 - round_s(mesh), 540) for gauge in behind)


def star(strategy, hops_from_base, ram_bytes):
    """The sensors of `cluster`, but they do not hear each other. So they meet at the relay that they hear
    best, and have a poor way round it."""
    relay, spare, sensors = 3, 4, (*GAUGES, WET_PROBE, DRY_PROBE)
    links = dict.fromkeys([*permutations(sensors, 2), (relay, spare), (spare, relay)], 0.0)
    for sensor in sensors:
        links |= {(sensor, relay): 1, (relay, sensor): 1, (sensor, spare): 0.25, (spare, sensor): 0.25}
    if hops_from_base == 1:
        links |= {(relay, 0): 1, (0, relay): 1}
    return cluster(strategy, ram_bytes=ram_bytes, links=links), relay


def bytes_of_tuples(mesh, count):
    """The least that so many gauges' readings of one round take in a node's memory."""
    readings = ((0, (0,)),) * (1000 * round_s(mesh) // PERIOD_MS)
    return Batch(0, covered=(1 << count) - 1, tuples=dict.fromkeys(range(count), readings)).size_bytes


@pytest.mark.parametrize("ram_bytes", [2_900, 32_768])
@pytest.mark.parametrize("hops_from_base", [1, 2])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_a_match_survives_the_crash_of_a_relay_on_its_way(strategy, hops_from_base, ram_bytes):
    mesh = cluster(strategy, ram_bytes=ram_bytes).run_to(539)
    victim = way_up(mesh, WET_PROBE)[-hops_from_base]
    assert victim in mesh.nodes_of("relay")
    crash_as_it_holds(mesh, victim, waves=1)
    mesh.keeps_every_promise()
    assert mesh.story_of(480) == mesh.story_of(510) == [complete(rows=9 * len(GAUGES))]


@pytest.mark.parametrize("gauges_held", [1, len(GAUGES)])
@pytest.mark.parametrize("ram_bytes", [2_900, 32_768])
@pytest.mark.parametrize("hops_from_base", [1, 2])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_a_match_survives_the_crash_of_the_relay_that_holds_its_tuple(
    strategy, hops_from_base, ram_bytes, gauges_held
):
    """The probes' frames are lost until the crash, so that the gauges' tuples have to wait for them."""
    mesh, relay = star(strategy, hops_from_base, ram_bytes)
    mesh.run_to(539)
    assert len(way_up(mesh, relay)) == hops_from_base
    for probe in (WET_PROBE, DRY_PROBE):
        mesh.set_link(probe, relay, delivers=0)
    tuples, held_bytes = mesh.node(relay).memory.tuples, bytes_of_tuples(mesh, gauges_held)
    mesh.run_until(lambda: tuples.used_bytes >= held_bytes, within_s=5)
    mesh.fault("crash", relay, for_s=5)
    assert not any(mesh.has_reached_base(gauge, 540 - round_s(mesh), 540) for gauge in GAUGES)
    for probe in (WET_PROBE, DRY_PROBE):
        mesh.set_link(probe, relay, delivers=1)
    mesh.keeps_every_promise()
    assert mesh.story_of(480) == mesh.story_of(510) == [complete(rows=9 * len(GAUGES))]


@pytest.mark.parametrize("ram_bytes", [2_900, 32_768])
@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("is_last", [False, True])
def test_a_sensor_that_crashes_as_it_joins_loses_no_row_and_is_named_only_for_its_own_hole(
    strategy, is_last, ram_bytes
):
    """Its log cannot vouch for the time since its last sample, which was before 540 s."""
    mesh, rows = cluster(strategy, ram_bytes=ram_bytes).run_to(539), 9 * len(GAUGES)
    parents = [mesh.parent_of(node) for node in (*GAUGES, WET_PROBE, DRY_PROBE)]
    victim = max((*GAUGES, WET_PROBE), key=parents.count)
    crash_as_it_holds(mesh, victim, waves=parents.count(victim) if is_last else 1)
    mesh.keeps_every_promise()
    assert mesh.story_of(480) == [complete(rows)]
    assert mesh.story_of(510) in ([complete(rows)], [(rows, {victim: "hole"})])


@pytest.mark.parametrize("ram_bytes", [2_900, 32_768])
def test_readings_that_the_base_cannot_decode_settle_nothing(monkeypatch, ram_bytes):
    mesh, spoilt = cluster("path", ram_bytes=ram_bytes).run_to(359), []

    def spoiling(decode):
        def spoil_the_first(*arguments):
            if not spoilt:
                spoilt.append(True)
                raise Malformed("for the test")
            return decode(*arguments)

        return spoil_the_first

    in_answers = type("", (), {"decode": spoiling(series.decode)})
    monkeypatch.setattr("meshjoin.base.evidence.intake.series", in_answers)
    monkeypatch.setattr("meshjoin.base.inbox.read_batch", spoiling(read_batch))
    on_wave = children.Children.on_wave

    def only_at_the_base(self, *arguments):
        with monkeypatch.context() as meanwhile:
            if self._transport.node == 0:
                meanwhile.setattr(children, "follow_batch", spoiling(children.follow_batch))
            return on_wave(self, *arguments)

    monkeypatch.setattr(children.Children, "on_wave", only_at_the_base)
    mesh.run_until(lambda: spoilt)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [complete(rows=3 * 63 * len(GAUGES))]


FIELD = "base", "relay relay", "relay relay", "rain soil", "rain soil"
FIELD_PAIRS = 4 * 9


def summing(*more, sql=TOTAL, seed=1):
    """In clear air and a steady storm, just before a round ends. With the path of the farthest gauge."""
    mesh = columns_of(*FIELD, radio=Radio(loss=0)).running(sql, *more, strategy="path", seed=seed)
    mesh.measure(**STORM)
    return mesh.run_to(539), [*way_up(mesh, 7), 0]


def check_sums(mesh):
    mesh.keeps_every_promise()
    totals = [report for report in mesh.reports() if report.query == "total"]
    assert [(r.window_start // 1000, r.status) for r in totals] == [
        (s, "complete") for s in range(240, 720, 30)
    ]
    assert {mesh.archive.rows(report)["pairs"][0].as_py() for report in totals} == {FIELD_PAIRS}


@pytest.mark.parametrize("sql", [TOTAL, FLAGS], ids=["sum", "flags"])
def test_only_the_result_reaches_the_base(sql):
    mesh, _ = summing(sql=sql)
    assert not any(mesh.run_to(570).has_reached_base(node, 480, 540) for node in range(5, 9))
    mesh.keeps_every_promise()


@pytest.mark.parametrize("hop", range(4))
def test_a_sum_is_not_counted_twice_when_its_acknowledgements_are_lost(hop):
    """The parent has the wave, but the child gives it up and sends a copy another way."""
    mesh, path = summing()
    child, parent = list(pairwise(path))[hop]
    said = mesh.transcript()
    mesh.run_until(lambda: any(isinstance(m, Wave) and f.src == child for f, m in said))
    mesh.set_link(parent, child, delivers=0)
    mesh.node(child).collection.check_parent(mesh.simulation.now_ms)
    mesh.run_to(550).set_link(parent, child, delivers=1)
    assert any(isinstance(m, Detour) and any(isinstance(fact, Packed) for fact in m.facts) for _, m in said)
    check_sums(mesh)


@pytest.mark.parametrize("hop", range(4))
def test_a_sum_is_not_dropped_when_its_link_fails_and_it_takes_a_detour(hop):
    mesh, path = summing()
    child, parent = list(pairwise(path))[hop]
    for link in ((child, parent), (parent, child)):
        mesh.set_link(*link, delivers=0)
    check_sums(mesh)


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize("moment", ["src", "dst"], ids=["as it sends", "as it hears"])
@pytest.mark.parametrize("hops_from_base", [1, 2])
def test_a_sum_is_neither_dropped_nor_counted_twice_when_its_relay_fails(hops_from_base, moment, kind):
    """A relay that was only paused wakes with the sum still in hand, after a copy has gone round it."""
    mesh, path = summing()
    victim, said = path[-1 - hops_from_base], mesh.transcript()
    mesh.run_until(lambda: any(isinstance(m, Wave) and getattr(f, moment) == victim for f, m in said))
    mesh.fault(kind, victim, for_s=4)
    check_sums(mesh)


@pytest.mark.parametrize("behind", [(7,), (5, 6), (7, 8), (5, 6, 7, 8), (3, 4, 5, 6, 7, 8)], ids=str)
@pytest.mark.parametrize("size_s", [30, 20], ids=["same round", "shorter round"])
def test_nor_when_partners_speak_under_different_query_plans(size_s, behind):
    """Some have their radios off while the new plan spreads, until just before the round ends."""
    mesh, _ = summing(ScheduledQuery("late", query("late", size_s=size_s), 575_000))
    old = mesh.run_to(574).base.controller.edition.plan.checksum
    mesh.fault("sleep", *behind, for_s=25.9)
    said = mesh.run_to(599.9).transcript()
    assert mesh.base.controller.edition.plan.checksum != old
    check_sums(mesh)
    words = (getattr(message, "facts", [getattr(message, "packed", None)]) for _, message in said)
    assert any(isinstance(fact, Packed) and fact.checksum == old for facts in words for fact in facts)


@pytest.mark.parametrize("hop", range(3))
def test_nor_when_a_node_is_given_a_new_parent_in_mid_round(hop):
    mesh, path = summing()
    child, parent = list(pairwise(path))[hop]
    said = mesh.transcript()
    mesh.run_until(lambda: any(isinstance(m, Wave) and f.src == child for f, m in said))
    collection = mesh.node(child).collection
    collection.parent = parent + 1 if parent % 2 else parent - 1
    collection.reschedule(mesh.simulation.now_ms)
    check_sums(mesh)
