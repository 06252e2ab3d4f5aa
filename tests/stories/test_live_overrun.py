"""On a live base, with real threads and a real sandbox, a query that overruns delays no other."""

from meshjoin.base.catalog.queries import INSTALL_MS
from tests.support.overruns import ENDLESS, MEDIAN
from tests.support.served import eventually, live_mesh

WINDOW_MS, DEADLINE_MS = 30_000, 60_000


def test_a_query_that_overruns_says_so_and_the_others_are_on_time_meanwhile(tmp_path):
    with live_mesh(tmp_path) as mesh, mesh.client() as client:
        assert client.submit(MEDIAN).admitted
        eventually(lambda: client.latest("middle"))
        assert client.submit(ENDLESS).admitted
        submitted = client.latest()[-1].report
        [failed, *_] = eventually(lambda: list(client.reports("endless")))
        assert (failed.status, failed.rows) == ("incomplete", 0) and "processor time" in failed.failure
        for name in ("flood", "middle"):  # for any report that was held up
            eventually(lambda name=name: client.query(name).latest.window_end_ms > failed.reported_at_ms)
        endless = client.query("endless")
        assert endless.state == "running"
        # The emulator's clock waits for a base that is busy, so being on time does not show that it was not.
        stuck_from_ms = endless.submitted_ms + INSTALL_MS + 2 * WINDOW_MS + DEADLINE_MS
        for name in ("flood", "middle"):
            reports = [report for report in client.reports(name, submitted) if report.revision == 0]
            assert len(reports) >= 10
            assert sum(stuck_from_ms < r.reported_at_ms < failed.reported_at_ms for r in reports) >= 3
            assert max(r.reported_at_ms - r.window_end_ms for r in reports) <= DEADLINE_MS
