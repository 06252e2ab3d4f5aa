"""The doubts that nodes have stated of their stamps."""

from contextlib import closing

from meshjoin.deployment import DAY_MS
from meshjoin.store.doubts import Doubt, DoubtKeeper, DoubtReader
from meshjoin.store.retention import remove_before
from meshjoin.store.store import Store
from tests.support.known_issues import known_issue, promised


@known_issue("doubts-grow")
def test_they_go_with_the_reports_and_readings_that_they_bear_on(tmp_path):
    with closing(Store(tmp_path / "base.sqlite", False, 0)) as store:
        DoubtKeeper(store).take([Doubt(1, 0, 60_000, 2_000), Doubt(1, 90 * DAY_MS, 91 * DAY_MS, 2_000)])
        for at_ms in 0, 91 * DAY_MS:
            store.add_audit(at_ms, "{}")
        assert remove_before(store, 60 * DAY_MS, 0, [])
        kept = DoubtReader(store.read).all()
        assert kept[-1, 1] == 90 * DAY_MS
        promised(len(kept) == 1, kept)
