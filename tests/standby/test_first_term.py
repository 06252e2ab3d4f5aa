"""At the founding, both the log and the store are on the first machine alone."""

from contextlib import closing

import pytest

from meshjoin.service.folder import Folder
from meshjoin.standby import process
from meshjoin.standby.confirmed import Confirmed
from meshjoin.standby.follower import Follower
from tests.standby.members import founded
from tests.support.deployments import once


def follower_in(path):
    folder = Folder.open(path)
    return closing(Follower(folder.roster, folder.store_path, folder.key))


def test_no_base_takes_over_while_only_one_member_votes(tmp_path):
    with founded(tmp_path) as members, follower_in(members.folders["a"]) as a:
        alone = process.start(members.rosters["a"], members.data("a"))
        try:
            with follower_in(members.folders["b"]) as b:
                once(lambda: a.catch_up() and b.catch_up() and len(a.log.holdings()[0]) == 2)
                assert not b.take_over(once(b.catch_up))
        finally:
            process.end(alone)


def test_nor_until_a_second_base_has_the_store(tmp_path):
    with founded(tmp_path) as members, follower_in(members.folders["a"]) as a:
        members.start("ac")
        members.write("ac")
        assert not a.take_over(once(a.catch_up))
        with follower_in(members.folders["b"]) as b:
            once(b.catch_up)
            once(lambda: a.take_over(once(a.catch_up)))


def test_without_a_quorum_no_store_is_known_to_be_fit_for_a_backup(tmp_path, monkeypatch):
    monkeypatch.setattr("meshjoin.standby.confirmed.PATIENCE_S", 0)
    with founded(tmp_path) as members, pytest.raises(OSError, match="without a quorum"):
        Confirmed(members.rosters["a"], members.folders["a"] / "base.sqlite")
