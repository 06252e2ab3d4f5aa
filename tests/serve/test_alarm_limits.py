"""What is still wrong with alarms."""

from contextlib import closing, suppress

import pytest

from meshjoin.serve.errors import Refused
from tests.support.floods import Floods
from tests.support.known_issues import known_issue, promised


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


@known_issue("unnamed-act-covers-the-unseen")
def test_a_first_act_that_names_no_event_does_not_cover_an_escalation_since_the_list_was_read(mesh):
    mesh.live("w")
    [seen] = mesh.api.alarms()
    mesh.live("x")
    mesh.client().acknowledge(seen.alarm, user="ada")
    promised(mesh.api.alarms()[0].state == "raised", mesh.story())


@known_issue("stale-removal-withdraws-unseen-flood")
def test_the_removal_of_a_rule_withdraws_no_alarm_that_was_raised_since_the_list_was_read(mesh):
    assert not mesh.api.alarms()
    mesh.live("x")
    with suppress(Refused):
        mesh.api.remove_alarm("wet")
    promised(mesh.api.alarms(), mesh.story())


@known_issue("second-flood-is-untold-if-it-clears-first")
def test_a_second_flood_is_told_though_its_alarm_clears_before_the_calm_is_proved(mesh):
    mesh.live("x")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    mesh.live("????xx..")
    for window in range(1, 5):
        mesh.report(window, ".")
    promised({"raised extreme", "escalated extreme"} & set(mesh.story()[1:]), mesh.story())


@known_issue("shower-after-a-late-calm-pages")
def test_too_few_matches_after_a_calm_that_is_proved_late_ask_nobody(mesh):
    mesh.rule(raise_after=3)
    mesh.live("xxx???x")
    for window in range(3, 6):
        mesh.report(window, ".")
    promised("escalated extreme" not in mesh.story(), mesh.story())
