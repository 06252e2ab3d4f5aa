"""Nodes that are added and retired while a mesh runs, in virtual time."""

from contextlib import closing
from dataclasses import replace

import duckdb
import pyarrow as pa
import pytest

from meshjoin.base.results.archive import Archive
from meshjoin.emulator.board import MESHJOIN
from meshjoin.scenario.model import ScenarioError
from meshjoin.service.fleet import Fleet
from meshjoin.store.store import Store
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, Mesh, deployment_of, summary
from tests.support.wired import Wired

WHOLE = deployment_of("base", "relay relay", "rain soil soil", "soil rain", seconds=900)
FIRST = replace(WHOLE, stations=WHOLE.stations[:6])
BESIDE = summary("beside", "SELECT r.node, r.ts, n.node AS other FROM rain r JOIN nodes n ON n.x >= r.x")
COUNT = summary(
    "counted", "SELECT n.node, count(s.ts) FROM nodes n LEFT JOIN soil s USING (node) GROUP BY ALL"
)
ROLLING = summary(
    "rolling",
    "SELECT node, count(*) FROM soil GROUP BY node",
    "HOPPING (SIZE 3 MINUTES, ADVANCE BY 1 MINUTE)",
)
PAIRS = """FROM rain r JOIN soil s ON (r.x - s.x) ** 2 + (r.y - s.y) ** 2 <= 200 ** 2
WHERE r.mm > 8 AND s.saturation >= 95"""
TRUTHS = {
    "flash_flood": f"SELECT r.node, r.ts, r.mm, s.node, s.ts {PAIRS}",
    "flags": f"SELECT DISTINCT r.node {PAIRS}",
    "total": f"SELECT count(*), sum(r.mm + s.saturation) {PAIRS}",
    "beside": "SELECT r.node, r.ts, n.node FROM rain r JOIN nodes n ON n.x >= r.x",
    "counted": "SELECT n.node, count(s.ts) FROM nodes n LEFT JOIN soil s USING (node) GROUP BY ALL",
    "rolling": "SELECT node, count(*) FROM soil GROUP BY node",
}


class Growing(Wired):
    def __init__(self, deployment, *arguments, **options):
        super().__init__(FIRST, *arguments, **options)

    def change(self, now_ms, how):
        _, key, path, _ = self._arguments
        self.kill_base()
        with closing(Store(path, False, 0, key)) as store:
            how(fleet := Fleet(FIRST, store))
            self._arguments = fleet.deployment, *self._arguments[1:]
        self.start_base(now_ms)
        self.base.desk.renew_for_the_fleet(now_ms)


def truth(mesh, report, present):
    stations, db = [s for s in WHOLE.stations if s.node in present], duckdb.connect()
    db.register("nodes", pa.Table.from_pylist([{"node": s.node, "x": s.x, "y": s.y} for s in stations]))
    for kind, column in ("rain", "mm"), ("soil", "saturation"):
        traces = {
            s.node: mesh.simulation.world.motes[s.node].sensor.trace for s in stations if s.kind == kind
        }
        rows = [
            {"node": node, "ts": int(ts), "v": int(value)}
            for node, trace in traces.items()
            for ts, [value] in zip(trace.ts, trace.values, strict=True)
            if report.window_start <= ts < report.window_end
        ]
        db.register(f"raw_{kind}", pa.Table.from_pylist(rows))
        db.sql(f"CREATE VIEW {kind} AS SELECT *, v * 0.1 AS {column} FROM raw_{kind} JOIN nodes USING (node)")
    return sorted(db.sql(TRUTHS[report.query]).fetchall())


@pytest.mark.parametrize("does_it_die", [False, True])
@pytest.mark.parametrize("strategy", ["auto", "at-base"])
def test_each_window_is_of_the_fleet_that_there_was_for_it(strategy, does_it_die):
    mesh = Mesh(WHOLE).noisy(3).with_software(replace(MESHJOIN, base=f"{__name__}:Growing"))
    mesh.running(FLASH_FLOOD, FLAGS, TOTAL, BESIDE, COUNT, ROLLING, strategy=strategy).measure(**STORM)

    def add(fleet):
        for station in reversed(WHOLE.stations[6:]):
            fleet.add(station.node, station.kind, station.x, station.y, {})

    mesh.run_to(400).base.change(400_000, add)
    mesh.run_to(700).base.change(700_000, lambda fleet: fleet.retire(4))
    if does_it_die:
        mesh.run_to(830).fault("crash", 4)
    archive = Archive(mesh.simulation.store_path, mesh.run_to(1_200).base._arguments[0])
    reports = archive.reports(limit=1 << 30)
    for name in TRUTHS:
        ends_ms = [report.window_end for report in reports if report.query == name]
        assert ends_ms == list(range(ends_ms[0], 1_140_001, 60_000 if name == "rolling" else 30_000))
    for report in reports:
        present = {*range(6 if report.window_end < 520_000 else 8)} - {
            4 if report.window_end >= 820_000 else None
        }
        table = archive.rows(report, whole_window=True)
        rows = [tuple(v for k, v in row.items() if k != "provisional") for row in table.to_pylist()]
        assert report.status == "complete" and report.reported_at - report.window_end <= 60_000, report
        assert sorted(rows) == truth(mesh, report, present), report
    assert 4 not in [node["node"] for node in mesh.base.base.desk.status(1_200_000)["nodes"]]


def test_an_id_is_never_used_again_and_a_column_keeps_its_type(tmp_path):
    stations = tuple(replace(each, static={"height": 5}) for each in FIRST.stations)
    with closing(Store(tmp_path / "base.sqlite", False, 0)) as store:
        (fleet := Fleet(replace(FIRST, stations=stations), store)).retire(5)
        for node, kind, cells in (
            (5, "soil", {}),
            (6, "snow", {}),
            (6, "soil", {"height": "5.5"}),
            (6, "soil", {"z": "1"}),
        ):
            with pytest.raises(ScenarioError):
                fleet.add(node, kind, 0, 0, cells)
        assert fleet.add(None, "soil", 1, 2, {"height": "7"}) == fleet.deployment.stations[6]
