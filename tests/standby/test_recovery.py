"""The rule by which members start, in every order, and what it reads from etcd's files."""

from itertools import combinations, permutations, product

from meshjoin.standby import wal
from meshjoin.standby.etcd import Etcd
from meshjoin.standby.recovery import Report, wait_for
from meshjoin.standby.wal import RaftPosition
from tests.standby.members import answer, founded
from tests.support.deployments import once

POSITIONS = RaftPosition(2, 5), RaftPosition(2, 9), RaftPosition(3, 7)


def test_whoever_starts_first_there_is_a_quorum_and_each_has_the_longest_log():
    for positions, order in product(product(POSITIONS, repeat=3), permutations("abc")):
        logs, voting = dict(zip("abc", positions, strict=True)), set()
        for name in order:
            others = {n: Report(name=n, position=logs[n], may_vote=n in voting) for n in logs if n != name}
            assert all(wait_for(logs[name], False, others | {silent: None}) for silent in others)
            if not wait_for(logs[name], False, others):
                voting.add(name)
        assert {max(logs[one], logs[other]) for one, other in combinations(voting, 2)} == {max(positions)}


def test_a_log_is_read_as_far_as_etcd_says_that_it_goes_but_for_a_torn_end(tmp_path):
    with founded(tmp_path) as members:
        data = members.data("a")
        assert wal.is_sole_voter(data)
        members.start("ab")
        members.write("ba", last := b"the last entry")
        etcd = Etcd(roster := members.rosters["a"], [roster.own])
        before = wal.last_position(data)
        members.write("a", last)
        status = once(lambda: answer(lambda: etcd.call("maintenance/status", {})))
        members.kill("ab")
    assert before < (int(status["raftTerm"]), int(status["raftIndex"])) <= (whole := wal.last_position(data))
    assert not wal.is_sole_voter(data) and not wal.is_sole_voter(members.data("b"))
    [segment] = wal.segments_of(data)
    entry = [record for record in wal._records(segment) if record.startswith(wal._ENTRY)][-1]
    segment.write_bytes(segment.read_bytes().replace(entry, entry[:-4] + bytes(4)))
    assert wal.last_position(data).last_index == whole.last_index - 1
