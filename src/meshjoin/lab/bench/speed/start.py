"""A base is started on the store of a whole season, in a fresh process, until its API has answered.

No season is simulated. The run's reports and chunks are repeated, each time later, until they fill one. So
the store is as large as if the storm had never ended. The last repeat's rows must be those of the run.
"""

import multiprocessing
import sqlite3
import sys
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NoReturn, TypeVar

from meshjoin.base.program import Base
from meshjoin.base.results.published import Published
from meshjoin.base.retention import Keeping
from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.deployment import DAY_MS, FOR_EVER_MS, Deployment
from meshjoin.emulator.run_folder import key_of
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.bench.speed.clients import PATIENCE_S
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.scenario.model import Scenario
from meshjoin.serve.access import LOOPBACK, Access, reserve_port
from meshjoin.serve.client import Client, patiently
from meshjoin.serve.host import THREAD_SWITCH_S, NoEmulator
from meshjoin.serve.parts import in_a_thread
from meshjoin.serve.service import serve
from meshjoin.store.entries import position_of, put_position
from meshjoin.store.file import connect, connect_to_read, keep_checksum, with_checksum
from meshjoin.store.tables import Report, unpack_readings

T = TypeVar("T")

FULL_SIZE = 900  # nodes, which get a whole season. A smaller mesh gets a day
STARTS, TURNS = 3, 3


def measure(scenario: Scenario, run: Path) -> Timings:
    deployment, settings = scenario.deployment, scenario.deployment.settings
    simulation = Simulation(scenario, run, seed=scenario.seed)
    simulation.run_until(settings.finish_ms)
    simulation.finish()
    path, problems = simulation.store_path, list(broken_promises(scenario, run))
    with (archive := Published(path, deployment)).visit():
        largest = max(archive.latest_reports(), key=lambda report: report.total_rows)
        last = archive.latest_reports(limit=1)[0].report
    days = settings.season_days if len(deployment.stations) >= FULL_SIZE else 1
    period_ms = settings.duration_ms - settings.warmup_ms
    repeats = int(days * DAY_MS // period_ms)
    (path := run.with_name("season") / path.name).parent.mkdir()
    with closing(connect_to_read(simulation.store_path)) as db:
        db.execute("VACUUM INTO ?", [str(path)])
    repeat(path, deployment.width, period_ms, repeats)
    Published(path, deployment).recover(key_of(run))  # which makes its commit log
    now_ms, wanted = settings.finish_ms + repeats * period_ms, largest.report + repeats * last
    starts_s, turns_s = list[float](), list[float]()
    for _ in range(STARTS):
        seconds, rows, turns = time_a_start(deployment, path, key_of(run), now_ms, wanted)
        starts_s, turns_s = [*starts_s, seconds], turns_s + turns
        if rows != largest.total_rows:
            problems.append(f"report {wanted} has {rows} rows, and not {largest.total_rows}")
    note = f"{days:g} days: {last * (repeats + 1):,} reports in {path.stat().st_size / 1e9:.2f} GB"
    timings = [Timing("a start", starts_s, note), Timing("a turn of removing the oldest", turns_s)]
    return Timings(timings, tuple(problems))


def repeat(path: Path, width: int, period_ms: int, times: int) -> None:
    """Lengthens a store by repeating its contents so many times. Only the last day's chunks can be read."""
    with closing(connect(path, isolation_level=None)) as db:
        db.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -200000")
        keep_checksum(db)
        position, chunks = position_of(db), db.execute("SELECT * FROM readings").fetchall()
        reports = [Report._make(row[:-1]) for row in db.execute("SELECT * FROM reports")]
        db.execute("BEGIN")
        for time_ in range(1, times + 1):
            later_ms, later_chunks = time_ * period_ms, time_ * (chunks[-1][0] if chunks else 0)
            _add_reports(db, reports, time_, later_ms, later_chunks)
            for chunk, first_ms, last_ms, data in chunks:
                if (times - time_) * period_ms < DAY_MS:
                    moved = unpack_readings(data, width) + [0, later_ms, *[0] * width]  # noqa: RUF005
                    data = zlib.compress(moved.tobytes(), 1)
                row = chunk + later_chunks, first_ms + later_ms, last_ms + later_ms, data
                db.execute("INSERT INTO readings VALUES (?, ?, ?, ?)", row)
        later = times * reports[-1].report, times * period_ms
        db.execute("UPDATE newest SET report = report + ?, window_start = window_start + ?", later)
        db.execute("UPDATE clock SET written_ms = written_ms + ?", later[1:])
        put_position(db, position)
        db.execute("COMMIT")
        db.execute("PRAGMA journal_mode = WAL")


def _add_reports(
    db: sqlite3.Connection, reports: list[Report], time_: int, later_ms: int, chunks: int
) -> None:
    last, last_of = reports[-1].report, {report.query: report.report for report in reports}
    numbers = time_ * last
    moved = (
        each._replace(
            report=each.report + numbers,
            window_start=each.window_start + later_ms,
            window_end=each.window_end + later_ms,
            reported_at=each.reported_at + later_ms,
            after_chunk=each.after_chunk and each.after_chunk + chunks,
            upto_chunk=each.upto_chunk + chunks,
            follows=each.follows + numbers,
            follows_in_query=(each.follows_in_query or last_of[each.query] - last) + numbers,
        )
        for each in reports
    )
    db.executemany(f"INSERT INTO reports VALUES (?{', ?' * len(Report._fields)})", map(with_checksum, moved))
    db.execute("INSERT INTO answers SELECT report + ?, data FROM answers WHERE report <= ?", [numbers, last])


def time_a_start(
    deployment: Deployment, path: Path, key: bytes, now_ms: int, report: int
) -> tuple[float, int, list[float]]:
    """The seconds until the status and the queries have come, that report's rows, and the turns' seconds."""
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    with reserve_port(LOOPBACK, 0) as port, ours:
        access, began_s = Access.new(*port.getsockname()), time.monotonic()
        process = context.Process(target=_run, args=[theirs, access, deployment, key, path, now_ms])
        with theirs:
            process.start()
        try:
            with Client(access.url, access.viewer_token) as client:
                patiently(lambda: (client.status(), client.queries()), PATIENCE_S)
                seconds, rows = time.monotonic() - began_s, sum(1 for _ in client.rows(report))
            ours.send("go on")
            turns_s = ours.recv()
            process.join(PATIENCE_S)
            return seconds, rows, turns_s
        finally:
            process.kill()
            process.join()


class _Host:
    def __init__(self, deployment: Deployment, key: bytes, path: Path, now_ms: int) -> None:
        self.deployment = replace(deployment, settings=replace(deployment.settings, duration_ms=FOR_EVER_MS))
        self.store_path, self.now_ms, self._loop = path, now_ms, ThreadPoolExecutor(1)
        self._base = BaseWithRadio(self.deployment, key, path, "auto", now_ms, 0)
        self._base.step(now_ms)

    @property
    def emulator(self) -> NoReturn:
        raise NoEmulator

    def call(self, function: Callable[[Base, int], T]) -> T:
        return self._loop.submit(function, self._base, self.now_ms).result()


def _run(
    pipe: Connection, access: Access, deployment: Deployment, key: bytes, path: Path, now_ms: int
) -> None:
    def take_a_turn(base: Base, now_ms: int) -> float:
        while base.windows.reload():
            pass
        began_s, base.retention.heard_ms = time.monotonic(), now_ms
        assert base.retention.step(now_ms, Keeping(DAY_MS // 24))
        return time.monotonic() - began_s

    sys.setswitchinterval(THREAD_SWITCH_S)
    host = _Host(deployment, key, path, now_ms)
    stop = threading.Event()
    serving = in_a_thread(lambda: serve(host, access, None, None, stop))
    pipe.recv()
    pipe.send([host.call(take_a_turn) for _ in range(TURNS)])
    stop.set()
    serving.result()
    host.call(lambda base, _: base.close())


SUITE = suite("A start on a season's store", measure)
