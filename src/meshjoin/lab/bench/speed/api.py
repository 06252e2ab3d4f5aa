"""What consoles and programs read most, by one client and then by a crowd, once the run has ended.

Every reply is compared with the run's folder, and the folder with the promises.
"""

import json
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from itertools import cycle
from pathlib import Path
from typing import Any, NamedTuple

from meshjoin.lab.bench.speed.clients import Request, ask
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.lab.served import ServedSimulation
from meshjoin.scenario.model import Scenario
from meshjoin.verify.record import Record, Report, read_record

REPEATS = 10
CROWD = 8


class Read(NamedTuple):
    """`said` and `true` give the same thing, from a reply and from the run."""

    said: Callable[[bytes], object]
    true: Callable[[Record], object]


def _reports_said(reports: Iterable[dict[str, Any]]) -> list[tuple[object, ...]]:
    return [(r["report"], r["query"], r["window_start_ms"], r["revision"], r["status"]) for r in reports]


def _reports(reports: Iterable[Report]) -> list[tuple[object, ...]]:
    return [(r.report, r.query, r.window_start, r.revision, r.status) for r in reports]


def _events(body: bytes) -> Iterator[dict[str, Any]]:
    return (
        json.loads(line.removeprefix(b"data:")) for line in body.splitlines() if line.startswith(b"data:")
    )


def _newest(record: Record) -> dict[str, int]:
    """By query, the last word on its newest window."""
    return {r.query: r.report for r in sorted(record.reports, key=lambda r: (r.window_end, r.report))}


READS = {
    "/status": Read(
        lambda body: json.loads(body)["windows"], lambda record: sum(not r.revision for r in record.reports)
    ),
    "/queries": Read(
        lambda body: {q["name"]: q["latest"]["report"] for q in json.loads(body) if q["latest"]}, _newest
    ),
    "/matches": Read(
        lambda body: {each["report"]["query"]: each["report"]["report"] for each in json.loads(body)}, _newest
    ),
    "/latest?limit=20": Read(
        lambda body: _reports_said(json.loads(body)), lambda record: _reports(record.reports[-20:])
    ),
    "/reports?limit=1000": Read(
        lambda body: _reports_said(json.loads(body)), lambda record: _reports(record.reports[:1000])
    ),
    "/stream?follow=false": Read(
        lambda body: _reports_said(_events(body)), lambda record: _reports(record.reports)
    ),
}


def measure(scenario: Scenario, run: Path) -> Timings:
    requests = [Request(path) for path in READS] * REPEATS
    with closing(ServedSimulation(scenario, run)) as mesh:
        mesh.advance_to_the_end()
        by_crowd = {clients: ask(mesh.access, requests, clients) for clients in (1, CROWD)}
    record, rows, problems = read_record(run), [], []
    for clients, replies in by_crowd.items():
        for path, read in READS.items():
            own = [reply for asked, reply in zip(cycle(READS), replies) if asked == path]
            what = path if clients == 1 else f"{path}, among {clients} clients"
            rows.append(Timing(what, [reply.seconds for reply in own], f"{len(own[0].body) / 1000:,.0f} kB"))
            answers = {(reply.status, reply.body) for reply in own}
            if any(status != 200 or read.said(body) != read.true(record) for status, body in answers):
                problems.append(f"{what} does not agree with the run's folder")
    return Timings(rows, (*problems, *broken_promises(scenario, run)))


SUITE = suite("Reading from the API", measure)
