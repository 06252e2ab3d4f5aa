"""What is still wrong with alarms."""

from contextlib import closing

import pytest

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
