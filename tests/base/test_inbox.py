"""Arrivals are handed to a real base, in a dry spell between two rounds."""

import pytest

from meshjoin.base.health.detector import ALIVE, SUSPECT
from meshjoin.deployment import Radio
from meshjoin.gateway.interface import Arrival
from meshjoin.net.timing import usual_shape
from meshjoin.node.join import start_batch
from meshjoin.wire import messages as m
from meshjoin.wire import series
from meshjoin.wire.batch import write_batch
from meshjoin.wire.bits import BitWriter
from tests.support.mesh import FLASH_FLOOD, line_of

RELAY, GAUGE, PROBE = 1, 2, 3
END_MS = 300_000


@pytest.fixture
def mesh():
    mesh = line_of("base", "relay", "rain", "soil", radio=Radio(loss=0)).running(FLASH_FLOOD).run_to(299)
    mesh.fault("sleep", RELAY, GAUGE, PROBE)
    return mesh.run_to(300.1)


def take(mesh, *facts):
    mesh.base._inbox.take(mesh.simulation.now_ms, RELAY, Arrival(list(facts)))


def wet_batch(plan):
    batch = start_batch(plan, plan.number_of[GAUGE], END_MS, ((END_MS - 5_000, (90,)),), None)
    write_batch(out := BitWriter(), batch, plan)
    return m.Packed(GAUGE, END_MS, plan.checksum, out.to_bytes())


def logged(mesh):
    span, shape = (END_MS - 30_000, END_MS), usual_shape(mesh.deployment.settings)
    return m.Logged(PROBE, *span, series.encode([(END_MS - 5_000, (970,))], *span, shape))


def test_a_batch_is_read_only_in_a_plan_that_the_base_knows(mesh):
    packed = wet_batch(mesh.base.controller.edition.plan)
    take(mesh, packed._replace(checksum=packed.checksum ^ 1))
    assert not mesh.has_reached_base(GAUGE, 270, 300)
    take(mesh, packed)
    assert mesh.has_reached_base(GAUGE, 270, 300)


def test_one_that_comes_before_a_restarted_base_has_any_plan_is_kept_until_it_has(mesh):
    packed = wet_batch(mesh.base.controller.edition.plan)
    mesh.fault("crash", 0, for_s=0.1)
    take(mesh.run_to(300.3), packed)
    assert not mesh.has_reached_base(GAUGE, 270, 300)
    assert mesh.run_to(310).has_reached_base(GAUGE, 270, 300)


def test_a_broken_batch_is_counted_and_a_strangers_fact_ignored_and_neither_spoils_the_others(mesh):
    broken = wet_batch(mesh.base.controller.edition.plan)._replace(data=b"")
    take(mesh, broken, m.Unplaced(999), m.Broken(RELAY, 999), logged(mesh))
    assert mesh.base.rejected_frames == 1 and mesh.has_reached_base(PROBE, 270, 300)


def test_a_batch_does_not_clear_a_source_that_has_failed_since_its_round_ended_but_an_answer_does(mesh):
    state = mesh.base.monitor.detector.state
    take(mesh, m.Broken(RELAY, GAUGE))
    take(mesh, wet_batch(mesh.base.controller.edition.plan)._replace(node=RELAY))
    assert state[GAUGE] == SUSPECT
    take(mesh, m.Alive(GAUGE))
    assert state[GAUGE] == ALIVE


def test_a_node_that_has_lost_its_place_is_owed_its_parent(mesh):
    take(mesh, m.Unplaced(PROBE))
    assert mesh.base.controller.reconciler.repairs == {PROBE: m.Order(parent=GAUGE)}
