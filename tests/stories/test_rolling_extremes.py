"""A rolling join of minima and maxima, whose digests hold only one end of what its condition reads."""

from tests.support.mesh import columns_of, summary
from tests.support.rolling_joins import NEAR

PEAKS = f"SELECT r.node, max(r.mm) {NEAR} WHERE r.mm > 0.3 * (100 - s.saturation) GROUP BY 1"


def test_a_gauge_that_was_wet_early_in_a_window_meets_a_probe_that_is_wet_late():
    mesh = columns_of("base", "relay relay", "rain soil rain", "soil rain soil", seconds=150)
    mesh.running(summary("q", PEAKS, "HOPPING (SIZE 45 SECONDS, ADVANCE BY 15 SECONDS)"), strategy="path")
    mesh.run_to(255).measure(at=[7], rain=15)
    mesh.run_to(297.5).measure(at=[7], rain=0)
    mesh.measure(at=[5, 6], rain=15, soil=97)
    mesh.keeps_every_promise()
    assert [(report.status, report.total_rows) for report in mesh.reports(270)] == [("complete", 2)]
