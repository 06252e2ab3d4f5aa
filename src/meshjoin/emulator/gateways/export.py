"""Writes an emulated deployment as a run folder, for the verifier. Its base and its emulator may go on."""

import json
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import replace
from functools import reduce
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.results.published import Published
from meshjoin.deployment import FOR_EVER_MS, Deployment
from meshjoin.emulator.board import Usage
from meshjoin.emulator.gateways.driver import NOTES_NAME, Notes
from meshjoin.emulator.gateways.field import played_on
from meshjoin.emulator.gateways.records import RECORDS_NAME, Leg, legs_in, outages_of, unwired_ms
from meshjoin.emulator.log_entries import entries
from meshjoin.emulator.radio_time import frames_schema, write_spans
from meshjoin.emulator.run_folder import FRAMES, ROW_GROUP_ROWS, SAVED, ParquetStream
from meshjoin.emulator.stamp_files import NOTED, write_stamps
from meshjoin.scenario.fingerprint import require_scenario
from meshjoin.scenario.model import Fault, Scenario, Trace
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.service.folder import WARMED_UP, Folder
from meshjoin.service.restored import BACKUPS_ENDED, GIVEN_QUERIES
from meshjoin.service.shared_records import stored_audit, whole_audit
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.snapshot import Snapshot


def export(
    scenario: Scenario, deployed: Folder, emulator: Path, run: Path, until_ms: int = 0, snapshots: int = 0
) -> Scenario:
    """Returns the scenario as it has happened, on the deployment's calendar. Raises OSError.

    It ends with the store's last commit, or at `until_ms` if that is later. Only the caller knows how many
    `snapshots` were put back: any further loss that no restore explains is the base's own fault."""
    with closing(Snapshot(deployed.store_path, deployed.key)) as snapshot:
        legs = legs_in(emulator / RECORDS_NAME)  # after the store, so that they hold all that it rests on
        if not legs or not all(leg.state["scenario"] for leg in legs):
            raise FileNotFoundError(
                f"{emulator} lacks the records of `meshjoin emulate`, which a verdict needs"
            )
        for noted in {leg.state["scenario"] for leg in legs}:
            require_scenario(emulator, noted, scenario)
        snapshot.copy_to(run / STORE_NAME)
    (archive := Published(run / STORE_NAME, deployed.deployment)).export(run)
    with closing(sqlite3.connect(run / STORE_NAME)) as db:
        stored = stored_audit(db)
    ended_ms, made = max(archive.progress()[0], until_ms), deployed.deployment
    played = played_on(scenario, deployed.switched_on_at(Notes.load(emulator / NOTES_NAME).switched_on_ms))
    played = _with_the_unbuilt(played, with_changes(made, archive.table_versions()))
    deployment = played.deployment
    gateways = set(deployment.registry.nodes_at(deployment.gateways))
    faults = [*played.faults, *outages_of(legs, tuple(deployment.index_of), ended_ms)]
    faults += [Fault(*span, "backhaul", (g,)) for g in gateways for span in unwired_ms(legs, {g}, ended_ms)]
    restored_ms = archive.state(BACKUPS_ENDED) or []
    losses = _other_losses_ms(archive, run, restored_ms)
    ends_ms = sorted([*restored_ms, *(kept_ms for kept_ms, _ in losses[:snapshots])])
    facts = {
        "strategy": "auto",
        "speed": 1,
        "program_failures": sum(leg.state.get("failures", 0) for leg in legs),
        "removed_before_ms": archive.floor().windows_ms,
        "first_fleet": made.registry.nodes,
        "unwired_ms": (apart_ms := unwired_ms(legs, gateways, ended_ms)),
        "undone_ms": list(_undone_ms(ends_ms, apart_ms, run)),
        "restored_ms": [found_ms for _, found_ms in losses[snapshots:]],
        "given_queries": [
            *(archive.state(GIVEN_QUERIES) or ()),
            *(query.name for query in (*deployed.queries, *scenario.queries)),
        ],
    }
    (run / "run.json").write_text(json.dumps(facts))
    (run / AUDIT_NAME).write_bytes(whole_audit(deployed, stored))
    _write_memory(legs, deployment.registry.nodes, run)
    settings = replace(
        deployment.settings,
        warmup_ms=archive.state(WARMED_UP) or made.settings.warmup_ms,
        duration_ms=ended_ms,
        drain_ms=0,
        must_last_season=made.settings.must_last_season and ended_ms >= deployment.settings.duration_ms,
    )
    if settings.radio.is_sampled:
        spans = (entry.get("spans", ()) for entry in entries(emulator / RECORDS_NAME))
        write_spans(spans, run, replace(deployment, settings=settings))
    return replace(
        played,
        deployment=replace(deployment, settings=settings, lookups=made.lookups),
        queries=(),
        faults=tuple(fault for fault in faults if fault.start_ms <= ended_ms),
        readings=_write_long_records(played, emulator / RECORDS_NAME, run, ended_ms),
    )


def _other_losses_ms(archive: Published, run: Path, backups_ended_ms: list[int]) -> list[tuple[int, int]]:
    """Each time that a gateway showed the store to have gone back: to when, and when that was found."""
    reports = pq.read_table(run / "reports.parquet", columns=["report", "reported_at"]).to_pydict()
    reported_ms, losses = dict(zip(*reports.values(), strict=True)), list[tuple[int, int]]()
    for epoch in archive.epochs():
        kept_ms, known_ms = reported_ms.get(epoch.kept, 0), [*backups_ended_ms, *(ms for ms, _ in losses)]
        if not any(kept_ms <= ms <= epoch.began_ms for ms in known_ms):
            losses.append((kept_ms, epoch.began_ms))
    return losses


def _undone_ms(
    ends_ms: Iterable[int], apart_ms: list[tuple[int, int]], run: Path
) -> Iterator[tuple[int, int]]:
    """From the end of each backup, until a gateway had met the base that made the next report."""
    reported_ms = pq.read_table(run / "reports.parquet", columns=["reported_at"])[0].to_numpy()
    for end_ms in ends_ms:
        next_ms = reported_ms[reported_ms > end_ms].min(initial=FOR_EVER_MS)
        yield (
            end_ms,
            max([end_ms, *(int(min(until_ms, next_ms)) for ms, until_ms in apart_ms if ms <= next_ms)]),
        )


def _with_the_unbuilt(scenario: Scenario, known: Deployment) -> Scenario:
    """A node that was added, and that the scenario lacks, is one that has never had power."""
    own = scenario.deployment
    tables = {**own.settings.tables, **known.settings.tables}
    unbuilt = [replace(each, is_absent=False) for each in known.stations if each.node not in own.index_of]
    stations = tuple(sorted([*own.stations, *unbuilt], key=lambda each: each.node))
    silence = {
        each.node: Trace(np.zeros(0, np.int64), np.zeros((0, len(tables[each.kind].columns)), np.int16))
        for each in unbuilt
        if each.kind in tables
    }
    return replace(
        scenario,
        deployment=replace(own, stations=stations, settings=replace(own.settings, tables=tables)),
        readings={**scenario.readings, **silence},
        faults=(*scenario.faults, *(Fault(0, None, "crash", (each.node,)) for each in unbuilt)),
    )


def _write_long_records(scenario: Scenario, path: Path, run: Path, ended_ms: int) -> dict[int, Trace]:
    """Returns what the sensors measured, which a storm may have changed."""
    frames = ParquetStream(run / "frames.parquet", frames_schema(FRAMES, scenario.deployment.settings.radio))
    saved = ParquetStream(run / "saved.parquet", NOTED if scenario.air.drift_ppm else SAVED)
    traces = {node: Trace(each.ts, each.values.copy()) for node, each in scenario.readings.items()}
    for entry in entries(path):
        frames.rows += (frame for frame in entry.get("frames", ()) if frame[1] <= 1000 * ended_ms)
        saved.rows += (reading for reading in entry.get("saved", ()) if reading[1] <= ended_ms)
        for node, ts, values in entry.get("measured", ()):
            traces[node].values[traces[node].ts.searchsorted(ts)] = values
        for stream in (stream for stream in (frames, saved) if len(stream.rows) >= ROW_GROUP_ROWS):
            stream.flush()
            stream.spool.flush()
    for stream in frames, saved:
        stream.close()
        stream.spool.flush()
    if scenario.air.drift_ppm:
        write_stamps(run, pq.read_table(run / "saved.parquet"))
        return traces
    once = pq.read_table(run / "saved.parquet").group_by(SAVED.names).aggregate([])  # an audit repeats some
    pq.write_table(once, run / "saved.parquet")
    return traces


def _write_memory(legs: list[Leg], nodes: list[int], run: Path) -> None:
    lives = [leg.state["usage"] for leg in legs if "usage" in leg.state]
    peaks = {
        node: reduce(Usage.followed_by, (Usage(*each.get(node, ())) for each in lives), Usage())
        for node in nodes
    }
    rows = [{"node": node, **used._asdict()} for node, used in peaks.items()]
    pyarrow.csv.write_csv(pa.Table.from_pylist(rows), run / "memory.csv")
