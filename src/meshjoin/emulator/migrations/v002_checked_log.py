"""The log's entries have checksums, the fingerprint covers the whole scenario, and no query is suspended."""

import json
import marshal
import struct
from collections.abc import Iterator
from hashlib import blake2s
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.emulator.log_entries import Entry, framed
from meshjoin.emulator.migrations import Step
from meshjoin.emulator.migrations.earlier_orders import as_catalog
from meshjoin.emulator.migrations.earlier_scenarios import Rules, as_then, fingerprint_2, read_by
from meshjoin.scenario.fingerprint import another_scenario
from meshjoin.scenario.kept import KEPT_NAME, as_kept
from meshjoin.scenario.model import Scenario

_LENGTH = struct.Struct("<I")


def migrate(step: Step) -> None:
    if not (scenario := read_by(Rules.VERSION_1, step.scenario)):
        raise another_scenario(step.run)
    (step.draft / KEPT_NAME).write_bytes(as_kept(scenario))
    step.facts["tables"] = list(scenario.deployment.settings.tables)
    if step.log:
        step.write_log(framed(marshal.dumps(entry)) for entry in _changed(step.log, scenario))
    if (path := step.run / "queries.json").exists():
        records = [
            {k: v for k, v in each.items() if k != "suspended"} for each in json.loads(path.read_text())
        ]
        (step.draft / path.name).write_text(json.dumps(records, indent=1) + "\n")
    if (path := step.run / "reports.parquet").exists():
        reports = pq.read_table(path)
        pq.write_table(
            reports.append_column("failure", pa.nulls(len(reports), pa.string())), step.draft / path.name
        )


def _changed(log: Path, scenario: Scenario) -> Iterator[Entry]:
    state: Entry = {}
    for entry in _entries(log):
        if "scenario" in entry:
            if entry["scenario"] != _fingerprint_1(scenario):
                raise another_scenario(log.parent)
            entry["scenario"] = fingerprint_2(scenario)
        state |= entry
        yield entry | {"orders": []} if "orders" in entry else entry
    if state.get("orders"):
        copy, orders = as_catalog(
            state["orders"], log.with_name("base.sqlite"), _wiped_by_ms(state, scenario)
        )
        yield {"confirmed": [copy], "orders": orders}


def _wiped_by_ms(state: Entry, scenario: Scenario) -> int:
    """When the run stopped, if that was inside a wipe of its base."""
    now_ms = state.get("now_ms", 0)
    for start_ms, end_ms, kind, nodes, _ in *map(as_then, scenario.faults), *state.get("outages", ()):
        if kind == "wipe" and 0 in nodes and start_ms <= now_ms and (end_ms is None or now_ms < end_ms):
            return int(now_ms)
    return 0


def _entries(path: Path) -> Iterator[Any]:
    """The last may be torn."""
    with path.open("rb") as file:
        while len(head := file.read(_LENGTH.size)) == _LENGTH.size:
            (length,) = _LENGTH.unpack(head)
            if len(data := file.read(length)) < length:
                return
            try:
                yield marshal.loads(data)
            except (ValueError, EOFError, TypeError):
                raise OSError(f"{path} is damaged before byte {file.tell()}") from None


def _fingerprint_1(scenario: Scenario) -> str:
    deployment, settings = scenario.deployment, scenario.deployment.settings
    parts = (
        [(station.node, station.kind, station.x, station.y) for station in deployment.stations],
        [(query.sql, query.submit_ms, query.drop_ms) for query in scenario.queries],
        [tuple(as_then(fault)) for fault in scenario.faults],
        (settings.warmup_ms, settings.finish_ms, settings.hardware.flash_bytes),
    )
    digest = blake2s(repr(parts).encode())
    for _, trace in sorted(scenario.readings.items()):
        digest.update(trace.ts.astype("<i8").tobytes() + trace.values.astype("<i2").tobytes())
    return digest.hexdigest()
