"""Runs a scenario with one process for each node, paced against the real clock.

The medium is the only keeper of mesh time. It advances at `speed` times real time, but never past
the switchboard's horizon, and afterwards catches up as `pace` allows. So a machine that is too slow takes
longer, and says so, but inside the run no event is handled later than that horizon allows.

At a speed of 1 there is no horizon: mesh time is the real time, and whoever is slow is late.
"""

import logging
import math
import os
import secrets
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.emulator.board import MESHJOIN, Firmware, Software, Usage
from meshjoin.emulator.gateway.port import Port
from meshjoin.emulator.gateway.visiting_base import VisitingBase
from meshjoin.emulator.processes.host import (
    LOOPBACK,
    Died,
    Health,
    Host,
    Machines,
    Notice,
    Saved,
    Share,
    ThisMachine,
    Weigh,
    Weight,
)
from meshjoin.emulator.processes.machine import Machine
from meshjoin.emulator.processes.memory import proportional_bytes
from meshjoin.emulator.processes.own_base import OwnBase
from meshjoin.emulator.processes.pace import Account, Pace
from meshjoin.emulator.processes.remote import Context, RemoteDevice
from meshjoin.emulator.processes.run_log import Past, RunLog
from meshjoin.emulator.processes.switchboard import Switchboard
from meshjoin.emulator.run_folder import RunFolder, Summary, stopped_run
from meshjoin.emulator.world import RESUME_AFTER_MS, World
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.station.gateway.address import Address, TcpAddress
from meshjoin.station.gateway.session import KEY_BYTES
from meshjoin.station.loop import Service, Setup

WATCH_HOSTS_EVERY_S = 0.02
PROGRESS_EVERY_S = 0.25
SHORTEST_SLEEP_S = 0.001  # events that fall due within it are sent together
LAST_ANSWERS_S = 3.0  # how long a run that is told to stop still waits for its processes
NODES_PER_CORE_IN_REAL_TIME = 4_500
FASTEST_DEFAULT_SPEED = 20
BASE_PATIENCE_FACTOR = 6  # the base may plan for many seconds on a loaded machine
# In real time, the silence after which a node is recorded as paused, and a base as gone.
NODE_PATIENCE_IN_REAL_TIME_S, BASE_PATIENCE_IN_REAL_TIME_S = 2, 5
FENCE_NAME = "gateway.fence"

log = logging.getLogger(__name__)


def default_speed(nodes: int) -> float:
    cores = len(os.sched_getaffinity(0))
    return max(1, min(FASTEST_DEFAULT_SPEED, cores * NODES_PER_CORE_IN_REAL_TIME // nodes))


@dataclass(frozen=True)
class Gateway:
    """Where the emulator waits for a base that runs by itself, and the keys of that base's deployment."""

    address: Address
    key: bytes
    mesh_key: bytes
    store: Path | str | None = None
    """The base's, if its reports are to be copied into the run folder at the end."""


@dataclass(frozen=True)
class Options:
    """`patience_s` is the real silence after which a node's process counts as paused.

    Without a `gateway`, the emulator starts a base of its own, with the `service` beside it, and submits the
    scenario's queries.
    """

    speed: float
    strategy: str = "auto"
    seed: int = 1
    service: Service | None = None
    patience_s: float = 20
    software: Software = MESHJOIN
    machines: Machines = field(default_factory=ThisMachine)
    resume: bool = False
    gateway: Gateway | None = None


class LiveRun:
    def __init__(self, scenario: Scenario, out: Path, options: Options) -> None:
        self._options = options
        # The checks allow more around a fault's edges in a faster run, so the fastest part is what counts.
        before = stopped_run(out) if options.resume else {}
        speed = max(options.speed, before.get("speed", 0))
        earlier_log = RunLog(out, scenario) if options.resume else None  # its lock comes before any change
        facts = {"strategy": str(options.strategy), "seed": options.seed, "speed": speed}
        folder = RunFolder(out, scenario.deployment, options.software, options.resume, **facts)
        self._log = earlier_log or RunLog(out, scenario)
        self.world = World(
            replace(scenario, queries=()) if options.gateway else scenario, folder, options.seed
        )
        # A base that runs by itself in real time has gone on, and so mesh time has too.
        self._zero_s: float | None = (
            before.get("zero_unix_s") if options.gateway and options.speed == 1 else None
        )
        now_ms = round((time.time() - self._zero_s) * 1000) if self._zero_s else 0
        self._past = self._log.restore(self.world, now_ms) if options.resume else Past()
        self._switchboard = Switchboard(options.machines.medium_address, secrets.token_bytes(32))
        self.pace = Pace(options.speed)
        self._context = Context(self.world, self._switchboard, self._wait_until, options.speed)
        self._base = self._make_base()
        self._hosts: dict[Host, Machine] = {}
        self._devices: dict[int, RemoteDevice] = {}
        self._start_up_s = self._watch_at_s = 0.0
        self._memory_bytes = self._machines = 0
        self._give_up_at_s: float | None = None

    @property
    def failures(self) -> int:
        """How often a program has raised an exception."""
        return self._past.failures + sum(device.failures for device in (self._base, *self._devices.values()))

    def stop(self) -> None:
        """End the run early and in good order. Safe to call from a signal handler or another thread."""
        self._give_up_at_s = self._give_up_at_s or time.monotonic() + LAST_ANSWERS_S

    def run(
        self, progress: Callable[[int], None] | None = None, linger: Callable[[Summary], None] | None = None
    ) -> Summary:
        """To the scenario's end. However that goes, no process is left and the folder is written.

        With `linger`, a run that has reached its end calls that, and keeps its base's service until `stop`.
        """
        began_s, lingers = time.monotonic(), False
        self._start_hosts()
        try:
            try:
                self._boot()
                self._start_up_s = time.monotonic() - began_s
                self._keep_pace(progress)
                lingers = bool(linger and self._give_up_at_s is None and self.world.motes[BASE].running)
                self._settle(closing=not lingers)
            finally:
                self._weigh()
                self._shut_down(with_base=not lingers)
                self._log.write(with_accounts=True)
                summary = self.world.finish(**self._facts())
                self._log.close(is_finished=summary.ended_ms >= self.world.settings.finish_ms)
            if linger and lingers:
                self.world.folder.write_ahead = lambda: None
                linger(summary)
                self._serve_until_stopped()
        finally:
            self._shut_down(with_base=True)
            self.port.close()
            self._switchboard.close()
        return summary

    def _serve_until_stopped(self) -> None:
        """Mesh time stands still, so the base only answers its service."""
        while self._give_up_at_s is None and self._base.is_on:
            self._attend(WATCH_HOSTS_EVERY_S)
        self._settle(closing=True)

    def _settle(self, closing: bool) -> None:
        """A base that runs by itself is only left."""
        if closing and self.world.motes[BASE].running and not self._options.gateway:
            self._base.call("close", self.world.agenda.now_ms)
        self._wait_until(self._all_settled)

    def _make_base(self) -> OwnBase | VisitingBase:
        options, folder = self._options, self.world.folder
        own = Gateway(TcpAddress(LOOPBACK, 0), secrets.token_bytes(KEY_BYTES), secrets.token_bytes(16))
        gateway = options.gateway or own
        if not folder.kept_key():
            folder.keep_key(gateway.mesh_key)
        self.port = Port(gateway.address, gateway.key, folder.path / FENCE_NAME)
        patience_s = options.patience_s * BASE_PATIENCE_FACTOR
        if options.gateway:
            folder.other_store = gateway.store
            patience_s = patience_s if self._context.is_paced else BASE_PATIENCE_IN_REAL_TIME_S
            return VisitingBase(self.port, self._context, patience_s)
        setup = Setup(
            self.world.scenario.deployment,
            folder.path,
            folder.store_path,
            folder.kept_key(),
            self.port.address,
            gateway.key,
            strategy=options.strategy,
            service=options.service,
            program=options.software.base,
            gateway_silence_s=math.inf,
        )
        return OwnBase(setup, self.port, self._context, patience_s)

    def _start_hosts(self) -> None:
        options, folder = self._options, self.world.folder
        history_ms = self.world.scenario.longest_back_ms
        firmware = Firmware(
            options.software, self.world.settings, folder.kept_key(), options.seed, history_ms
        )
        node_folder = folder.path / "nodes"
        node_folder.mkdir(exist_ok=True)
        for stale in node_folder.glob("*.pid"):
            stale.unlink()
        stations = {s.node: s for s in self.world.scenario.deployment.stations if s.node != BASE}
        share = Share(stations, firmware, node_folder, self._switchboard.rendezvous)
        for host in options.machines.start(share, options.patience_s):
            motes = (self.world.motes[node] for node in host.nodes)
            devices = [RemoteDevice(mote, host, self._context, options.patience_s) for mote in motes]
            self._hosts[host] = Machine(self.world, devices)
            self._devices |= {device.node: device for device in devices}
        for device in (self._base, *self._devices.values()):
            device.past_lives = self._past.usage.get(device.node, Usage())
        self._machines = len(self._hosts)

    def _boot(self) -> None:
        """A host none of whose nodes answers at the start is behind a firewall, not in an outage."""
        base = self._base
        if isinstance(base, VisitingBase) and not self._options.resume:
            self._wait_until(lambda: not base.is_awaited)
        self.world.start(lambda mote: base if mote.node == BASE else self._devices[mote.node])
        self._log.follow(self.world, lambda: self.failures)
        if self._options.resume:
            self._take_up_flash()
        self._wait_until(self._all_settled)
        for host in self._hosts:
            if all(self._devices[node].silent for node in host.nodes):
                address, port = self._switchboard.rendezvous.address
                raise ConnectionError(f"node {host.nodes[0]}'s machine cannot reach UDP {address}:{port}")
        if not self._context.is_paced:
            self._enter_real_time()

    def _enter_real_time(self) -> None:
        """The queries of time 0 are submitted before the clock starts."""
        agenda = self.world.agenda
        while agenda.step(round((time.time() - self._zero_s) * 1e6) if self._zero_s else agenda.now_us):
            pass
        if not self._zero_s:
            self._wait_until(self._all_settled)
            self._zero_s = time.time() - agenda.now_ms / 1000
        self.world.folder.note_facts(zero_unix_s=self._zero_s)
        for device in self._devices.values():
            device.be_impatient(NODE_PATIENCE_IN_REAL_TIME_S)

    def _take_up_flash(self) -> None:
        """A reading may have reached a flash as the run was killed, and so be missing from the log."""
        world, now_ms = self.world, self.world.agenda.now_ms
        nodes = [node for node in world.motes if node != BASE]
        if lost := tuple(
            n for n in nodes if now_ms and not (world.folder.path / f"nodes/{n}.flash").exists()
        ):
            log.warning(
                "The run folder lacks the logs of %d nodes: they will boot with empty flash.", len(lost)
            )
            world.inject(Fault(now_ms, now_ms + RESUME_AFTER_MS, "wipe", lost))
        for node, trace in world.scenario.readings.items():
            taken = trace.ts[trace.ts < now_ms + RESUME_AFTER_MS]
            self._devices[node].audit(np.setdiff1d(taken, self._past.saved_ms[node]).tolist())

    def _keep_pace(self, progress: Callable[[int], None] | None) -> None:
        agenda = self.world.agenda
        # Anew, so that start-up does not count.
        steady_from_ms = self.world.settings.warmup_ms if self._context.is_paced else NEVER
        self.pace = pace = Pace(self._options.speed, agenda.now_ms, steady_from_ms)
        finish_us, progress_at_s = self.world.settings.finish_ms * 1000, 0.0
        while agenda.now_us < finish_us and self._give_up_at_s is None:
            due_us = min(finish_us, pace.due_us)
            while agenda.step(min(due_us, self._horizon_us)):
                pass
            if progress and time.monotonic() >= progress_at_s:
                progress(agenda.now_ms)
                progress_at_s = time.monotonic() + PROGRESS_EVERY_S
            awaited: Account = "idle"
            timeout_s = WATCH_HOSTS_EVERY_S
            if agenda.now_us >= self._horizon_us:
                awaited = "base" if agenda.now_us >= self._base.horizon_us else "nodes"
            else:
                timeout_s = max(((agenda.next_us or finish_us) - due_us) / 1e6 / pace.speed, SHORTEST_SLEEP_S)
            pace.charge(awaited, self._attend(timeout_s), agenda.now_ms)

    @property
    def _horizon_us(self) -> int:
        return min(self._switchboard.horizon_us, self._base.horizon_us) if self._context.is_paced else NEVER

    def _attend(self, timeout_s: float) -> float:
        """Returns how long it waited."""
        waited_s = self._switchboard.listen(timeout_s, self.port.descriptors)
        self._base.attend()
        if (now_s := time.monotonic()) >= self._watch_at_s:
            self._watch_at_s = now_s + WATCH_HOSTS_EVERY_S
            self._base.watch()
            for host, machine in self._hosts.items():
                self._heed(machine, host.notices())
        return waited_s

    def _heed(self, machine: Machine, notices: Iterable[Notice]) -> None:
        for notice in notices:
            match notice:
                case Died():
                    self._devices[notice.node].died(notice)
                case Saved(node, times):
                    for ts in times:
                        self.world.motes[node].note_saved(ts)
                case Health():
                    machine.heed(notice)
                case Weight(memory_bytes):
                    self._memory_bytes += memory_bytes

    def _wait_until(self, done: Callable[[], bool]) -> None:
        while not done() and (self._give_up_at_s is None or time.monotonic() < self._give_up_at_s):
            self._attend(WATCH_HOSTS_EVERY_S)

    def _all_settled(self) -> bool:
        return self._base.settled and all(device.settled for device in self._devices.values())

    def _weigh(self) -> None:
        self._memory_bytes += proportional_bytes([os.getpid(), *self._base.pids])
        for host in self._hosts:
            host.post(Weigh())

    def _shut_down(self, with_base: bool) -> None:
        if with_base:
            self._base.kill()
        for host in list(self._hosts):
            for node in host.nodes:
                self._devices[node].kill()
            self._heed(self._hosts.pop(host), host.close())

    def _facts(self) -> dict[str, object]:
        return {
            "machines": self._machines,
            "start_up_s": round(self._start_up_s, 1),
            "memory_mib": self._memory_bytes >> 20,
            "program_failures": self.failures,
            **self.pace.facts(),
        }
