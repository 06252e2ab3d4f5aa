"""What is still wrong with alarms."""

from contextlib import closing

import pytest

from tests.support.floods import Floods
from tests.support.known_issues import known_issue, promised
from tests.support.receivers import Webhook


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


@known_issue("widened-receiver-is-not-greeted")
def test_a_receiver_that_is_widened_is_told_of_the_open_alarms_that_it_now_wants(mesh):
    with closing(Webhook()) as hook:
        mesh.live("w")
        for least in "severe", "advisory":
            mesh.api.set_receiver("duty", "webhook", hook.url, least_severity=least, digest_s=0)
            mesh.deliver()
        promised(hook.events, "it was told nothing")
