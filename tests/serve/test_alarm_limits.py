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
