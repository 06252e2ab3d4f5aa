"""The ways down to a source, when the ones that the base knows have gone stale."""

import pytest

from meshjoin.deployment import Radio
from meshjoin.wire.messages import Beacon, Dispatch
from meshjoin.wire.slots import is_in
from tests.stories.mesh import FLASH_FLOOD, STORM, columns_of, complete, line_of

CLEAR_AIR = Radio(loss=0)


def test_a_rally_fetches_readings_over_a_link_that_the_base_has_never_heard_of():
    mesh = line_of("base", "relay", "relay", "relay", "soil", "rain", radio=CLEAR_AIR).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(410).fault("crash", 2)
    mesh.fault("crash", 0, for_s=15)  # it misses the round, and with it any news of the damage
    for link in ((1, 3), (3, 1)):
        mesh.set_link(*link, delivers=1)
    said = mesh.transcript()
    mesh.run_until(lambda: mesh.reports(390))
    calls = [message.call for frame, message in said if isinstance(message, Beacon) and frame.src == 0]
    slots = mesh.base.steering.rollout.slots
    assert any(call and is_in(slots[4], call.slots) and is_in(slots[5], call.slots) for call in calls)
    assert not any(isinstance(message, Dispatch) and frame.src == 3 for frame, message in said)
    assert mesh.story_of(390) == [complete(rows=9)]


def test_a_relay_that_has_rebooted_passes_nothing_on_by_a_short_address_and_is_then_given_ids():
    mesh = line_of("base", "relay", "relay", "soil", "rain", radio=CLEAR_AIR).running(FLASH_FLOOD)
    mesh.run_to(390).measure(**STORM)  # the probe is silent, so it will have to be asked
    said = mesh.transcript()
    mesh.fault("crash", 2, for_s=0.001, when=lambda: any(isinstance(m, Dispatch) for _, m in said))
    mesh.run_until(lambda: any(isinstance(m, Dispatch) and frame.src == 2 for frame, m in said))
    *misses, by_id = [[*m.branch.onward] for frame, m in said if isinstance(m, Dispatch) and frame.dst == 2]
    second_in_its_hello = ~1
    assert misses and all(onward == [second_in_its_hello] for onward in misses) and by_id == [3]
    mesh.keeps_every_promise()
    assert mesh.story_of(390) == [complete(rows=9)]


@pytest.mark.parametrize("kind", ["crash", "sleep"])
@pytest.mark.parametrize(
    ("hops", "first_s", "gap_s"), [(1, 3, 1), (6, 5, 2), (6, 8, 2), (12, 6, 1), (12, 8, 2)]
)
def test_two_relays_that_are_never_down_together_get_nobody_behind_them_named(kind, hops, first_s, gap_s):
    mesh = columns_of("base", "relay relay", *["relay"] * hops, "rain soil", radio=CLEAR_AIR)
    mesh.running(FLASH_FLOOD).run_to(330).measure(**STORM)
    first = mesh.run_to(359).parent_of(3)
    mesh.fault(kind, first, for_s=first_s)
    mesh.run_to(359 + first_s + gap_s).fault(kind, 3 - first, for_s=90)
    mesh.keeps_every_promise()
    assert not any(report.missing for report in mesh.reports())


def test_a_round_that_comes_back_from_the_parent_takes_a_detour_instead_of_going_round_and_round():
    mesh = columns_of("base", "relay", "relay relay", "rain soil", radio=CLEAR_AIR).running(FLASH_FLOOD)
    parent = mesh.run_to(355).parent_of(4)
    other = 5 - parent
    mesh.node(parent)._relay.parent, mesh.node(other)._relay.parent = other, parent
    said = mesh.transcript()
    mesh.run_until(lambda: mesh.reports(330))
    assert sum({frame.src, frame.dst} == {2, 3} for frame, _ in said) < 10
    assert not any(isinstance(m, Dispatch) and m.branch.wants_reply for _, m in said)
    mesh.keeps_every_promise()


def test_the_only_link_to_a_source_is_tried_again_in_the_round_in_which_it_failed():
    mesh = line_of("base", "relay", "relay", "soil", "rain", radio=CLEAR_AIR).running(FLASH_FLOOD)
    mesh.run_to(390).measure(**STORM)  # the probe is silent, so it will have to be asked
    said = mesh.transcript()
    mesh.run_until(lambda: any(isinstance(m, Dispatch) and m.branch.wants_reply for _, m in said))
    mesh.set_link(1, 2, delivers=0)
    mesh.run_until(lambda: mesh.base.steering.reach.doubted[2])
    mesh.set_link(1, 2, delivers=1)
    mesh.base.steering.reach.heard(mesh.simulation.now_ms, 2)
    mesh.run_until(lambda: mesh.reports(390))
    assert mesh.story_of(390) == [complete(rows=9)] and mesh.now_s < 430
