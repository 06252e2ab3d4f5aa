"""Silence may be only a queue. A source is blamed for it only on evidence that a queue cannot produce."""

import pytest

from meshjoin.deployment import Radio
from tests.support.mesh import FLASH_FLOOD, columns_of, summary

WET = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8")


def named_as(mesh, cause):
    named = (each for report in mesh.reports() for each in zip(report.missing, report.causes, strict=True))
    return {node for node, why in named if why == cause}


@pytest.mark.parametrize("bitrate", [8_000, 20_000])
def test_only_the_dead_are_called_unreachable_when_a_cloudburst_fills_every_queue(bitrate):
    dead, radio = {2, 15, 28, 41, 42}, Radio(bitrate=bitrate)
    mesh = columns_of("base", "relay", *["rain " * 12] * 4, seconds=300, burst=20, radio=radio)
    mesh.bursting(300, 420).running(WET).noisy(5_000).run_to(300).measure(rain=9.0)
    mesh.run_to(335).fault("crash", *dead)
    assert named_as(mesh.run_to(520), "late") - dead
    assert named_as(mesh, "unreachable") and named_as(mesh, "unreachable") <= dead


def test_a_district_that_is_really_cut_off_is_soon_called_unreachable_though_it_has_many_ways_in():
    mesh = columns_of("base", "relay " * 3, *["rain " * 16] * 3).running(WET)
    mesh.measure(rain=9.0)
    mesh.run_to(335).fault("partition", *range(4, 52))
    assert mesh.run_to(520).story_of(420)[0][1] == dict.fromkeys(range(4, 52), "unreachable")


@pytest.mark.parametrize("seed", [1, 2, 5])
def test_a_roll_call_through_one_poor_link_makes_no_window_late(seed):
    mesh = columns_of("base", "relay", *["rain " * 2 + "soil " * 14] * 9, seconds=240).noisy(30)
    mesh.running(FLASH_FLOOD, seed=seed).measure(rain=9.0, soil=93.0)
    mesh.run_to(300).set_link(0, 1, 0.5)
    mesh.set_link(1, 0, 0.5)
    dead = [node for node in range(18, 140) if node in mesh.base.controller.parent][::3][:6]
    mesh.run_to(325).fault("crash", *dead)
    mesh.run_to(480)
    assert named_as(mesh, "late") | named_as(mesh, "unreachable") <= set(dead)
