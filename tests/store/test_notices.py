"""What a store tells the operator at a start, when nothing need be wrong."""

from contextlib import closing
from datetime import UTC, datetime, timedelta

from meshjoin.store import paths
from meshjoin.store.store import Store


def test_a_start_on_a_restored_store_gives_dates_and_does_not_read_like_damage(tmp_path):
    def time_of(time_ms):
        return datetime(2026, 3, 1, tzinfo=UTC) + timedelta(milliseconds=time_ms)

    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.note_lost("anything, so that it has a commit")
    paths.remove(paths.log_of(path))
    with closing(Store(path, False, 51_773_000, time_of=time_of)) as store:
        _, rebuilt, started = (notice.text for notice in store.notices())
    assert "base.commits was missing" in rebuilt and "normal after a restore" in rebuilt
    assert "started at 2026-03-01 14:22:53 UTC" in started
