"""A crowd reads from the API while the mesh runs against the wall clock, and one client times the reports.

The mesh runs for as long without the crowd first. Its nodes are simulated on the base's own loop, so that has
less time to spare than a real base's. Every page must be as it is without the crowd, and hold the rows of the
report's Parquet file. The stream is compared with the run's folder, and the folder with the promises.
"""

import json
import multiprocessing
import sys
import time
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from itertools import count, cycle
from multiprocessing.synchronize import Barrier
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from meshjoin.lab.bench.speed.clients import PATIENCE_S
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.lab.served import ServedSimulation
from meshjoin.scenario.model import Scenario
from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from meshjoin.serve.host import THREAD_SWITCH_S
from meshjoin.serve.schemas import Report
from meshjoin.serve.values import plain
from meshjoin.verify.record import read_record

POLLERS, PAGERS = 180, 20  # a poller asks once a second, and a pager never rests
CLIENTS_IN_A_PROCESS = 60
PAGE_ROWS = 1_000
PHASE_S = 60  # of mesh time, without the crowd and then with it
FULL_SIZE = 900  # nodes, which run at real speed. Fewer run as many times faster
ORDINARY = "/latest?limit=1", "/reports?after={after}", "/queries", "/status", "/matches"


class Reply(NamedTuple):
    path: str
    seconds: float
    status: int
    checksum: int


def measure(scenario: Scenario, run: Path) -> Timings:
    settings, speed = scenario.deployment.settings, max(FULL_SIZE / len(scenario.deployment.stations), 1)
    groups = [range(at, at + CLIENTS_IN_A_PROCESS) for at in range(0, POLLERS, CLIENTS_IN_A_PROCESS)]
    context, size = multiprocessing.get_context("spawn"), len(groups) + 2
    with (
        closing(ServedSimulation(scenario, run, processes=None)) as mesh,
        ProcessPoolExecutor(size, context, Barrier.wait, (context.Barrier(size),)) as pool,
        Client(mesh.access.url, mesh.access.viewer_token) as client,
    ):
        started = [pool.submit(_signed, mesh.access) for _ in range(size)]  # which has them import this
        mesh.advance(max(settings.duration_ms // 1000 - 4 * PHASE_S, settings.warmup_ms // 1000 + PHASE_S))
        earlier, _, _ = list(client.reports()), client.matches(), [each.result() for each in started]
        paged = sorted(earlier, key=lambda report: -report.total_rows)[:PAGERS]
        access, after, began_ms = mesh.access, earlier[-1].report, mesh.now_ms
        began_s, crowded_s, ended_s = (time.monotonic() + n * PHASE_S / speed for n in range(3))
        watched = pool.submit(_watch, access, after, ended_s)
        polled = [pool.submit(_poll, access, after, group, crowded_s, ended_s) for group in groups]
        paging = pool.submit(_page, access, paged, crowded_s, ended_s)
        lags_s = list(_keep_pace(mesh, began_s, speed))
        polls, pages = [reply for each in polled for reply in each.result()], paging.result()
        arrivals, problems = watched.result(), list(_wrong_pages(client, access, paged, pages))
        mesh.advance_to_the_end()
    published = [report.report for report in read_record(run).reports if report.report > after]
    if [number for number, *_ in arrivals] != published[: len(arrivals)]:
        problems.append("the stream does not agree with the run's folder")
    problems += {f"{reply.path} was answered with {reply.status}" for reply in polls if reply.status != 200}
    due_s = {number: began_s + (at_ms - began_ms) / 1000 / speed for number, at_ms, _ in arrivals}
    rows = []
    for is_crowded, company in enumerate(("alone", "among the crowd")):
        delays_s = [at_s - due_s[n] for n, _, at_s in arrivals if (due_s[n] >= crowded_s) == is_crowded]
        rows.append(_timing(f"a report, from when it was due, {company}", delays_s))
        rows.append(_timing(f"the clock's lag, {company}", np.array_split(lags_s, 2)[is_crowded].tolist()))
    for kind in (path.partition("?")[0] for path in ORDINARY):
        rows.append(_timing(kind, [reply.seconds for reply in polls if reply.path.startswith(kind)]))
    rows.append(_timing(f"a page of up to {PAGE_ROWS:,} rows", [reply.seconds for reply in pages]))
    rows.append(_timing("any request but a page", [reply.seconds for reply in polls]))
    return Timings(rows, (*problems, *broken_promises(scenario, run)))


def _timing(what: str, seconds: Sequence[float]) -> Timing:
    return Timing(what, seconds, f"p99 {1000 * np.percentile(seconds or [0], 99):.0f} ms")


def _keep_pace(mesh: ServedSimulation, began_s: float, speed: float) -> Iterator[float]:
    """Gives how far behind it is after each tenth of a second."""
    before_s = sys.getswitchinterval()
    sys.setswitchinterval(THREAD_SWITCH_S)
    for step in range(1, 2 * 10 * PHASE_S + 1):
        time.sleep(max((due_s := began_s + step / 10 / speed) - time.monotonic(), 0))
        mesh.advance(0.1)
        yield time.monotonic() - due_s
    sys.setswitchinterval(before_s)


def _watch(access: Access, after: int, until_s: float) -> list[tuple[int, int, float]]:
    """Of each report: its number, the mesh time of its publication, and when it came."""
    arrivals = []
    with closing(_connect(access)) as http:
        http.request("GET", f"/api/v1/stream?after={after}", headers=_signed(access))
        stream = http.getresponse()
        while time.monotonic() < until_s:
            if (line := stream.readline()).startswith(b"data:"):
                report = json.loads(line.removeprefix(b"data:"))
                arrivals.append((report["report"], report["reported_at_ms"], time.monotonic()))
    return arrivals


def _poll(access: Access, after: int, seeds: Sequence[int], from_s: float, until_s: float) -> list[Reply]:
    def one_client(seed: int) -> Iterator[Reply]:
        dice = Random(seed)
        with closing(_connect(access)) as http:
            for due_s in count(from_s + dice.random()):
                time.sleep(max(due_s - time.monotonic(), 0))
                yield _get(http, access, dice.choice(ORDINARY).format(after=after))
                if max(due_s + 1, time.monotonic()) > until_s:
                    return

    return _together([one_client(seed) for seed in seeds])


def _page(access: Access, reports: Sequence[Report], from_s: float, until_s: float) -> list[Reply]:
    def one_client(number: int) -> Iterator[Reply]:
        time.sleep(max(from_s - time.monotonic(), 0))
        with closing(_connect(access)) as http:
            for path in cycle(_pages_of(reports[number % len(reports)])):
                yield _get(http, access, path)
                if time.monotonic() > until_s:
                    return

    return _together([one_client(number) for number in range(PAGERS)])


def _together(clients: Sequence[Iterator[Reply]]) -> list[Reply]:
    with ThreadPoolExecutor(len(clients)) as threads:
        return [reply for replies in threads.map(list[Reply], clients) for reply in replies]


def _pages_of(report: Report) -> list[str]:
    offsets = range(0, max(report.total_rows, 1), PAGE_ROWS)
    return [f"/reports/{report.report}/rows?offset={at}&limit={PAGE_ROWS}" for at in offsets]


def _wrong_pages(
    client: Client, access: Access, paged: Sequence[Report], pages: Sequence[Reply]
) -> Iterator[str]:
    with closing(_connect(access)) as http:
        for path, checksum in {(reply.path, reply.checksum) for reply in pages}:
            if _get(http, access, path)[2:] != (200, checksum):
                yield f"{path} was another page among the crowd"
    for report in paged:
        file = pyarrow.parquet.read_table(pa.BufferReader(client.download(report.report, "parquet")))
        if list(client.rows(report.report)) != plain(file.to_pylist()):
            yield f"the pages of report {report.report} are not its file's rows"


def _connect(access: Access) -> HTTPConnection:
    """Lighter than httpx, so that the clients' own work is little of what is timed."""
    return HTTPConnection(access.host, access.port, timeout=PATIENCE_S)


def _signed(access: Access) -> dict[str, str]:
    return {"Authorization": f"Bearer {access.viewer_token}"}


def _get(http: HTTPConnection, access: Access, path: str) -> Reply:
    began_s = time.perf_counter()
    http.request("GET", f"/api/v1{path}", headers=_signed(access))
    body = (response := http.getresponse()).read()
    return Reply(path, time.perf_counter() - began_s, response.status, zlib.crc32(body))


SUITE = suite("A crowd of clients, while the mesh runs", measure)
