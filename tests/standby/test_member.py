"""Three real members of etcd, whose disks go back, fail or are lost."""

import os
import shutil
import signal
import socket
from contextlib import ExitStack
from functools import partial

import pytest

from meshjoin.service.folder import Folder
from meshjoin.service.founding import found
from meshjoin.standby import lost, process
from meshjoin.standby.etcd import Etcd, delete, get, put
from meshjoin.standby.member import Member
from meshjoin.standby.roster import Roster
from tests.standby.members import answer, founded
from tests.support.commands import meshjoin
from tests.support.deployments import once
from tests.support.known_issues import limit, promised


@pytest.fixture
def new(tmp_path):
    with founded(tmp_path) as members:
        yield members


@pytest.fixture
def three(new):
    new.start("abc")
    new.write("abc", b"by all")
    return new


def waits(members, name):
    """Starts it, and returns whether it says that it waits before it has voted."""
    said = members.log.stat().st_size
    members.start(name)

    def has_said_so():
        lines = members.log.read_bytes()[said:].decode().splitlines()
        return any(f"{name}: This member of etcd waits" in line for line in lines)

    once(lambda: has_said_so() or members.ask(name, put("voted", b"")))
    return not members.ask(name, put("voted", b""))


def snapshot(folder):
    """Gives what takes it back."""
    old = shutil.copytree(folder, folder.with_suffix(".old"))
    return lambda: shutil.rmtree(folder) or old.rename(folder)


def test_a_member_that_cannot_run_on_its_data_sets_it_aside_and_catches_up(three):
    three.kill("c")
    [wal] = three.data("c").glob("member/wal/*.wal")
    wal.write_bytes(damaged := b"\xff" * 4_096)
    three.start("c")
    assert three.read("c") == b"by all"
    assert (three.data("c").with_suffix(".replaced") / "member/wal" / wal.name).read_bytes() == damaged


@pytest.mark.parametrize("the_other", ["was frozen", "has restarted"])
def test_a_member_with_old_data_makes_no_quorum_that_lacks_a_commit(three, the_other):
    """Its disk goes back to no earlier than b last knew it, so only a can tell."""
    three.signal("b", signal.SIGSTOP) if the_other == "was frozen" else three.kill("b")
    three.signal("c", signal.SIGSTOP)
    go_back = snapshot(three.data("c") / "member")
    three.signal("c", signal.SIGCONT)
    three.write("a", b"by a and c")
    three.kill("ac")
    go_back()
    three.signal("b", signal.SIGCONT) if the_other == "was frozen" else three.start("b")
    assert waits(three, "c")
    three.start("a")
    assert [three.read(name) for name in "bca"] == [b"by a and c"] * 3


@limit("memory-snapshot-keeps-its-vote")
def test_a_machine_that_is_taken_back_with_its_memory_makes_no_quorum_that_lacks_a_commit(three):
    """A resumed machine does not start. So etcd alone stands in for c, and for b, which was paused."""
    three.kill("b")
    three.signal("c", signal.SIGSTOP)
    go_back = snapshot(three.data("c") / "member")
    three.signal("c", signal.SIGCONT)
    three.write("a", b"by a and c")
    three.kill("ac")
    go_back()
    with ExitStack() as resumed:
        for name in "bc":
            resumed.callback(process.end, process.start(three.rosters[name], three.data(name)), 0)
        promised((value := three.read("b")) == b"by a and c", value)


def test_a_first_member_whose_disk_goes_back_to_the_founding_is_no_quorum_by_itself(new):
    go_back = snapshot(new.data("a") / "member")
    new.start("abc")
    new.write("abc", b"by all")
    new.kill("abc")
    go_back()
    assert waits(new, "a")
    new.start("bc")
    assert new.read("a") == b"by all"


@pytest.mark.parametrize("harm", ["emptied", "damaged"])
def test_three_that_restart_go_on_though_the_longest_log_is_lost(three, harm):
    three.kill("b")
    three.write("a", b"by a and c")
    three.kill("ac")
    if harm == "emptied":
        shutil.rmtree(three.data("a"))
    else:
        (three.data("a") / "member/snap/db").write_bytes(b"\xff" * 32_768)
    three.start("abc")
    assert [three.read(name) for name in "bca"] == [b"by a and c"] * 3


def test_two_that_restart_go_on_once_the_third_is_declared_lost(three):
    assert "is not lost" in meshjoin("standby", "lost", three.folders["b"], "a").stderr
    three.kill("abc")
    three.start("b")
    assert waits(three, "c")
    once(lambda: "it has not heard from a," in meshjoin("standby", "status", three.folders["b"]).stdout)
    assert meshjoin("standby", "lost", three.folders["b"], "a").returncode == 0
    assert three.read("b") == b"by all"
    three.write("c", b"without a")
    three.start("a")
    assert three.read("a") == b"without a" and three.data("a").with_suffix(".replaced").exists()


def test_a_machine_is_not_given_up_if_that_would_leave_one_voter(new, monkeypatch):
    """c was down when the command began, and has come back for a moment."""
    new.start("ac")
    new.write("ca", b"by a and c")
    monkeypatch.setattr(lost, "member_standing", lambda *_: lost.ABSENT)
    monkeypatch.setattr(lost, "PATIENCE_S", 8)  # etcd removes nobody in its first 5 s
    with pytest.raises(OSError, match="a and b have formed no quorum"):
        lost.go_on_without(new.rosters["a"], "c")
    assert len(once(lambda: answer(Etcd(new.rosters["a"]).members))) == 2


def test_members_of_an_earlier_founding_do_not_outvote_a_new_one(three):
    three.kill("abc")
    first, machines = three.folders["a"], three.rosters["a"].machines
    shutil.rmtree(first / "bases")
    found(Folder.open(first), machines)
    for name in "bc":
        shutil.copytree(first / "bases" / name, three.folders[name], dirs_exist_ok=True)
    three.start("bca")
    for name in "bca":
        etcd = Etcd(roster := Roster.of(three.folders[name]), [roster.own])
        once(etcd.has_quorum)
        assert not once(partial(answer, partial(etcd.transact, [], [get("written")]))).values
    assert three.data("b").with_suffix(".replaced").exists()


def test_a_learner_that_never_catches_up_does_not_keep_the_third_machine_out(new):
    new.start("ab")
    new.write("b", b"by a and b")
    etcd, b = Etcd(new.rosters["a"], [new.rosters["a"].own]), new.rosters["b"].own

    def b_is_a_learner():
        members = etcd.call("cluster/member/list", {})["members"]
        if not (found := [each for each in members if each["peerURLs"] == [b.url(b.peer_port)]]):
            new.signal("b", signal.SIGSTOP)
            etcd.call("cluster/member/add", {"peerURLs": [b.url(b.peer_port)], "isLearner": True})
        elif not found[0].get("isLearner"):
            etcd.call("cluster/member/remove", {"ID": found[0]["ID"]})
        return found and found[0].get("isLearner")

    os.kill(new.pid("b"), signal.SIGSTOP)  # its etcd goes on, but will not be started again
    once(lambda: answer(b_is_a_learner))
    new.start("c")
    assert new.read("c") == b"by a and b"


def test_a_member_whose_port_is_taken_ends_before_it_enrols(new):
    with socket.create_server(("127.0.0.1", new.rosters["b"].own.peer_port)):
        assert new.command("standby", "etcd", new.folders["b"]).wait(240)
    assert "in use" in new.log.read_text()


def test_settings_of_etcd_in_the_environment_are_ignored(new, monkeypatch, tmp_path):
    monkeypatch.setenv("ETCD_DATA_DIR", str(tmp_path / "another"))
    monkeypatch.setenv("ETCD_FORCE_NEW_CLUSTER", "true")
    new.start("ab")
    new.write("ab")


def test_an_etcd_that_cannot_run_at_all_costs_no_data(three, monkeypatch, tmp_path):
    three.kill("c")
    (broken := tmp_path / "etcd").write_text("#!/bin/sh\nexit 1\n")
    broken.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    three.start("c")
    once(lambda: "etcd cannot run" in three.log.read_text())
    assert "even on new data" in three.log.read_text()
    assert not three.data("c").with_suffix(".replaced").exists()


def test_a_member_lifts_an_alarm_of_an_earlier_quota_and_gives_back_unused_room(new, monkeypatch):
    new.start("ab")
    new.write("ab")
    once(lambda: new.log.read_text().count("has a vote") == 2)
    etcd = Etcd(roster := new.rosters["a"], [roster.own])

    def call(method, **request):
        return once(lambda: answer(lambda: etcd.call(method, request)))

    for number in range(10):
        once(lambda number=number: new.ask("a", put(f"large/{number}", bytes(500_000))))
    once(lambda: int(call("maintenance/status")["dbSize"]) > 4_000_000)
    once(lambda: new.ask("a", delete("large/", "large0")))
    own = call("maintenance/status")["header"]["member_id"]
    call("maintenance/alarm", action="ACTIVATE", memberID=own, alarm="NOSPACE")
    monkeypatch.setattr("meshjoin.standby.member.MOST_UNUSED_BYTES", 1_000_000)
    member = Member(roster)

    def has_shrunk():
        member._tidy()
        etcd.call("kv/compaction", {"revision": etcd.transact([], [put("voted", b"")]).revision})
        return int(call("maintenance/status")["dbSize"]) < 1_000_000

    once(lambda: answer(has_shrunk))
