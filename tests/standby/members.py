"""Three real members of etcd, each run by `meshjoin standby etcd`."""

import os
import signal
import socket
from contextlib import contextmanager, suppress

from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.standby.etcd import Etcd, NoAnswer, get, put
from meshjoin.standby.roster import Roster
from tests.support.deployments import commands, free_ports, once, showers
from tests.support.installed import program

DAY = "2025-01-01T00:00:00Z"


class Members:
    def __init__(self, tmp_path, start, change):
        program("etcd")
        api, gateways, *ports = free_ports(15)
        config = Config(start=DAY, commissioned=DAY, api=Api(port=api), gateways=Gateways(port=gateways))
        first = Folder.create(tmp_path / "a", showers(tmp_path / "scenario", 1), config)
        found(first, [change(each) for each in on_one_machine(config, 3, ports)])
        self.folders = {"a": first.path} | {n: (first.path / "bases" / n).rename(tmp_path / n) for n in "bc"}
        self.rosters = {name: Roster.of(folder) for name, folder in self.folders.items()}
        self.log, self.command, self._running = tmp_path / "log", start, {}
        self._clients = {name: Etcd(each, [each.own]) for name, each in self.rosters.items()}
        self.log.touch()

    def data(self, name):
        return self.rosters[name].home / "etcd"

    def start(self, names):
        for name in names:
            self._running[name] = self.command("standby", "etcd", self.folders[name])

    def pid(self, name):
        return self._running[name].pid

    def signal(self, name, number):
        os.killpg(self.pid(name), number)

    def kill(self, names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self._running.pop(name).wait()
            once(lambda own=self.rosters[name].own: _are_free(own))

    def ask(self, name, *steps):
        with suppress(NoAnswer):
            return self._clients[name].transact([], steps)

    def write(self, names, value=b""):
        """Only a member with a vote passes that on."""
        for name in names:
            once(lambda name=name: self.ask(name, put("written" if value else "voted", value)))

    def read(self, name):
        return once(lambda: self.ask(name, get("written"), put("voted", b""))).values["written"].data


def _are_free(machine):
    with suppress(OSError):
        for port in machine.etcd_port, machine.peer_port:
            socket.create_server((machine.listen, port)).close()
        return True


@contextmanager
def founded(tmp_path, change=lambda machine: machine):
    with commands(tmp_path / "log") as start:
        yield Members(tmp_path, start, change)


def answer(ask):
    try:
        return ask()
    except NoAnswer:
        return None
