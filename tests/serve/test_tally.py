"""A tally that starts late knows what one that ran all along does, without reading every report."""

from meshjoin.base.results.published import Published
from meshjoin.serve.tally import RECENT_WINDOWS, Tally
from meshjoin.store.store import QueryRecord, Store
from tests.support.mesh import deployment_of
from tests.support.stores import publish


def test_totals_and_newest_windows_reach_back_beyond_the_recent_reports(tmp_path):
    store, windows = Store(tmp_path / "base.sqlite", durable=False, now_ms=0), 2 * RECENT_WINDOWS
    for number, name in enumerate(("flood", "paused"), start=1):
        store.put_query(QueryRecord(number, name, "", True, None, None, 0))
    long_ago = {"query": "paused", "query_id": 2}
    for window in (0, 1):
        publish(store, window, missing=[7], **long_ago)
    last_word, _ = (publish(store, window, revision=1, **long_ago) for window in (1, 0))
    *_, newest = (publish(store, window) for window in range(windows))

    tally = Tally(Published(tmp_path / "base.sqlite", deployment_of("base")))
    assert tally.last_report == store.last_report - RECENT_WINDOWS
    tally.catch_up()
    assert (tally.newest("paused"), tally.newest("flood")) == (last_word, newest)
    assert tally.windows() == {"complete": windows, "incomplete": 2}
    assert tally.rows() == {"flood": 2 * windows, "paused": 8}
    assert tally.reports()["paused", "complete", True] == 2
