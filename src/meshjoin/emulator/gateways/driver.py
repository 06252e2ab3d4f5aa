"""Runs a scenario's nodes, each in its own process, behind a gateway that dials a deployment's base.

On the wall clock it waits for nobody: a node that is slow answers late, and a base that is slow or away
misses things. An emulated clock may run at any speed. It then waits for the nodes, and for a base that is
connected, so that speed alone makes nothing late. It never waits for a base that is away.
"""

import math
import secrets
import time
from contextlib import ExitStack, closing
from hashlib import sha256
from pathlib import Path
from typing import Self

from pydantic import BaseModel, ValidationError

from meshjoin import disk
from meshjoin.deployment import BASE
from meshjoin.emulator.board import MESHJOIN, Firmware
from meshjoin.emulator.drills import Drills, DrillSocket
from meshjoin.emulator.field import PLAIN_PARTS
from meshjoin.emulator.gateways.field import GatewayField, played_on, require_same_mesh
from meshjoin.emulator.gateways.records import RECORDS_NAME, legs_in
from meshjoin.emulator.log_entries import Entry
from meshjoin.emulator.mote import BROWN_OUT_MS
from meshjoin.emulator.processes.host import ThisMachine
from meshjoin.emulator.processes.mesh import PATIENCE_S, SHORTEST_SLEEP_S, EmulatedMesh
from meshjoin.emulator.processes.pace import Pace
from meshjoin.emulator.processes.run_log import Past
from meshjoin.folder_lock import FolderLock
from meshjoin.gateway.kept import Kept
from meshjoin.gateway.sessions import Open, Wires
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.scenario.fingerprint import fingerprint
from meshjoin.scenario.model import Scenario
from meshjoin.service.clock import EMULATED_TICK_MS, WallClock
from meshjoin.service.folder import Folder
from meshjoin.store.tables import mark_of

NOTES_NAME, JOURNAL_PREFIX = "emulation.json", "journal-"
NOTE_EVERY_MS = 30_000
AHEAD_OF_BASE_MS = 3 * EMULATED_TICK_MS  # that an emulated clock may run
BOOT_MS, BOOT_MS_PER_NODE = 2_000, 5  # for the processes to start, before the survey does
LONGEST_GRID_MS = 60_000
LONGEST_WAIT_MS = 600_000  # for the date on which the deployment is commissioned
LONGEST_TURN_US = 10_000  # of mesh time. A medium that is behind must still take in answers as they come
LONGEST_SLEEP_S = 0.005  # an order from the base waits no longer
IN_DOUBT_MS = 30_000  # either side of a kill, in which a reading may have been saved and not recorded


class Notes(BaseModel):
    """All that outlives the emulator's process, besides the nodes' flash."""

    mesh: str
    switched_on_ms: int
    until_ms: int = 0  # no program has seen a later time
    spent_mj: dict[int, float] = {}
    spoilt: list[tuple[int, int, str, int]] = []
    epoch: int = 0
    plan: str = ""
    deposits: dict[int, str] = {}  # by gateway
    journals: dict[int, str] = {}  # likewise: the names of their files, which may be large
    others: dict[int, tuple[int, str]] = {}  # those two of each gateway but node 0

    @classmethod
    def load(cls, path: Path) -> Self:
        try:
            return cls.model_validate_json(path.read_bytes())
        except ValidationError:
            raise OSError(f"{path} is damaged") from None


class Emulation(EmulatedMesh[GatewayField]):
    """In a folder that holds an earlier one, it carries on. To the mesh, every node has then lost power."""

    makers = PLAIN_PARTS

    def __init__(
        self, scenario: Scenario, deployed: Folder, out: Path, wire: Open, speed: float, *standbys: Open
    ) -> None:
        require_same_mesh(scenario, deployed.deployment)
        self._out, self._wires, self._speed, self._key = out, (wire, *standbys), speed, deployed.key
        self._master = deployed.master
        gateways = scenario.deployment.registry.nodes_at(scenario.deployment.gateways)
        self._tokens = {node: deployed.credentials_of(node).token for node in gateways}
        start_unix_ms = deployed.deployment.settings.start_unix_ms or 0
        self._wall = WallClock(start_unix_ms) if deployed.config.clock == "wall" else None
        out.mkdir(parents=True, exist_ok=True)
        self._lock = FolderLock(out)
        self._notes = self._first_notes(scenario, deployed.deployment.settings.switched_on_ms)
        deployment = deployed.switched_on_at(self._notes.switched_on_ms)
        self.field = GatewayField(played_on(scenario, deployment), out, self.makers)
        if out.resolve().is_relative_to(deployed.path.resolve()):
            self.field.shared_folder = out.resolve()
        # A node may have logged a reading a little ahead of the clock, as its power failed.
        first_ms = self._wall.now_ms() + BROWN_OUT_MS if self._wall else self._notes.until_ms
        self.field.agenda.now_us = first_ms * 1000
        self.field.spoilt_flashes += self._notes.spoilt
        self.field.batteries.restore(self._notes.spent_mj, self.field.batteries.meter)
        self.most_behind_ms = 0
        """That the medium has been of the wall clock."""
        kept = {BASE: (self._notes.epoch, self._notes.plan), **self._notes.others}
        deposits = {node: bytes.fromhex(each) for node, each in self._notes.deposits.items()}
        journals = {node: (out / name).read_bytes() for node, name in self._notes.journals.items()}
        self.field.kept = {
            node: Kept(generation, bytes.fromhex(plan), deposits.get(node, b""), journals.get(node, b""))
            for node, (generation, plan) in kept.items()
        }
        self._kept, self._deployed, self._fingerprint = (
            dict(self.field.kept),
            deployed.path,
            fingerprint(scenario),
        )
        super().__init__(self.field, ThisMachine(), PATIENCE_S, Past(), waits=not self._wall)

    @property
    def is_over(self) -> bool:
        return self.field.agenda.now_ms >= self.field.settings.finish_ms

    def run(self) -> None:
        """To the scenario's end, or until `stop`. However that goes, no process is left."""
        field = self.field
        firmware = Firmware(
            MESHJOIN,
            field.settings,
            self._master,
            secrets.randbits(63),
            field.scenario.longest_back_ms,
            field.scenario.air.drift_ppm,
        )
        with ExitStack() as held:
            held.callback(self._lock.close)
            held.callback(self._switchboard.close)
            held.callback(field.write_ahead, with_usage=True)
            held.callback(lambda: self._shut_down(list(self._hosts)))
            self._start_nodes(self._out, firmware, self._tokens)
            self._boot()
            for gateway in self._gateways.values():
                held.enter_context(closing(wires := Wires(gateway.inbox)))
                for wire in self._wires:
                    wires.dial(wire, gateway.hello)
            self._keep_pace(
                held.enter_context(closing(DrillSocket(self._deployed, Drills(field, self._speed))))
            )
            self._wait_until(self._all_settled)

    def _boot(self) -> None:
        field, legs = self.field, legs_in(self._out / RECORDS_NAME)
        for node, trace in field.scenario.readings.items() if legs else ():
            self._audit(node, trace.ts[abs(trace.ts - legs[-1].end_ms) < IN_DOUBT_MS].tolist())
        is_whole = bool(legs) or not self._notes.until_ms  # an earlier release kept no records
        self._note_time(field.agenda.now_ms)
        field.more = self._more
        field.start(self._device_of, {"scenario": is_whole and self._fingerprint})
        self._wait_until(self._all_settled)

    def _first_notes(self, scenario: Scenario, commissioned_ms: int) -> Notes:
        path, mesh = self._out / NOTES_NAME, mark_of(self._key).hex()
        if path.exists():
            if (notes := Notes.load(path)).mesh != mesh:
                raise FileExistsError(f"{self._out} holds the nodes of another deployment")
            return notes
        if any(entry.name != NOTES_NAME + disk.DRAFT_SUFFIX for entry in self._out.iterdir()):
            raise FileExistsError(f"{self._out} is not an emulator's folder: choose a new one")
        if not self._wall:
            return Notes(mesh=mesh, switched_on_ms=0)
        deployment = scenario.deployment  # sensors that sample on a grid stay on it, which saves bits
        grid_ms = math.lcm(1000, *(table.period_ms for table in deployment.settings.tables.values()))
        ready_ms = self._wall.now_ms() + BOOT_MS + BOOT_MS_PER_NODE * len(deployment.stations)
        if 0 <= commissioned_ms - ready_ms <= LONGEST_WAIT_MS:
            return Notes(mesh=mesh, switched_on_ms=commissioned_ms)
        return Notes(mesh=mesh, switched_on_ms=next_multiple(ready_ms, min(grid_ms, LONGEST_GRID_MS)))

    def _keep_pace(self, drills: DrillSocket) -> None:
        agenda, finish_us = self.field.agenda, self.field.settings.finish_ms * 1000
        pace = Pace(self._speed, agenda.now_ms)
        while agenda.now_us < finish_us and self._give_up_at_s is None:
            drills.attend()
            for gateway in self._gateways.values():
                gateway.attend()
            due_us = min(self._wall.now_ms() * 1000 if self._wall else pace.due_us, finish_us)
            if self._wall:
                self.most_behind_ms = max(self.most_behind_ms, due_us // 1000 - agenda.now_ms)
            turn_end_us = agenda.now_us + LONGEST_TURN_US if self._wall else NEVER
            until_us = min(due_us, turn_end_us, self._base_horizon_us())
            while agenda.step(min(until_us, self._switchboard.horizon_us)):
                pass
            wait_s = 0.0 if agenda.now_us < due_us else ((agenda.next_us or 0) - due_us) / 1e6 / self._speed
            is_behind = turn_end_us < due_us
            has_more = self._switchboard.release_broadcasts(agenda.now_us, has_time=not is_behind)
            wait_s = 0.0 if is_behind or has_more else min(max(wait_s, SHORTEST_SLEEP_S), LONGEST_SLEEP_S)
            pace.charge("idle", self._attend(wait_s), agenda.now_ms)

    def _base_horizon_us(self) -> int:
        if self._wall:
            return NEVER
        told_ms = (each.base_ms for each in self._gateways.values() if each.base_ms is not None)
        return min(((ms + AHEAD_OF_BASE_MS) * 1000 for ms in told_ms), default=NEVER)

    def _more(self) -> Entry:
        if self._kept != self.field.kept:
            self._kept, notes = dict(self.field.kept), self._notes
            notes.others = {node: (kept.generation, kept.plan.hex()) for node, kept in self._kept.items()}
            notes.deposits = {node: kept.deposit.hex() for node, kept in self._kept.items()}
            notes.journals = {node: self._file_of(kept.journal) for node, kept in self._kept.items()}
            notes.epoch, notes.plan = notes.others.pop(BASE)
            self._write_notes()
            for path in self._out.glob(f"{JOURNAL_PREFIX}*"):
                if path.name not in notes.journals.values():
                    path.unlink()
        wired = tuple(node for node, gateway in self._gateways.items() if gateway.base_ms is not None)
        return {"failures": self.field.failures, "wired": wired}

    def _file_of(self, journal: bytes) -> str:
        """Named by its contents, so it changes with the notes, at once."""
        path = self._out / f"{JOURNAL_PREFIX}{sha256(journal).hexdigest()[:16]}"
        if not path.exists():
            _put(path, journal)
        return path.name

    def _note_time(self, now_ms: int) -> None:
        self._notes.until_ms = now_ms + NOTE_EVERY_MS + BROWN_OUT_MS
        self._write_notes()
        self.field.agenda.at((now_ms + NOTE_EVERY_MS) * 1000, self._note_time, now_ms + NOTE_EVERY_MS)

    def _write_notes(self) -> None:
        self._notes.spent_mj, self._notes.spoilt = self.field.batteries.spent_mj(), self.field.spoilt_flashes
        _put(self._out / NOTES_NAME, self._notes.model_dump_json().encode())


def _put(path: Path, data: bytes) -> None:
    disk.once_there_is_room(lambda: disk.put(path, data), lambda _: time.sleep(disk.RETRY_EVERY_S))
