"""Rounds go unacknowledged, and still nothing that is lost stays lost."""

import pytest

from meshjoin.deployment import Radio
from meshjoin.wire.messages import Detour, Dispatch, Enrol, Nack, Poll, Wave
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, complete

LINE = "base", "relay", "soil", "rain"
ROUND_END_S = 540


def settled(*columns, **options):
    """In a steady storm, just before a round ends. With a list of all that is said from then on."""
    mesh = columns_of(*columns, radio=Radio(loss=0), **options).running(FLASH_FLOOD, until_s=0)
    said = mesh.transcript()
    mesh.run_to(240).measure(**STORM)
    mesh.run_to(ROUND_END_S - 1)
    said.clear()
    return mesh, said


def is_round(message):
    return isinstance(message, Wave)


def test_a_round_without_a_fault_is_one_frame_a_hop_and_no_acknowledgement():
    (mesh, _), frames = settled(*LINE), []
    mesh.simulation.eavesdrop(frames.append)
    mesh.run_to(ROUND_END_S + 10)
    assert [(f.src, f.dst, f.wants_ack) for f in frames] == [(3, 2, False), (2, 1, False), (1, 0, False)]
    assert mesh.story_of(ROUND_END_S - 30) == [complete(rows=9)]


@pytest.mark.parametrize("child", [1, 2, 3])
def test_a_lost_frame_is_recovered_by_one_nack_and_without_a_request(child):
    mesh, said = settled(*LINE)
    mesh.set_link(child, child - 1, delivers=0)
    mesh.run_until(lambda: any(frame.src == child and is_round(message) for frame, message in said))
    mesh.set_link(child, child - 1, delivers=1)
    mesh.run_to(ROUND_END_S + 10)
    assert [(f.src, f.dst) for f, m in said if isinstance(m, Nack | Poll)] == [(child - 1, child)]
    assert not any(isinstance(message, Dispatch) for _, message in said)
    assert mesh.story_of(ROUND_END_S - 30) == [complete(rows=9)]


@pytest.mark.parametrize("dead", [1, 3])
def test_a_round_that_went_unacknowledged_to_a_dead_parent_costs_no_answer(dead):
    spared = {2: 3_000, 4: 3_000}  # so that the tree keeps to the other two
    mesh, said = settled("base", "relay relay", "relay relay", "rain soil", batteries_j=spared)
    mesh.fault("crash", dead)
    mesh.keeps_every_promise()
    assert not next(frame for frame, message in said if frame.dst == dead and is_round(message)).wants_ack
    assert [mesh.story_of(start_s) for start_s in range(480, 720, 30)] == [[complete(rows=9)]] * 8


def test_a_child_that_dies_after_its_promise_holds_up_nobody_else():
    mesh, said = settled("base", "relay", "soil", "rain", "soil")
    parent, dead = 3, 4
    mesh.fault("sleep", dead, for_s=100)
    mesh.run_to(ROUND_END_S + 5)
    *nacks, last = [type(m) for f, m in said if isinstance(m, Nack | Poll) and f[:2] == (parent, dead)]
    assert (set(nacks), last) == ({Nack}, Poll) and len(nacks) <= 3
    assert mesh.has_reached_base(2, ROUND_END_S - 30, ROUND_END_S)
    mesh.keeps_every_promise()
    assert mesh.story_of(ROUND_END_S - 30) == [(9, {dead: "unreachable"}), complete(rows=9)]


def test_a_child_whose_wave_went_by_a_detour_does_not_promise_it_again_at_every_poll():
    mesh, said = settled("base", "relay relay", "soil", "rain")
    mesh.node(3)._transport.neighbours.on_failure(mesh.simulation.now_ms, mesh.parent_of(3))
    mesh.run_to(ROUND_END_S + 29)
    assert any(frame.src == 3 and isinstance(message, Detour) for frame, message in said)
    assert [type(message) for _, message in said if isinstance(message, Poll | Enrol)] == [Enrol]
    assert mesh.story_of(ROUND_END_S - 30) == [complete(rows=9)]
