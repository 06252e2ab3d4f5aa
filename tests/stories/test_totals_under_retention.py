"""A total of days that begins at once, and reaches back to a time which the store has let go."""

import pytest

from meshjoin.base.retention import Keeping
from tests.support.days import HOUR, TOTALS, slow_mesh
from tests.support.mesh import STORM, summary

EVERY = summary("every", "SELECT node, ts, mm FROM rain", "TUMBLING (SIZE 1 HOUR)")
LONG = summary("totals", TOTALS, "HOPPING (SIZE 2 DAYS, ADVANCE BY 1 HOUR)")


@pytest.fixture(autouse=True)
def unhurried(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)


def tidied(mesh, hour):
    mesh.run_to(hour * HOUR)
    while mesh.base.retention.step(mesh.simulation.now_ms, Keeping(1000 * HOUR * 20)):
        pass
    return mesh


def totals_to(mesh, hour):
    *_, report = (r for r in mesh.archive.reports(query="totals") if r.window_end == 1000 * HOUR * hour)
    return report, {row["node"]: list(row.values())[1] for row in mesh.archive.rows(report).to_pylist()}


def begun(hours=56):
    mesh = slow_mesh(hours, flash_bytes=20_000).running(EVERY)
    mesh.measure(**STORM)
    assert tidied(mesh, 50.2).base.store.floor.readings_ms > 1000 * HOUR * 28
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, LONG, at_once=True).admitted
    return mesh


def test_what_was_fetched_for_it_outlasts_a_restart_and_goes_when_its_windows_do():
    mesh = begun()
    floor_ms = mesh.base.store.floor.readings_ms
    assert totals_to(mesh.run_to(52.3 * HOUR), 52)[1] == dict.fromkeys([1, 2, 3], 48 * 12)
    mesh.fault("crash", 1)
    tidied(mesh, 52.6).fault("crash", 0, for_s=60)
    report, counts = totals_to(tidied(mesh, 54.5), 54)
    assert [(gap.node, gap.start_ms >= 1000 * HOUR * 52) for gap in report.gaps] == [(1, True)]
    assert counts[1] >= 46 * 12 and counts[2] == counts[3] == 48 * 12
    assert mesh.base.store.floor.readings_ms == floor_ms


def test_the_proof_of_readings_that_have_gone_does_not_count_again():
    mesh = slow_mesh(54, flash_bytes=20_000).running(EVERY)
    mesh.measure(**STORM)
    store = tidied(mesh, 40).base.store
    [*left] = store.read(lambda db: db.execute("SELECT * FROM recalled").fetchall())
    tidied(mesh, 50.2)
    for row in left:  # as when removal lags, or a record reaches over the floor
        store.write("INSERT OR IGNORE INTO recalled VALUES (?, ?, ?, ?, ?)", row)
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, LONG, at_once=True).admitted
    mesh.run_to(50.21 * HOUR).fault("partition", 1, for_s=2 * HOUR)
    mesh.run_to(50.6 * HOUR).fault("crash", 0, for_s=60)
    report, _ = totals_to(mesh.run_to(52 * HOUR), 51)
    assert report.gaps[0].node == 1 and report.gaps[0].end_ms > 1000 * HOUR * 28
    assert totals_to(mesh.run_to(53.5 * HOUR), 51)[1] == dict.fromkeys([1, 2, 3], 48 * 12)
