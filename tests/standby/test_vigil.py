"""Real members of etcd that lose their quorum while a machine is out of reach."""

import os
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from meshjoin.standby import process, wal
from meshjoin.standby.etcd import Etcd, get, put
from meshjoin.standby.log import UPTIMES, EtcdLog
from meshjoin.standby.recovery import Report, send_report
from meshjoin.standby.survey import member_standing
from tests.standby.members import answer, founded
from tests.support.deployments import once

pytestmark = pytest.mark.slow


@pytest.fixture
def three(tmp_path):
    with founded(tmp_path) as members:
        members.start("abc")
        members.write("abc", b"by all")
        once(lambda: members.log.read_text().count("has a vote") == 3)
        once(lambda: members.log.read_text().count("is in touch with") == 6)
        yield members


def waits(members, name):
    return member_standing(roster := members.rosters[name], roster.own).startswith("waits")


def test_a_member_that_was_left_behind_makes_no_quorum_with_one_that_is_taken_back_with_its_memory(three):
    """Only b's etcd is frozen, as if cut off. Then etcd alone stands in for c, with made-up reports."""
    roster, key = three.rosters["c"], f"{UPTIMES}c"
    told = once(lambda: (found := three.ask("a", get(key))) and found.values.get(key))
    etcd_of_b = int(Path(f"/proc/{three.pid('b')}/task/{three.pid('b')}/children").read_text())
    os.kill(etcd_of_b, signal.SIGSTOP)
    three.signal("c", signal.SIGSTOP)
    old = shutil.copytree(three.data("c"), three.data("c").with_suffix(".old"))
    three.signal("c", signal.SIGCONT)
    three.write("a", b"by a and c")
    three.kill("ac")
    to_b = Etcd(roster, [roster.machine("b")])
    uptime = EtcdLog(to_b).unpacked(told.data)
    report = Report(name="c", position=wal.last_position(old), may_vote=True, uptime=uptime)
    once(lambda: waits(three, "b"))
    with ExitStack() as resumed:
        resumed.callback(process.end, process.start(roster, old), 0)
        once(lambda: "c may have gone back" in str(answer(lambda: send_report(to_b, lambda: report))))
        assert not three.ask("c", put("voted", b""))
    shutil.rmtree(three.data("c"))
    old.rename(three.data("c"))
    three.start("ac")
    assert three.read("b") == b"by a and c"


def test_two_that_lose_touch_while_the_third_is_down_go_on_by_themselves(three):
    three.kill("a")
    three.write("bc", b"by b and c")
    three.signal("c", signal.SIGSTOP)
    once(lambda: waits(three, "b"))
    three.signal("c", signal.SIGCONT)
    assert [three.read(name) for name in "bc"] == [b"by b and c"] * 2
