"""A join that the base has made goes on by digests, in mid-window."""

from tests.support.calibration import BY_FACTOR, calibrated, left_out
from tests.support.rolling_joins import NEAR


def test_a_dead_gauge_keeps_its_word_that_it_was_dry():
    """Nodes cannot divide, so the base joins the first text."""
    select = f"SELECT r.node, sum(mm * factor) {NEAR} {BY_FACTOR.replace('GROUP', 'WHERE mm > 8 GROUP')}"
    mesh = calibrated(select.replace("*", "/"), (1, 1.5), (2, 1.5), (3, 1.5))
    mesh.run_to(500).measure(rain=0)
    mesh.run_to(1_000).measure(rain=9)
    mesh.run_to(1_260).fault("crash", 1)
    sql = mesh.base.catalog.latest("q").sql.replace("/", "*")
    assert mesh.run_to(1_400).base.catalog_api.replace(1_400_000, sql, at_once=True).admitted
    assert left_out(mesh) == [(1, 1_230_000, 2_100_000)]
