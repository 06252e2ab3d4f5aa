"""What removing final windows above the floor gains, while a dead node holds that floor."""

from meshjoin.base.results import windows
from meshjoin.base.retention import Keeping
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, line_of, summary


def test_the_store_stops_growing(monkeypatch):
    monkeypatch.setattr(windows.Windows, "_horizon_ms", lambda *_: 300_000)
    wet = summary("wet", "SELECT avg(saturation) FROM soil")
    mesh = line_of("base", "rain rain", "soil soil", seconds=9_000).running(FLASH_FLOOD, TOTAL, wet)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("crash", 2)
    counts = []
    for at_s in 3_000, 6_000, 9_000:
        base = mesh.run_to(at_s).base
        while base.retention.step(1000 * at_s, Keeping(600_000)):
            pass
        sql = "SELECT (SELECT count(*) FROM reports), (SELECT sum(length(data)) FROM readings)"
        counts.append(base.store.read(lambda db, sql=sql: db.execute(sql).fetchone()))
    print(counts)
    assert mesh.reports()
    assert counts[-1] < counts[1]
