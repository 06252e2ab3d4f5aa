"""Three real members of etcd. The drill meets one that cannot run on its data only by chance."""

import threading
from contextlib import contextmanager, suppress

from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.log import EtcdLog
from meshjoin.standby.member import Member
from tests.support.deployments import free_ports, once, showers
from tests.support.installed import program

DAY = "2025-01-01T00:00:00Z"


@contextmanager
def running(roster):
    (thread := threading.Thread(target=(member := Member(roster)).run)).start()
    try:
        yield
    finally:
        member.stop()
        thread.join()


def head_by(roster):
    """That takes a write, which only a member with a vote passes on."""

    def look():
        with suppress(NoAnswer):
            return log.look(is_sure=True)

    log = EtcdLog(Etcd(roster, [roster.own]))
    return once(look).head


def test_a_member_that_cannot_run_on_its_data_sets_it_aside_and_catches_up(tmp_path):
    program("etcd")
    api, gateways, *ports = free_ports(15)
    config = Config(start=DAY, commissioned=DAY, api=Api(port=api), gateways=Gateways(port=gateways))
    folder = Folder.create(tmp_path / "a", showers(tmp_path / "scenario", 1), config)
    folder.open_store().close()
    found(folder, on_one_machine(config, 3, ports))
    a = Folder.open(folder.path).roster
    b, c = (Folder.open(a.home / name).roster for name in "bc")
    with running(a), running(b):
        head = head_by(b)
        with running(c):
            assert head_by(c) == head
        [wal] = c.home.glob("etcd/member/wal/*.wal")
        wal.write_bytes(damaged := b"\xff" * 4_096)
        with running(c):
            assert head_by(c) == head
    assert (c.home / "etcd.replaced/member/wal" / wal.name).read_bytes() == damaged
