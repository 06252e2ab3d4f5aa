"""Runs a scenario with one process for each node, paced against the real clock.

The medium is the only keeper of mesh time. It advances at `speed` times real time, but never past
the switchboard's horizon, and afterwards catches up as `pace` allows. So a machine that is too slow takes
longer, and says so, but inside the run no event is handled later than that horizon allows.
A full disk stops the clock too, until there is room.
"""

import logging
import os
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from pkgutil import resolve_name

import numpy as np

from meshjoin import disk
from meshjoin.deployment import BASE
from meshjoin.emulator.board import MESHJOIN, Firmware, Software
from meshjoin.emulator.flash import last_change_ms
from meshjoin.emulator.losses import Progress, ends_of
from meshjoin.emulator.processes.base_process import BaseSetup
from meshjoin.emulator.processes.host import (
    Machines,
    Share,
    ThisMachine,
    Weigh,
)
from meshjoin.emulator.processes.memory import proportional_bytes
from meshjoin.emulator.processes.mesh import PATIENCE_S, SHORTEST_SLEEP_S, WATCH_HOSTS_EVERY_S, EmulatedMesh
from meshjoin.emulator.processes.overtime import finish_ms, with_overtime
from meshjoin.emulator.processes.pace import Account, Pace
from meshjoin.emulator.processes.remote_base import POLL_EVERY_S, BaseHost, RemoteBase
from meshjoin.emulator.processes.run_log import Past, RunLog
from meshjoin.emulator.processes.service import Service
from meshjoin.emulator.processes.whereabouts import require_home
from meshjoin.emulator.run_folder import NODES_NAME, RunFolder, Summary, key_of, stopped_run
from meshjoin.emulator.standstill import stand_still_if_asked
from meshjoin.emulator.world import RESUME_AFTER_MS, World
from meshjoin.folder_lock import FolderLock
from meshjoin.scenario.fingerprint import fingerprint
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.recovery import place_log

PROGRESS_EVERY_S = 0.25
NODES_PER_CORE_IN_REAL_TIME = 4_500
FASTEST_DEFAULT_SPEED = 20
BASE_PATIENCE_FACTOR = 6  # the base may plan for many seconds on a loaded machine

log = logging.getLogger(__name__)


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
    patience_s: float = PATIENCE_S
    software: Software = MESHJOIN
    machines: Machines = field(default_factory=ThisMachine)
    resume: bool = False
    commit_log: Path | None = None  # if not where it was, or beside the store


def _take_over(out: Path, scenario: Scenario, options: Options) -> tuple[FolderLock, RunLog]:
    """Whatever forbids resuming is found before anything is changed, unless a copy has to be rebuilt."""
    lock, store_path, node_folder = FolderLock(out), out / STORE_NAME, out / NODES_NAME
    archive = resolve_name(options.software.archive)(store_path, scenario.deployment)

    def log_that_fits(progress: Progress) -> RunLog:
        archive.require_own(key_of(out))
        run_log = RunLog(out, scenario, {store_path: progress[0], node_folder: last_change_ms(node_folder)})
        archive.require_leg(ends_of(run_log.legs))
        return run_log

    try:
        found = None
        with suppress(UnreadableStore):
            found = archive.progress()
        run_log = found and log_that_fits(found)
        if options.commit_log:
            place_log(store_path, options.commit_log, key_of(out))
        archive.recover(key_of(out))
        if (recovered := archive.progress()) != found or not run_log:
            run_log = log_that_fits(recovered)
        require_home(node_folder, scenario.deployment.settings.hardware.flash_bytes)
        run_log.claim(scenario)
        return lock, run_log
    except Exception:
        lock.close()
        raise


class LiveRun(EmulatedMesh[World]):
    def __init__(self, scenario: Scenario, out: Path, options: Options) -> None:
        self._options = options
        # The checks allow more around a fault's edges in a faster run, so the fastest part is what counts.
        speed = max(options.speed, stopped_run(out)["speed"]) if options.resume else options.speed
        lock, earlier_log = _take_over(out, scenario, options) if options.resume else (None, None)
        facts = {"strategy": str(options.strategy), "seed": options.seed, "speed": speed}
        facts["scenario"] = os.path.relpath(scenario.folder.resolve(), out.resolve())
        folder = RunFolder(out, scenario.deployment, options.software, lock, **facts)
        if options.commit_log and not options.resume:
            place_log(folder.store_path, options.commit_log, b"")
        self._log = earlier_log or RunLog(out, scenario)
        (world := World(scenario, folder, options.seed)).part_base_from_radio()
        past = self._log.restore(world) if options.resume else Past()
        super().__init__(world, options.machines, options.patience_s, past)
        self.pace = Pace(options.speed)
        self._start_up_s, self._machines_used = 0.0, 0
        self._full_at_ms: int | None = None

    @property
    def is_over(self) -> bool:
        return self.world.agenda.now_ms >= finish_ms(self.world)

    def run(
        self, progress: Callable[[int], None] | None = None, linger: Callable[[Summary], None] | None = None
    ) -> Summary:
        """To the scenario's end. However that goes, no process is left and the folder is written.

        With `linger`, a run that has reached its end calls that, and keeps its base's service until `stop`.
        """
        began_s, lingers = time.monotonic(), False
        base = self._start_hosts()
        self.world.folder.await_room = partial(self._await_room, base)
        try:
            try:
                self._boot(base)
                self._start_up_s = time.monotonic() - began_s
                self._keep_pace(progress)
                lingers = bool(linger and self._give_up_at_s is None and self.world.base.running)
                self._settle(base, closing=not lingers)
            finally:
                self._weigh()
                self._shut_down([host for host in self._hosts if not (lingers and BASE in host.nodes)])
                summary = self._write_folder(is_served=lingers)
            if linger and lingers:
                linger(summary)
                self._serve_until_stopped(base)
        finally:
            self._shut_down(list(self._hosts))
            self._switchboard.close()
            self.world.folder.lock.close()
        return summary

    def _write_folder(self, is_served: bool) -> Summary:
        """A base that still serves has just read both copies of its store itself."""
        folder, base = self.world.folder, self.world.base
        folder.insist(partial(self._log.write, with_accounts=True))
        if not is_served:
            base.recover(is_thorough=True)
        if self.is_over:  # then the log goes, and with it the means to make good a loss or damage
            base.note_restore(self.world.agenda.now_ms - 2)  # which would prolong the run
        if self.is_over:
            base.put_back_catalog()
        base.note_changes()
        folder.write_ahead()
        folder.write_log = lambda: None
        summary = folder.insist(partial(self.world.finish, **self._facts()))
        if self.is_over:
            self._log.discard()
        return summary

    def _await_room(self, base: RemoteBase, error: Exception) -> None:
        """Mesh time stands still, but the base's service goes on. Any process may be waiting for room too."""
        path, now_ms = self.world.folder.path, self.world.agenda.now_ms
        if self._give_up_at_s is not None:
            raise OSError(f"no room to write {path} ({error}): make some, and carry on with --resume")
        if now_ms != self._full_at_ms:
            self._full_at_ms = now_ms
            log.warning("At %.0f s, the disk of %s is full. The clock waits for room.", now_ms / 1000, path)
        until_s = time.monotonic() + disk.RETRY_EVERY_S
        base.poll_on_a_full_disk()
        self._wait_until(lambda: base.settled and time.monotonic() >= until_s)
        self._switchboard.forgive()

    def _serve_until_stopped(self, base: RemoteBase) -> None:
        """Mesh time stands still, so the base only answers its service."""
        while self._give_up_at_s is None:
            if base.come_to_rest():
                time.sleep(POLL_EVERY_S)
                base.call("poll", self.world.agenda.now_ms)
            elif self._give_up_at_s is None:
                self._serve_again(base)
        self._settle(base, closing=True)

    def _serve_again(self, base: RemoteBase) -> None:
        """Restarts the base of a finished run. It must have the store that the run left, since no loss can be
        made good any more."""
        base.kill()
        self.world.base.recover()
        if self.world.folder.archive().progress() != self.world.base.judged:
            raise OSError(f"{self.world.folder.store_path} is not the store that the run left")
        log.warning("The base's process has stopped, and is started again.")
        base.boot(self.world.agenda.now_ms)
        for cable in base.cables:
            cable.dial()

    def _settle(self, base: RemoteBase, closing: bool) -> None:
        if self.world.base.running:
            base.call("close" if closing else "scrub", self.world.agenda.now_ms)
        self._wait_until(self._all_settled)

    def _start_hosts(self) -> RemoteBase:
        options, folder = self._options, self.world.folder
        if not folder.kept_key():
            folder.keep_key(secrets.token_bytes(16))
        history_ms = self.world.scenario.longest_back_ms
        # A copy of the folder may have been resumed before, with the same key. Its nonces must not recur.
        seed = secrets.randbits(63) if options.resume else options.seed
        firmware = Firmware(
            options.software,
            self.world.settings,
            folder.kept_key(),
            seed,
            history_ms,
            self.world.scenario.air.drift_ppm,
        )
        self._start_nodes(folder.path, firmware)
        self._machines_used = len(self._hosts)
        return self._add_base(self._share)

    def _add_base(self, share: Share) -> RemoteBase:
        options, scenario = self._options, self.world.scenario
        setup = BaseSetup(
            with_overtime(self.world),
            share.firmware,
            options.strategy,
            self.world.folder.store_path,
            scenario.folder,
            options.service,
            share.medium,
            self._log.numbers,
            self.world.leg,
        )
        host = BaseHost(setup, share.node_folder / f"{BASE}.pid")
        patience_s = options.patience_s * BASE_PATIENCE_FACTOR
        base = RemoteBase(self.world.base, host, self._context, patience_s, options.speed)
        self._adopt(host, [base])
        for gateway in self._gateways.values():
            base.plug_in(gateway)
        return base

    def _boot(self, base: RemoteBase) -> None:
        """A host none of whose nodes answers at the start is behind a firewall, not in an outage."""
        devices = self._devices | self._gateways
        self.world.start(lambda mote: base if mote is self.world.base else devices[mote.node])
        self._log.follow(self.world, lambda: self.failures)
        if self._options.resume:
            self._take_up_flash()
        if self._options.service:
            base.keep_polling()
        self._wait_until(self._all_settled)
        for host in self._hosts:
            if all(self._devices[node].silent for node in host.nodes):
                address, port = self._switchboard.rendezvous.address
                raise ConnectionError(f"node {host.nodes[0]}'s machine cannot reach UDP {address}:{port}")

    def _take_up_flash(self) -> None:
        """A reading may have reached a flash as the run was killed, and so be missing from the log."""
        world, now_ms = self.world, self.world.agenda.now_ms
        nodes = [node for node in world.motes if node not in self._gateways]
        if lost := tuple(
            n for n in nodes if now_ms and not (world.folder.path / NODES_NAME / f"{n}.flash").exists()
        ):
            log.warning(
                "The run folder lacks the logs of %d nodes: they will boot with empty flash.", len(lost)
            )
            world.inject(Fault(now_ms, now_ms + RESUME_AFTER_MS, "wipe", lost))
        for node, trace in world.scenario.readings.items():
            taken = trace.ts[trace.ts < now_ms + RESUME_AFTER_MS]
            if in_doubt := np.setdiff1d(taken, self._past.saved_ms[node]).tolist():
                self._devices[node].audit(in_doubt)

    def _keep_pace(self, progress: Callable[[int], None] | None) -> None:
        # Anew, so that start-up does not count.
        self.pace = Pace(self._options.speed, self.world.agenda.now_ms, self.world.settings.warmup_ms)
        while not self.is_over and self._give_up_at_s is None:
            self._keep_pace_until(finish_ms(self.world) * 1000, progress)
            if self.is_over and not self.world.base.powered:  # no boot is left to notice one
                self.world.base.recover()
                self.world.base.note_restore(self.world.agenda.now_ms - 2)

    def _keep_pace_until(self, finish_us: int, progress: Callable[[int], None] | None) -> None:
        agenda, switchboard, pace, progress_at_s = self.world.agenda, self._switchboard, self.pace, 0.0
        while agenda.now_us < finish_us and self._give_up_at_s is None:
            due_us = min(finish_us, pace.due_us)
            while agenda.step(min(due_us, switchboard.horizon_us)):
                pass
            if time.monotonic() >= progress_at_s:
                self.world.folder.insist(disk.require_room, self.world.folder.path)
                if progress:
                    disk.if_there_is_room(partial(progress, agenda.now_ms))
                if stand_still_if_asked(self.world.folder.path, lambda: self._give_up_at_s is not None):
                    switchboard.forgive()
                progress_at_s = time.monotonic() + PROGRESS_EVERY_S
            awaited: Account = "idle"
            timeout_s = WATCH_HOSTS_EVERY_S
            if agenda.now_us >= switchboard.horizon_us:
                awaited = "base" if switchboard.holds_the_clock(BASE) else "nodes"
            else:
                timeout_s = max(((agenda.next_us or finish_us) - due_us) / 1e6 / pace.speed, SHORTEST_SLEEP_S)
            pace.charge(awaited, self._attend(timeout_s), agenda.now_ms)

    def _weigh(self) -> None:
        self._memory_bytes += proportional_bytes([os.getpid()])
        for host in self._hosts:
            host.post(Weigh())

    def _facts(self) -> dict[str, object]:
        return {
            "finished": self.is_over,
            "finish_ms": finish_ms(self.world),
            "fingerprint": fingerprint(self.world.scenario),
            "machines": self._machines_used,
            "start_up_s": round(self._start_up_s, 1),
            "memory_mib": self._memory_bytes >> 20,
            "program_failures": self.failures,
            **self.pace.facts(),
        }
