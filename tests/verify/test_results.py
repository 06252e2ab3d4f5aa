"""Random queries of every shape, as the base answers and exports them, against the verifier's truth.

There is no mesh here. The base is handed each window's readings, at first without those of some nodes.
"""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.results.published import Published
from meshjoin.base.results.publisher import Publisher, Statement, UnsavedEvidence
from meshjoin.query.boxes import Readings
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import PRESETS, Workload
from meshjoin.scenario.model import Fault
from meshjoin.store.store import Store
from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth
from meshjoin.verify.verdict import verify
from tests.support.publishing import published

RECIPE = replace(PRESETS["small"], nodes=30, queries=20, stream_share=0.15, warmup_s=300, duration_s=420)
FIRST_MS, REVISED_MS = 440_000, 460_000


def readings_of(scenario, nodes, from_ms, to_ms):
    deployment, parts = scenario.deployment, []
    for node in sorted(nodes):
        ts, values = scenario.readings[node].ts, scenario.readings[node].values
        padded = np.pad(values, [(0, 0), (0, deployment.width - values.shape[1])])
        rows = np.column_stack([np.full(len(ts), deployment.index_of[node]), ts, padded])
        parts.append(rows[(from_ms <= ts) & (ts < to_ms)])
    rows = np.concatenate(parts)
    return Readings(rows[:, 0], rows[:, 1], rows[:, 2:])


def publish_twice(scenario, run, late):
    deployment, truth = scenario.deployment, Truth(scenario, saved=None)
    store = Store(run / "base.sqlite", durable=False, now_ms=0)
    catalog, latest = Catalog(deployment, store), {}
    api, publisher = CatalogEdits(catalog, lambda query, others: [], False), Publisher(store, catalog)
    assert [api.submit(0, query.sql).reason for query in scenario.queries] == [None] * len(scenario.queries)
    questions = [understand(query, deployment.settings) for query in scenario.queries]
    everyone = set(scenario.readings)
    for now_ms, lacking, fresh in ((FIRST_MS, late, everyone - late), (REVISED_MS, set(), late)):
        statements = []
        for entry, question in zip(catalog.running, questions, strict=True):
            named = sorted(lacking.intersection(truth.ids[truth.meaning_of(question).sources].tolist()))
            for start_ms in question.owed_starts_ms:
                held = readings_of(scenario, everyone - lacking, start_ms, start_ms + question.size_ms)
                causes, previous = dict.fromkeys(named, "unreachable"), latest.get((entry, start_ms))
                statements.append(Statement(entry, start_ms, previous, causes, tuple(named), (), False, held))
        reports = published(
            publisher, now_ms, statements, UnsavedEvidence(readings_of(scenario, fresh, 0, now_ms), (), 0)
        )
        latest = {(s.entry, s.start_ms): report for s, report in zip(statements, reports, strict=True)}
    Published(run / "base.sqlite", deployment).export(run)


def write_what_the_emulator_would(scenario, run):
    """Every node speaks straight to the base, over links that lose nothing."""
    nodes = [station.node for station in scenario.deployment.stations[1:]]
    frames = [
        {
            "queued_us": us - 60_000,
            "start_us": us,
            "src": node,
            "dst": 0,
            "data": b"",
            "ack": False,
            "heard": [0],
        }
        for number, node in enumerate(nodes)
        for us in [425_000_000 + 100_000 * number]
    ]
    saved = [
        {"node": node, "ts": ts} for node, trace in scenario.readings.items() for ts in trace.ts.tolist()
    ]
    for name, rows in (("frames", frames), ("saved", saved)):
        pq.write_table(pa.Table.from_pylist(rows), run / f"{name}.parquet")
    (run / "run.json").write_text(json.dumps({"strategy": "ship-all", "speed": None}))
    (run / "memory.csv").write_text(
        "node,peak_ram_bytes,peak_flash_bytes\n" + "".join(f"{n},0,0\n" for n in nodes)
    )


@pytest.mark.parametrize(("workload", "seed"), [(Workload.EVERYDAY, 1), (Workload.NEIGHBOURS, 2)])
def test_the_base_and_the_verifier_agree(tmp_path, workload, seed):
    scenario = build_scenario(replace(RECIPE, workload=workload, seed=seed), Path())
    late = set(sorted(scenario.readings)[::7])
    links = {ends: 1.0 for s in scenario.deployment.stations[1:] for ends in ((0, s.node), (s.node, 0))}
    settings = replace(scenario.deployment.settings, deadline_ms=150_000)
    scenario = replace(
        scenario,
        deployment=replace(scenario.deployment, settings=settings),
        links=links,
        faults=(Fault(430_000, 450_000, "sleep", tuple(late)),),
    )
    publish_twice(scenario, tmp_path, late)
    write_what_the_emulator_would(scenario, tmp_path)
    verdict = verify(scenario, tmp_path)
    assert verdict.broken() == {}
    assert verdict.delivery.revisions > 20
