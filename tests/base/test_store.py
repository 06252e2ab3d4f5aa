"""What a restart reads from a store that has been filling for a long time."""

from meshjoin.base.store import Report, Store

WINDOW_MS = 30_000


def publish(store, window, at_ms=None, revision=0, missing=(), query="flood", query_id=1):
    """A report of two rows. Unless told when, it comes the moment that its window ends."""
    start_ms, end_ms = window * WINDOW_MS, (window + 1) * WINDOW_MS
    times_ms, causes = (start_ms, end_ms, at_ms or end_ms), ["late"] * len(missing)
    number, final = store.last_report + 1, not missing
    report = Report(number, query_id, query, *times_ms, revision, list(missing), causes, 2, 2, 0, 0, final)
    report = report._replace(follows=store.last_report)
    store.add_report(report)
    return report


def test_only_recent_windows_whose_last_word_is_not_final_are_open(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)
    firsts = [publish(store, window, missing=[7, 8]) for window in range(5)]
    _, _, revised = (
        publish(store, window, 10 * WINDOW_MS, revision=1, missing=missing)
        for window, missing in ((0, [7]), (3, []), (4, [7]))
    )
    assert store.open_reports(since_ms=firsts[1].window_end) == [firsts[1], firsts[2], revised]
    assert len(store.open_reports(since_ms=0)) == 4
