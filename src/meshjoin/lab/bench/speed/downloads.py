"""The largest windows of a listing are fetched in each format, and compared with the verifier's own rows."""

import json
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from statistics import fmean

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from meshjoin.lab.bench.edits import Asking
from meshjoin.lab.bench.speed.clients import Request, ask
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.lab.served import ServedSimulation
from meshjoin.scenario.generate.queries import READINGS
from meshjoin.scenario.model import Scenario
from meshjoin.serve.client import Client
from meshjoin.serve.routes.reports import LARGEST_PAGE_ROWS
from meshjoin.serve.schemas import Report
from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth

LISTING = f"SELECT {READINGS} FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 400)"
COLUMNS = ["gauge", "gauge_ts", "mm", "probe", "probe_ts", "saturation"]
WINDOWS = 5
PAGES = "pages of JSON"


def _from_page(body: bytes) -> pa.Table:
    page = json.loads(body)
    return pa.table(dict(zip(page["columns"], zip(*page["rows"], strict=True), strict=True)))


def _from_geojson(body: bytes) -> pa.Table:
    properties = (feature["properties"] for feature in json.loads(body)["features"])
    return pa.Table.from_pylist([row for row in properties if "no_reading_node" not in row])


READERS: dict[str, Callable[[bytes], pa.Table]] = {
    "parquet": lambda body: pyarrow.parquet.read_table(pa.BufferReader(body)),
    "csv": lambda body: pyarrow.csv.read_csv(pa.BufferReader(body)),
    "geojson": _from_geojson,
    PAGES: _from_page,
}


def measure(scenario: Scenario, run: Path) -> Timings:
    rows, problems = [], []
    with closing(ServedSimulation(scenario, run)) as mesh:
        mesh.advance_to_the_end()
        with Client(mesh.access.url, mesh.access.operator_token) as client:
            complete = [report for report in client.reports() if report.status == "complete"]
        reports = sorted(complete, key=lambda report: -report.total_rows)[:WINDOWS]
        true_rows = _true_rows(scenario, reports)
        for form, read in READERS.items():
            mesh.stop_service()  # so that no window is found in the cache
            mesh.start_service()
            ask(mesh.access, [Request("/matches")])
            fetched = [ask(mesh.access, _requests(form, report)) for report in reports]
            for report, expected, replies in zip(reports, true_rows, fetched, strict=True):
                got = np.concatenate([_numbers(read(reply.body)) for reply in replies])
                if not np.array_equal(_sorted(got), expected):
                    problems.append(f"report {report.report} as {form} does not hold its window's rows")
            seconds = [sum(reply.seconds for reply in replies) for replies in fetched]
            size = fmean(sum(len(reply.body) for reply in replies) for replies in fetched)
            count = fmean(report.total_rows for report in reports)
            note = f"{count:,.0f} rows in {size / 1e6:.2f} MB, {count / fmean(seconds):,.0f} rows a second"
            rows.append(Timing(form, seconds, note))
    return Timings(rows, (*problems, *broken_promises(scenario, run)))


def _requests(form: str, report: Report) -> list[Request]:
    if form != PAGES:
        return [Request(f"/reports/{report.report}/download?format={form}")]
    return [
        Request(f"/reports/{report.report}/rows?offset={offset}&limit={LARGEST_PAGE_ROWS}")
        for offset in range(0, report.total_rows, LARGEST_PAGE_ROWS)
    ]


def _true_rows(scenario: Scenario, reports: Sequence[Report]) -> list[np.ndarray]:
    truth = Truth(scenario, saved=None)
    meaning = truth.meaning_of(understand(scenario.queries[0], scenario.deployment.settings))
    return [_sorted(np.array(truth.window_rows(meaning, each.window_start_ms), float)) for each in reports]


def _numbers(table: pa.Table) -> np.ndarray:
    return np.column_stack([np.array(table[name].to_pylist(), float) for name in COLUMNS])


def _sorted(rows: np.ndarray) -> np.ndarray:
    return rows[np.lexsort(rows.T)]


SUITE = suite("Downloads of one window's rows", measure, Asking((LISTING,)))
