"""Stands in for Ray, so that a test can choose the very call at which a machine fails.

The actors, their node processes and their folders are the real ones. Only the calls are made in this process.
"""

from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from ray.exceptions import GetTimeoutError, RayError, RayTaskError

from meshjoin.emulator.cluster import fleet, host
from meshjoin.emulator.cluster.actor import STATE_VARIABLE, HostActor


class Handle:
    def __init__(self, cluster, machine):
        self.cluster, self.machine, self.actor, self.is_dead = cluster, machine, HostActor(), False

    def __getattr__(self, method):
        return SimpleNamespace(remote=partial(self.cluster.call, self, method))


class StandIn:
    def __init__(self, folder, monkeypatch, *machines):
        self.up, self.frozen = set(machines), set()
        self._replaced = {}
        self._folder, self._monkeypatch, self._handles, self._waiting = folder, monkeypatch, [], []
        self.util = SimpleNamespace(get_node_ip_address=lambda: "127.0.0.1")
        for module in (fleet, host):
            monkeypatch.setattr(module, "ray", self)
            monkeypatch.setattr(module, "LOOK_FOR_A_MACHINE_EVERY_S", 0, raising=False)
        monkeypatch.setattr(host, "HEARTBEAT_S", 0)
        monkeypatch.setattr(host, "NodeAffinitySchedulingStrategy", lambda machine, soft: machine)
        monkeypatch.setattr(host, "_RemoteActor", self)

    def disk(self, machine):
        return self._folder / machine

    def replace(self, lost, by):
        self._replaced[by] = {f"replaces:{lost}": 1}
        self.up.add(by)

    def cut_power(self, machine):
        self.up.discard(machine)
        self.frozen.discard(machine)
        for handle in self._handles:
            if handle.machine == machine:
                self.kill(handle)

    def wake(self, machine):
        """It obeys the calls that have waited for it, even those that nobody waits for any more."""
        self.frozen.remove(machine)
        while self._waiting:
            self._waiting.pop(0)()

    def nodes(self):
        return [
            {
                "NodeManagerAddress": machine,
                "NodeID": machine,
                "Alive": True,
                "Resources": {"CPU": 1, **self._replaced.get(machine, {})},
            }
            for machine in self.up
        ]

    def options(self, scheduling_strategy):
        self._handles.append(handle := Handle(self, scheduling_strategy))
        return SimpleNamespace(remote=lambda: handle)

    def call(self, handle, method, *args):
        outcome = [GetTimeoutError()]

        def obey():
            self._monkeypatch.setenv(STATE_VARIABLE, str(self.disk(handle.machine)))
            try:
                reply = getattr(handle.actor, method)(*args)
                outcome[0] = list(reply) if isinstance(reply, list) else reply
            except OSError as error:
                outcome[0] = RayTaskError(method, str(error), error)

        if handle.is_dead:
            outcome[0] = RayError()
        elif handle.machine in self.frozen:
            self._waiting.append(obey)
        else:
            obey()
        return outcome

    def get(self, call, timeout):
        if isinstance(call[0], Exception):
            raise call[0]
        return call[0]

    def kill(self, handle):
        if handle.machine not in self.frozen:
            handle.is_dead = True
            with suppress(AttributeError):  # it may never have opened
                handle.actor._host.close()
