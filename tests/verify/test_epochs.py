"""The verifier holds a base that has lost its store to what it told its readers."""

import json

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.store.store import Store
from meshjoin.verify.verdict import verify
from tests.support.epochs import in_a_storm, struck
from tests.support.mesh import FLASH_FLOOD
from tests.support.scenarios import fault, line


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_base_that_begins_no_epoch_is_faulted(kind, monkeypatch):
    monkeypatch.setattr(Store, "begin_epoch", lambda *_: None)
    assert "began no epoch" in str(struck(in_a_storm(FLASH_FLOOD), kind, 900).verdict().violations)


@pytest.mark.parametrize(
    ("kind", "shift_ms", "complaint"),
    [
        ("wipe", -30_000, "is lost, and no epoch says so"),
        ("wipe", 60_000, "says that it is past"),
        ("rollback", -30_000, "says that it is to come"),
        ("rollback", 60_000, "says that it is past"),
    ],
)
def test_so_is_one_that_announces_a_wrong_time(kind, shift_ms, complaint):
    (mesh := struck(in_a_storm(FLASH_FLOOD, seconds=1_200), kind, 1_000)).keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    facts["epochs"][0]["resumes_ms_by_query"]["flash_flood"] += shift_ms
    path.write_text(json.dumps(facts))
    assert complaint in str(verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations)


@pytest.mark.parametrize(("duration_s", "is_lost"), [(400, False), (900, True)])
def test_a_window_after_a_wipe_is_lost_only_once_it_is_due(tmp_path, duration_s, is_lost):
    """At 200 times the wall clock, the verifier cannot tell whether it ended before the wipe did."""
    sql = "CREATE QUERY late AS SELECT node, ts FROM rain WHERE mm > 500 WINDOW TUMBLING (SIZE 30 SECONDS)"
    scenario = line(1, duration_s, [fault("wipe", 250, 300, 0)], [ScheduledQuery("late", sql, 205_000)])
    simulation = Simulation(scenario, tmp_path)
    simulation.run_until(scenario.deployment.settings.finish_ms)
    simulation.finish()
    reports = pq.read_table(path := tmp_path / "reports.parquet")
    assert reports["window_end"][0].as_py() == 360_000
    pq.write_table(reports.filter(pc.field("query") != "late"), path)
    facts = tmp_path / "run.json"
    facts.write_text(json.dumps(json.loads(facts.read_text()) | {"speed": 200}))
    assert ("360 s: is lost, and no epoch says so" in str(verify(scenario, tmp_path).violations)) == is_lost


def test_it_demands_the_windows_of_a_dropped_query_that_outlived_the_wipe():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=450_000))
    [entry] = mesh.base.catalog.owing
    struck(mesh, "wipe", 400, for_s=60).keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    path.write_text(json.dumps(facts | {"outlived_wipe": [entry.record.id]}))
    assert "never reported" in str(
        verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations
    )
