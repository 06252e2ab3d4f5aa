"""Harms the mesh, through the API and with real signals, and notes when as closely as it can tell.

The API says when its faults start and end. A signal's time is only known to lie between a look at the
clock before it and another after the process is back, and that is how it is noted.
"""

import csv
import math
import os
import signal
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

import httpx

from tests.outside.api import Api
from tests.outside.clients import Operator
from tests.outside.outages import BASE, NOT_SAMPLING
from tests.outside.record import Pen

KINDS = ("crash", "sleep", "pause", "partition", "wipe", "rollback")
LONGEST_FAULT_S = 150
BACK_S = 45, 600  # the least and the most; even the least undoes all of a sleep of 40 s
VICTIM_SHARE = 0.04
RESTART_MS = 2_000  # the documented second, and as much again
BRIEF_STOP_S = 1.5
LONG_STOP_S = 21.5  # past the 20 s for which the clock waits


class Saboteur:
    def __init__(self, api: Api, pen: Pen, folder: Path, run_pid: int, operator: Operator, random: Random):
        self._api, self._pen, self._operator, self._random = api, pen, operator, random
        self._pid_folder, self._run_pid = folder / "run" / "nodes", run_pid
        with (folder / "scenario" / "nodes.csv").open() as file:
            self._places = {int(row["node"]): (int(row["x"]), int(row["y"])) for row in csv.DictReader(file)}
        self._nodes = sorted(self._places.keys() - {BASE})
        self._lengths = Random(str(random.getstate()))  # of rollbacks; no other draw is disturbed
        self._stopped_until_ms: Counter[int] = Counter()
        self._count = max(2, round(VICTIM_SHARE * len(self._nodes)))

    def work(
        self, from_ms: int, until_ms: int, long_stop: bool, wipe_base: bool, base_back_s: Sequence[int]
    ) -> None:
        """Every kind of harm, in a random order, spread evenly over that span."""
        random = self._random
        random.randrange(3)  # so that each seed harms the same nodes as in the runs of docs/checks.md
        deeds: list[Callable[[], object]] = [
            *(partial(self._strike, kind, pick) for kind in KINDS for pick in (self._area, self._relays)),
            *(partial(self._lose_what_was_never_sent, kind) for kind in ("wipe", "rollback")),
            partial(self._strike, "crash", lambda: [BASE], 40),
            partial(self._strike, random.choice(("pause", "sleep", "partition")), lambda: [BASE], 40),
            *[lambda: self._kill(self._relays()), lambda: self._kill(self._area())],
            lambda: self._stop([BASE, *self._relays()], BRIEF_STOP_S),
            self._kill_the_host,
            lambda: self._operator.change(once_confirmed=self.kill_the_base),
            *[partial(self._strike, "wipe", lambda: [BASE], 40)] * wipe_base,
            *(partial(self._inject, "rollback", [BASE], 20, back_s) for back_s in base_back_s),
        ]
        random.shuffle(deeds)
        for number, deed in enumerate(deeds):
            self._api.wait_until(from_ms + (until_ms - from_ms) * (number + random.random()) / len(deeds))
            deed()
        if long_stop:  # last, since the clock then races to catch up
            self._stop(self._relays(), LONG_STOP_S)

    def kill_the_base(self, once_frozen: Callable[[], object] | None = None) -> None:
        self._kill([BASE], once_frozen)

    def _area(self) -> list[int]:
        centre = self._places[self._random.choice(self._nodes)]
        return sorted(self._nodes, key=lambda node: math.dist(centre, self._places[node]))[: self._count]

    def _relays(self) -> list[int]:
        """Some of the nodes that others depend on just now."""
        status = self._api.get("/status")
        busy = {node["parent"] for node in status["nodes"]}
        relays = sorted(busy - {None, BASE}) or self._nodes
        return self._random.sample(relays, min(len(relays), self._count // 2))

    def _strike(self, kind: str, pick: Callable[[], list[int]], longest_s: int = LONGEST_FAULT_S) -> None:
        self._inject(kind, pick(), self._random.randint(5, longest_s))

    def _lose_what_was_never_sent(self, kind: str) -> None:
        nodes = self._area()
        self._api.wait_until(self._inject("sleep", nodes, 60) + 40_000)
        self._inject(kind, nodes, 20)

    def _inject(self, kind: str, nodes: list[int], duration_s: int, back_s: int | None = None) -> int:
        """A fault is not safe to send twice, so one that gets no answer is noted as possible."""
        if kind == "rollback" and not back_s:
            back_s = self._lengths.randint(*BACK_S)
        order = {"kind": kind, "nodes": nodes, "duration_s": duration_s, "back_s": back_s}
        more = {"back_ms": back_s * 1000} if back_s else {}
        before_ms = self._api.now_ms()
        try:
            fault = self._api.send_once("POST", "/emulator/faults", json=order).raise_for_status().json()
        except httpx.TransportError:
            self._note(kind, "unanswered", nodes, before_ms, duration_s * 1000 + RESTART_MS, **more)
            return before_ms
        start_ms, end_ms = fault["start_ms"], fault["end_ms"]
        self._pen.note(
            "outage", kind=kind, by="api", nodes=nodes, start_ms=[start_ms] * 2, end_ms=[end_ms] * 2, **more
        )
        if kind in NOT_SAMPLING:
            self._stopped_until_ms |= Counter(dict.fromkeys(nodes, end_ms))
            if BASE in nodes:
                self._api.wait_until(end_ms)
        return start_ms

    def _kill(self, nodes: list[int], once_frozen: Callable[[], object] | None = None) -> None:
        before_ms, pids = self._api.now_ms(), self._pids(self._running(nodes))
        if once_frozen:
            self._signal(list(pids.values()), signal.SIGSTOP)
            once_frozen()
        self._signal(list(pids.values()), signal.SIGKILL)
        self._await_successors(pids)
        self._note("crash", "SIGKILL", list(pids), before_ms)

    def _kill_the_host(self) -> None:
        """The parent of all the node processes, which takes them with it."""
        before_ms, pids = self._api.now_ms(), self._pids(self._running(self._nodes))
        self._signal([max({_parent_of(pid) for pid in pids.values()})], signal.SIGKILL)
        self._await_successors(pids)
        self._note("crash", "SIGKILL of the host", self._nodes, before_ms)

    def _stop(self, nodes: list[int], for_s: float) -> None:
        before_ms, pids = self._api.now_ms(), self._pids(self._running(nodes))
        self._signal(list(pids.values()), signal.SIGSTOP)
        time.sleep(for_s)
        self._signal(list(pids.values()), signal.SIGCONT)
        if for_s == BRIEF_STOP_S:  # the clock waits, so this excuses nothing
            self._pen.note("outage", kind="delay", by="SIGSTOP", nodes=list(pids), start_ms=[before_ms] * 2,
                           end_ms=[before_ms] * 2)  # fmt: skip
            return
        for _ in self._api.attempts("the stopped nodes"):
            if all(f["end_ms"] is not None for f in self._api.get("/emulator")["faults"]):
                break
        self._note("pause", "SIGSTOP", list(pids), before_ms)

    def _note(
        self, kind: str, by: str, nodes: list[int], before_ms: int, more_ms: int = RESTART_MS, **more: int
    ) -> None:
        span_ms = [before_ms, self._api.later_ms() + more_ms]
        self._pen.note("outage", kind=kind, by=by, nodes=nodes, start_ms=span_ms, end_ms=span_ms, **more)

    def _await_successors(self, pids: dict[int, int]) -> None:
        for _ in self._api.attempts("the killed processes to be replaced"):
            new = self._pids(list(pids))
            if all(new.get(node, pid) != pid for node, pid in pids.items()):
                return

    def _running(self, nodes: list[int]) -> list[int]:
        """Those that no earlier fault has stopped, or is about to."""
        now_ms = self._api.now_ms()
        return [node for node in nodes if node == BASE or self._stopped_until_ms[node] < now_ms]

    def _pids(self, nodes: list[int]) -> dict[int, int]:
        """Of those that have a process just now."""
        pids = {}
        for node in nodes:
            with suppress(FileNotFoundError, ValueError):
                pids[node] = int((self._pid_folder / f"{node}.pid").read_text())
        return pids

    def _signal(self, pids: list[int], number: signal.Signals) -> None:
        """Only ever to a child or a grandchild of our own run."""
        for pid in pids:
            if self._run_pid in (_parent_of(pid), _parent_of(_parent_of(pid))):
                with suppress(ProcessLookupError):
                    os.kill(pid, number)


def _parent_of(pid: int) -> int:
    """0 if there is no such process."""
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    except (FileNotFoundError, ProcessLookupError):
        return 0
