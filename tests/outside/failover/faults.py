"""Each fault strikes the active base's whole machine, and lasts until well after another has taken over."""

import shutil
import signal
import time

from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.log import EtcdLog
from tests.support.deployments import once

NO_QUORUM_S = 10


def killed(machines, name, clients):
    machines.kill(name)
    clients.wait_for_changes()
    machines.boot(name)


def frozen(machines, name, clients):
    machines.signal(name, signal.SIGSTOP)
    clients.wait_for_changes()
    machines.signal(name, signal.SIGCONT)


def cut_off(machines, name, clients):
    machines.cut_off = {name}
    clients.wait_for_changes()
    machines.cut_off = set()


def empty_disk(machines, name, clients):
    machines.kill(name)
    machines.empty_disk(name)
    clients.wait_for_changes()
    machines.boot(name)


def old_disk(machines, name, clients):
    """Its store and its member's data both go back, to before all that the log still holds."""
    folder, log = machines.folders[name], EtcdLog(Etcd(machines.roster))

    def answer(ask):
        try:
            return ask()
        except NoAnswer:
            return None

    machines.signal(name, signal.SIGSTOP)
    old = shutil.copytree(folder, folder.with_suffix(".old"))
    machines.signal(name, signal.SIGCONT)
    held = once(lambda: answer(log.look)).head.number
    clients.wait_for_changes()
    machines.kill(name)
    shutil.rmtree(folder)
    old.rename(folder)
    clients.wait_for_changes()
    once(lambda: answer(lambda: not list(log.read(held, held + 1))))
    machines.boot(name)


def no_quorum(machines, name, clients):
    """Here it is the other two that go."""
    for other in (others := sorted(machines.folders.keys() - {name})):
        machines.kill(other)
    from_s = time.time()
    time.sleep(NO_QUORUM_S)
    clients.note("no quorum", from_s=from_s)
    for other in others:
        machines.boot(other)
    clients.wait_for_changes()


FAULTS = {fault.__name__: fault for fault in (killed, frozen, cut_off, empty_disk, old_disk, no_quorum)}
