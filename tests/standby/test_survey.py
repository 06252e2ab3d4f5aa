"""`standby status`, where members of etcd run but cannot reach each other."""

from meshjoin.standby.survey import VOTES, survey
from tests.standby.members import founded
from tests.support.deployments import once


def test_a_member_votes_only_if_it_commits_and_reaches_both_others(tmp_path, monkeypatch):
    with founded(tmp_path) as members:
        members.start("abc")

        def standings():
            return [line.member for line in survey(members.rosters["a"])]

        once(lambda: standings() == [VOTES] * 3)
        members.kill("c")
        once(lambda: standings() == [VOTES, VOTES, "absent"])
        with monkeypatch.context() as patched:  # as if c still committed, through the leader
            patched.setattr("meshjoin.standby.survey.member_standing", lambda *_: VOTES)
            once(lambda: standings()[:2] == ["cut off from c"] * 2)
        members.kill("b")
        assert standings()[0] == "has no quorum"
