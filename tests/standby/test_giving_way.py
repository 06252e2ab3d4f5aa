"""Two members that restart together, beside one with a longer log, must not both give way."""

from itertools import chain, repeat
from unittest.mock import Mock

import pytest

from meshjoin.standby import member
from meshjoin.standby.etcd import NoAnswer
from meshjoin.standby.recovery import Report
from meshjoin.standby.wal import RaftPosition

SHORT, LONG = RaftPosition(1, 5), RaftPosition(1, 9)


@pytest.mark.parametrize("name, rival, holds_on", [("a", "b", True), ("b", "a", False)])
def test_neither_starts_and_only_the_later_name_takes_its_word_back(monkeypatch, name, rival, holds_on):
    reports = {
        rival: Report(name=rival, position=SHORT, may_vote=True),
        "c": Report(name="c", position=LONG, may_vote=True),
    }
    monkeypatch.setattr(member, "Listener", lambda _: Mock(reports=reports))
    monkeypatch.setattr(member, "wal", Mock(last_position=lambda _: SHORT, is_sole_voter=lambda _: False))
    one = object.__new__(member.Member)
    one._roster, one._data, one._say = Mock(), None, Mock()
    one._roster.name, one._may_vote, one._has_paused = name, True, False
    one._others = Mock(prove_quorum=Mock(side_effect=NoAnswer("no quorum")))
    one._stopping = Mock(wait=Mock(side_effect=chain([False] * 3, repeat(True))))
    assert not one._recover()
    assert one._may_vote == holds_on
