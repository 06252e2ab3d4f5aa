"""Turns a drill into a scenario and a run folder, so that any verifier of runs can judge it.

The folder has the store's reports and rows, which must be just what the clients got. Each report is dated
by when the client got it.
"""

import json
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from meshjoin.emulator.gateways.export import export
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.service.folder import Folder
from tests.outside.failover.drill import as_played
from tests.outside.wall_clock.clients import RECORD_NAME, ROWS_NAME

ALIKE = "query", "query_id", "revision", "status", "excluded", "rows"


def gather(scenario, out, site=None):
    """Writes `played` and `run`. Returns where the clients' record and the store differ.

    Only the scenario's own faults are in `played`, so no mishap of the emulator excuses anything."""
    (run := out / "run").mkdir()
    played = as_played(scenario, site := site or out / "site", out)
    settings = played.deployment.settings
    export(read_scenario(scenario), Folder.open(site), out / "mesh", run, settings.finish_ms)
    write_scenario(replace(played, folder=out / "played"))
    (run / "run.json").write_text(json.dumps({"strategy": "auto", "speed": 1}))
    is_owed = (pc.field("window_end") <= settings.duration_ms) & (
        pc.field("reported_at") <= settings.finish_ms
    )
    reports, came_ms = pq.read_table(run / "reports.parquet").filter(is_owed), {}
    problems = list(_compare_reports(out, reports, came_ms))
    times = [
        came_ms.get(number, 1 << 62) - settings.start_unix_ms for number in reports["report"].to_pylist()
    ]
    dated = reports.rename_columns({"reported_at": "stamped_at"}).append_column(
        "reported_at", pa.array(times)
    )
    pq.write_table(dated, run / "reports.parquet")
    for path in (run / "rows").iterdir():
        pq.write_table(rows := pq.read_table(path).filter(pc.field("report").isin(reports["report"])), path)
        problems += _compare_rows(out, rows)
    return problems


def _compare_reports(out, reports, came_ms):
    places, before = {number: at for at, number in enumerate(reports["report"].to_pylist())}, 0
    with (out / RECORD_NAME).open() as record:
        for got in map(json.loads, record):
            if got["follows"] != before:
                yield f"report {got['report']} does not follow {before}"
            if (before := got["report"]) in places:
                came_ms[before] = int(1000 * got["came_s"])
                (stored,) = reports.slice(places.pop(before), 1).to_pylist()
                if not _are_alike(got, stored):
                    yield f"report {before} is not as it is stored"
    yield from (f"report {number} never came" for number in places)


def _are_alike(got, stored):
    return (
        all(got[name] == stored[name] for name in ALIKE)
        and all(got[f"{name}_ms"] == stored[name] for name in ("window_start", "window_end"))
        and sorted(each["node"] for each in got["missing"]) == sorted(stored["missing"])
        and [(gap["node"], gap["start_ms"], gap["end_ms"]) for gap in got["gaps"]]
        == [tuple(gap.values()) for gap in stored["gaps"]]
    )


def _compare_rows(out, rows):
    numbers, firsts, counts = np.unique(rows["report"], return_index=True, return_counts=True)
    for number, first, count in zip(numbers, firsts, counts, strict=True):
        stored, path = rows.slice(first, count).remove_column(0), out / ROWS_NAME / f"{number}.parquet"
        if not (path.exists() and pq.ParquetFile(path).read(stored.column_names).equals(stored)):
            yield f"the rows of report {number} are not as they are stored"
