"""Harms a served base, its disk, its database and its gateway, between blows at the nodes.

An outage of the base is noted from a look at its clock before, until it has reached the emulator again.
A `downtime` is real time in which no base could have answered, since none ran or there was no store.
"""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random

from tests.outside.api import Api
from tests.outside.clients import Operator
from tests.outside.drill.stage import Stage
from tests.outside.outages import BASE
from tests.outside.record import Pen
from tests.outside.saboteur import Saboteur

FULL_DISK_MS, NOISE_MS = 45_000, 40_000
CUT_S, DATABASE_DOWN_S = 4, 3
DATABASE_FROZEN_S = 14  # for longer than the lease lasts


class NodeSaboteur(Saboteur):
    """It needs only the API, so the rest may be on other machines."""

    def strike_nodes(self, from_ms: int, until_ms: int) -> int:
        self._spread(self._blows_at_nodes(), from_ms, until_ms)
        return self._healed_ms()

    def _healed_ms(self) -> int:
        faults = self._observe()["faults"]
        return max([self._api.later_ms(), *(fault["end_ms"] or 0 for fault in faults)])

    def _observe(self) -> dict:
        """Once the base has its gateway."""
        answers = (self._api.send("GET", "/emulator") for _ in self._api.attempts("the gateway"))
        return next(answer for answer in answers if answer.is_success).json()

    def _inject(self, kind: str, nodes: list[int], duration_s: int, back_s: int | None = None) -> int:
        self._observe()
        return super()._inject(kind, nodes, duration_s, back_s)


class StageSaboteur(NodeSaboteur):
    def __init__(self, api: Api, pen: Pen, folder: Path, stage: Stage, operator: Operator, random: Random):
        super().__init__(api, pen, folder, stage.emulator.pid, operator, random)
        self._stage = stage

    def strike_all(self, from_ms: int, until_ms: int) -> int:
        blows, move_ms = self._blows_at_nodes(), from_ms + (until_ms - from_ms) // 3
        self._random.shuffle(blows)
        killed_as_it_confirms = partial(self._operator.change, once_confirmed=self.kill_the_base)
        alone: list[Callable[[], object]] = [self._fill_the_disk, killed_as_it_confirms, self._cut_the_cable]
        self._spread([*alone, *blows[:5]], from_ms, move_ms)
        self._move_the_store()
        with_standby: list[Callable[[], object]] = [
            killed_as_it_confirms,
            partial(self._end_the_base, signal.SIGTERM),
            self._freeze_the_base,
            self._crash_the_database,
            self._freeze_the_database,
            self._make_noise,
            lambda: self._kill(self._relays()),
        ]
        self._spread([*with_standby, *blows[5:]], self._api.now_ms(), until_ms)
        return self._healed_ms()

    def kill_the_base(self) -> None:
        self._end_the_base(signal.SIGKILL)

    @contextmanager
    def _outage(self, by: str, kind: str = "crash") -> Iterator[None]:
        before_ms = self._api.now_ms()
        yield
        self._observe()
        self._note(kind, by, [BASE], before_ms)

    @contextmanager
    def _downtime(self) -> Iterator[None]:
        from_s = time.time()
        yield
        self._pen.note("downtime", from_s=from_s, until_s=time.time())

    def _end_the_base(self, by: signal.Signals) -> None:
        with self._outage(f"{by.name} of a base"):
            self._stage.end(number := self._stage.active(), by)
            self._stage.serve(number)

    def _freeze_the_base(self) -> None:
        """It wakes once the standby has taken over."""
        pid = self._stage.bases[self._stage.active()].pid
        with self._outage("SIGSTOP of a base"), self._stage.frozen(pid):
            self._observe()

    def _fill_the_disk(self) -> None:
        with self._outage("a full disk", "pause"), self._stage.full_disk():
            self._api.wait_until(self._api.now_ms() + FULL_DISK_MS)

    def _move_the_store(self) -> None:
        with self._outage("a backup and a restore"):
            with self._downtime():
                self._stage.move_to_postgresql()
            self._stage.serve(0)
            self._stage.serve(1)

    def _crash_the_database(self) -> None:
        with self._outage("a crash of PostgreSQL"), self._downtime():
            self._stage.database.crash()
            time.sleep(DATABASE_DOWN_S)
            self._stage.database.start()

    def _freeze_the_database(self) -> None:
        pids = self._stage.database_pids()
        with self._outage("SIGSTOP of PostgreSQL"), self._downtime(), self._stage.frozen(*pids):
            time.sleep(DATABASE_FROZEN_S)

    def _cut_the_cable(self) -> None:
        with self._outage("a cut cable"):
            self._stage.cable.state = "cut"
            time.sleep(CUT_S)
            self._stage.cable.state = "sound"

    def _make_noise(self) -> None:
        """It may cost time, so it counts as a partition. The base's reports are still due."""
        with self._outage("a noisy cable", "partition"):
            self._stage.cable.state = "noisy"
            self._api.wait_until(self._api.now_ms() + NOISE_MS)
            self._stage.cable.state = "sound"
