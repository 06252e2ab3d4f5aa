"""An act covers no flood, and no worsening, that is learnt only afterwards."""

from contextlib import closing

import pytest

from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.model import Seen
from tests.support.floods import Floods


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


def acknowledge(mesh):
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")


@pytest.mark.parametrize("order", [(7, 6, 5, 4, 3, 2, 1), (1, 2, 3, 4, 5, 6, 7), (7, 1, 2, 4, 5, 6, 3)])
def test_a_second_flood_is_told_once_though_the_calm_before_it_is_proved_late(mesh, order):
    mesh.live("x")
    acknowledge(mesh)
    mesh.live("???????")
    for window in order:
        mesh.report(window, "x.....xx"[window])
    assert mesh.story() == ["raised extreme", "acknowledged extreme", "escalated extreme"]
    assert mesh.api.alarms()[0].state == "raised"


def test_a_lull_that_is_too_short_to_clear_it_makes_no_second_flood(mesh):
    mesh.live("x")
    acknowledge(mesh)
    mesh.live("?x.x")
    mesh.report(1, ".")
    assert mesh.story() == ["raised extreme", "acknowledged extreme"]


def test_a_worsening_that_is_learnt_late_asks_again_but_not_one_that_was_known(mesh):
    mesh.live("xw")
    acknowledge(mesh)
    mesh.live("?w")
    mesh.report(0, "x")
    assert mesh.api.alarms()[0].state == "acknowledged"
    mesh.report(2, "x")
    assert mesh.story()[-1] == "escalated extreme"


def test_an_act_that_names_only_an_event_answers_the_mildest_since_then(mesh):
    mesh.live("xw")
    [seen] = mesh.api.alarms()
    mesh.live("x")
    mesh.client().acknowledge(Seen(alarm=seen.alarm, event=seen.event), user="ada")
    mesh.live("x")
    assert mesh.api.alarms()[0].state == "raised"


def test_a_new_fallback_severity_lowers_no_window_that_named_its_own(mesh):
    mesh.rule(severity="extreme", raise_after=4)
    mesh.live("xxw")
    mesh.rule(severity="warning", raise_after=4)
    mesh.live("w")
    assert mesh.story() == ["raised extreme"]


def test_an_exercise_lasts_while_any_of_its_gateways_is_heard(mesh):
    exercises = mesh.call(lambda base, _: Exercises(base.store))
    exercises.is_all = False
    for heard_ms in 900_000, 300_000:
        exercises.note(1_000, heard_ms)
    assert exercises.touch(600_000, 660_000) and not exercises.touch(960_000, 990_000)
