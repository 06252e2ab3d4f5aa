"""Runs a scenario with one process for each node, paced against the real clock.

The medium is the only keeper of mesh time. It advances at `speed` times real time, but never past
the switchboard's horizon, and afterwards hurries to catch up. So a machine that is too slow takes
longer, and says so, but inside the run no event is handled later than that horizon allows.
"""

import os
import secrets
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from meshjoin.deployment import BASE
from meshjoin.emulator.board import MESHJOIN, Firmware, Software
from meshjoin.emulator.mote import Mote
from meshjoin.emulator.processes.base_process import BaseSetup
from meshjoin.emulator.processes.host import Died, Host, LocalHost, Notice, Share
from meshjoin.emulator.processes.remote import Context, RemoteDevice
from meshjoin.emulator.processes.remote_base import BaseHost, RemoteBase
from meshjoin.emulator.processes.service import Service
from meshjoin.emulator.processes.switchboard import Switchboard
from meshjoin.emulator.run_folder import RunFolder, Summary
from meshjoin.emulator.world import World
from meshjoin.scenario.model import Scenario

LOOPBACK = "127.0.0.1"
WATCH_HOSTS_EVERY_S = 0.02
PROGRESS_EVERY_S = 0.25
SHORTEST_SLEEP_S = 0.001  # events that fall due within it are sent together
LAST_ANSWERS_S = 3.0  # how long a run that is told to stop still waits for its processes
NODES_PER_CORE_IN_REAL_TIME = 4_500
FASTEST_DEFAULT_SPEED = 20
BASE_PATIENCE_FACTOR = 6  # the base may plan for many seconds on a loaded machine


def default_speed(nodes: int) -> float:
    cores = len(os.sched_getaffinity(0))
    return max(1, min(FASTEST_DEFAULT_SPEED, cores * NODES_PER_CORE_IN_REAL_TIME // nodes))


@dataclass(frozen=True)
class Options:
    """`patience_s` is the real silence after which a node's process counts as paused."""

    speed: float
    strategy: str = "auto"
    seed: int = 1
    service: Service | None = None
    patience_s: float = 20
    software: Software = MESHJOIN


class LiveRun:
    def __init__(self, scenario: Scenario, out: Path, options: Options) -> None:
        self._options = options
        facts = {"strategy": str(options.strategy), "seed": options.seed, "speed": options.speed}
        folder = RunFolder(out, scenario.deployment, options.software, **facts)
        self.world = World(scenario, folder, options.seed)
        self._switchboard = Switchboard(LOOPBACK, secrets.token_bytes(32))
        self._context = Context(self.world, self._switchboard, self._wait_until)
        self._hosts: list[Host] = []
        self._devices: dict[int, RemoteDevice] = {}
        self._started_s = self._ended_s = self._watch_at_s = 0.0
        self._give_up_at_s: float | None = None

    @property
    def achieved_speed(self) -> float:
        """Mesh time over real time, since every process had booted."""
        real_s = self._ended_s - self._started_s
        return self.world.agenda.now_us / 1e6 / real_s if real_s > 0 else 0.0

    def stop(self) -> None:
        """End the run early and in good order. Safe to call from a signal handler or another thread."""
        self._give_up_at_s = self._give_up_at_s or time.monotonic() + LAST_ANSWERS_S

    def run(self, progress: Callable[[int], None] | None = None) -> Summary:
        """To the scenario's end. However that goes, no process is left and the folder is written."""
        try:
            self._boot()
            self._pace(progress)
            if self.world.motes[BASE].running:
                self._devices[BASE].call("close", self.world.agenda.now_ms)
            self._wait_until(self._all_settled)
        finally:
            self._shut_down()
            summary = self.world.finish(achieved_speed=round(self.achieved_speed, 2))
        return summary

    def _boot(self) -> None:
        options, scenario, folder = self._options, self.world.scenario, self.world.folder
        deployment, medium = scenario.deployment, self._switchboard.rendezvous
        firmware = Firmware(options.software, deployment.settings, secrets.token_bytes(16), options.seed)
        folder.keep_key(firmware.key)
        node_folder = folder.path / "nodes"
        node_folder.mkdir()
        stations = {station.node: station for station in deployment.stations}
        node_host = LocalHost(Share(stations, firmware, node_folder, medium))
        setup = BaseSetup(
            deployment,
            firmware,
            options.strategy,
            folder.store_path,
            scenario.folder,
            options.service,
            medium,
        )
        base_host = BaseHost(setup, node_folder / f"{BASE}.pid")
        self._hosts = [node_host, base_host]
        base_patience_s = options.patience_s * BASE_PATIENCE_FACTOR
        base = RemoteBase(self.world.motes[BASE], base_host, self._context, base_patience_s, options.speed)

        def device_for(mote: Mote) -> RemoteDevice:
            node = mote.node
            device = (
                base if node == BASE else RemoteDevice(mote, node_host, self._context, options.patience_s)
            )
            return self._devices.setdefault(node, device)

        self.world.start(device_for)
        if options.service:
            base.keep_polling()
        self._wait_until(self._all_settled)

    def _pace(self, progress: Callable[[int], None] | None) -> None:
        agenda, switchboard = self.world.agenda, self._switchboard
        mesh_us_per_s, finish_us = self._options.speed * 1e6, self.world.settings.finish_ms * 1000
        self._started_s = progress_at_s = time.monotonic()
        while agenda.now_us < finish_us and self._give_up_at_s is None:
            self._ended_s = now_s = time.monotonic()
            paced_us = min(finish_us, int((now_s - self._started_s) * mesh_us_per_s))
            while agenda.step(min(paced_us, switchboard.horizon_us)):
                pass
            if progress and now_s >= progress_at_s:
                progress(agenda.now_ms)
                progress_at_s = time.monotonic() + PROGRESS_EVERY_S
            if agenda.now_us >= switchboard.horizon_us:
                self._attend(WATCH_HOSTS_EVERY_S)
            else:
                idle_s = ((agenda.next_us or finish_us) - paced_us) / mesh_us_per_s
                self._attend(min(max(idle_s, SHORTEST_SLEEP_S), WATCH_HOSTS_EVERY_S))

    def _attend(self, timeout_s: float) -> None:
        self._switchboard.listen(timeout_s)
        if (now_s := time.monotonic()) >= self._watch_at_s:
            self._watch_at_s = now_s + WATCH_HOSTS_EVERY_S
            for host in self._hosts:
                self._heed(host.notices())

    def _heed(self, notices: Iterable[Notice]) -> None:
        for notice in notices:
            if isinstance(notice, Died):
                self._devices[notice.node].died(notice)
            else:
                for ts in notice.times:
                    self.world.motes[notice.node].note_saved(ts)

    def _wait_until(self, done: Callable[[], bool]) -> None:
        while not done() and (self._give_up_at_s is None or time.monotonic() < self._give_up_at_s):
            self._attend(WATCH_HOSTS_EVERY_S)

    def _all_settled(self) -> bool:
        return all(device.settled for device in self._devices.values())

    def _shut_down(self) -> None:
        for device in self._devices.values():
            device.kill()
        for host in self._hosts:
            self._heed(host.close())
        self._switchboard.close()
