"""Loads a base that runs in real time, and measures whether its reports and its answers stay prompt.

Heavy clients ask for explanations, previews and downloads without a pause, from a process of their own.
Ordinary requests are sent on a fixed schedule, and are timed from when they were due. So a base that stalls
is charged for every request that the stall has held up, and not for one only.
"""

import multiprocessing
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import cycle
from pathlib import Path
from random import Random
from typing import get_args

import numpy as np

from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.write import write_scenario
from meshjoin.serve import schemas
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError

WARMUP_S = 300
ORDINARY_PER_S = 20
ORDINARY_THREADS = 64
RECENT_REPORTS = 120
GOAL_P99_MS = 200
LOOK_EVERY_S = 0.5

Timings = dict[str, list[float]]
"""In ms, by kind of request."""


@dataclass(frozen=True)
class Figures:
    ordinary: Timings
    heavy: Timings
    delays_ms: list[int]  # of each first report, from its window's end
    incomplete: int
    late: int  # after the deadline, or naming a source as late
    rows: int

    @property
    def p99_ms(self) -> float:
        return float(np.percentile(np.concatenate(list(self.ordinary.values())), 99))

    @property
    def meets_the_goal(self) -> bool:
        return bool(self.delays_ms) and not self.late and self.p99_ms <= GOAL_P99_MS


@contextmanager
def storm_in_real_time(folder: Path, nodes: int, seconds: int) -> Iterator[Path]:
    """The flood authority's 40 queries in a storm. Yields the run's folder."""
    recipe = replace(PRESETS["storm"], nodes=nodes, warmup_s=WARMUP_S, duration_s=WARMUP_S + seconds + 300)
    write_scenario(build_scenario(recipe, folder / "scenario"))
    arguments = ["run", folder / "scenario", "--out", folder / "run", "--speed=1"]
    command = [sys.executable, "-m", "meshjoin.cli.main", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not _has_reported(folder / "run"):
                if process.poll() is not None:
                    raise ChildProcessError("the run has ended before its first report")
                time.sleep(LOOK_EVERY_S)
            yield folder / "run"
        finally:
            process.send_signal(signal.SIGINT)


def measure(folder: Path, clients: int, seconds: float) -> Figures:
    """Judges the windows that ended under load, so afterwards it waits for the last of them."""
    with (
        Client.for_run(folder) as client,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
    ):
        after, deadline_ms = client.latest()[-1].report, client.deployment().deadline_ms
        heavy = pool.submit(_work_hard, folder, clients, seconds)
        ordinary = _ask_on_schedule(client, seconds)
        until_ms, heavy_timings = client.status().now_ms, heavy.result()
        while any(_lags(query, until_ms) for query in client.queries()):
            time.sleep(LOOK_EVERY_S)
        first = [r for r in client.reports(after=after) if not r.revision and r.window_end_ms <= until_ms]
    delays_ms = [report.reported_at_ms - report.window_end_ms for report in first]
    late = sum(
        delay_ms > deadline_ms or any(missing.cause == "late" for missing in report.missing)
        for report, delay_ms in zip(first, delays_ms, strict=True)
    )
    incomplete, rows = sum(bool(report.missing) for report in first), sum(report.rows for report in first)
    return Figures(ordinary, heavy_timings, delays_ms, incomplete, late, rows)


def _has_reported(folder: Path) -> bool:
    try:
        with Client.for_run(folder) as client:
            return bool(client.latest())
    except (FileNotFoundError, ApiError):
        return False


def _lags(query: schemas.Query, until_ms: int) -> bool:
    if query.state != "running" or not (query.latest and query.advance_ms):
        return False
    return query.latest.window_end_ms + query.advance_ms <= until_ms


def _ask_on_schedule(client: Client, seconds: float) -> Timings:
    """What a console and a script keep asking for."""
    name = client.queries()[0].name
    requests: dict[str, Callable[[], object]] = {
        "status": client.status,
        "queries": client.queries,
        "one query": lambda: client.query(name),
        "latest reports": lambda: client.latest(limit=40),
        "one query's reports": lambda: client.latest(name, limit=20),
    }
    timings: Timings = defaultdict(list)

    def ask(kind: str, due_s: float) -> None:
        requests[kind]()
        timings[kind].append((time.monotonic() - due_s) * 1000)

    with ThreadPoolExecutor(ORDINARY_THREADS) as threads:
        asked, began_s = [], time.monotonic()
        for number, kind in zip(range(int(seconds * ORDINARY_PER_S)), cycle(requests)):
            time.sleep(max(0, (due_s := began_s + number / ORDINARY_PER_S) - time.monotonic()))
            asked.append(threads.submit(ask, kind, due_s))
    for each in asked:
        each.result()
    return dict(timings)


def _work_hard(folder: Path, clients: int, seconds: float) -> Timings:
    timings: Timings = defaultdict(list)
    until_s = time.monotonic() + seconds

    def work(number: int) -> None:
        """Each client keeps to one kind of work, so that none of the kinds ever rests."""
        dice, (kind, ask) = Random(number), list(HEAVY.items())[number % len(HEAVY)]
        with Client.for_run(folder) as client:
            while (began_s := time.monotonic()) < until_s:
                ask(client, dice)
                timings[kind].append((time.monotonic() - began_s) * 1000)

    with ThreadPoolExecutor(max(clients, 1)) as threads:
        list(threads.map(work, range(clients)))
    return dict(timings)


def _download(client: Client, dice: Random) -> None:
    recent = client.latest(limit=RECENT_REPORTS)
    [report] = dice.choices(recent, [1 + each.total_rows for each in recent])
    client.download(report.report, dice.choice(get_args(schemas.Format)))


def _explain(client: Client, dice: Random) -> None:
    client.explain(dice.choice(client.queries()).name)


def _preview(client: Client, dice: Random) -> None:
    query = dice.choice(client.queries())
    client.preview(query.sql.replace(query.name, f"draft_{dice.getrandbits(32)}", 1))


HEAVY = {"download": _download, "explain": _explain, "preview": _preview}
