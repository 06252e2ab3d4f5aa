"""What a restart reads from a store, and what it refuses to read."""

import sqlite3
from contextlib import closing

import pytest

from meshjoin.base.results.published import Published
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.store import Store
from tests.support.mesh import deployment_of
from tests.support.stores import WINDOW_MS, publish


def test_only_recent_windows_whose_last_word_is_not_final_are_open(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)
    firsts = [publish(store, window, missing=[7, 8]) for window in range(5)]
    _, _, revised = (
        publish(store, window, 10 * WINDOW_MS, revision=1, missing=missing)
        for window, missing in ((0, [7]), (3, []), (4, [7]))
    )
    assert store.open_reports(since_ms=firsts[1].window_end) == [firsts[1], firsts[2], revised]
    assert len(store.open_reports(since_ms=0)) == 4


def test_state_comes_back_as_it_was_put_whether_bytes_or_not(tmp_path):
    states = {"bytes": b"[1]", "nothing": b"", "text": "12", "list": [1, None]}
    with closing(Store(tmp_path / "base.sqlite", durable=False, now_ms=0)) as store:
        for key, state in states.items():
            store.put_state(key, state)
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)
    assert {key: store.state(key) for key in (*states, "never")} == states | {"never": None}


def write_a_store_with_no_version(path):
    with closing(sqlite3.connect(path)) as db:
        db.execute("CREATE TABLE reports (report INTEGER PRIMARY KEY)")


@pytest.mark.parametrize(
    ("write", "complaint"),
    [
        (write_a_store_with_no_version, "schema version 0, and this meshjoin reads only version"),
        (lambda path: path.write_text("node,ts\n" * 100), "is not a database"),
    ],
)
def test_a_file_of_another_version_is_refused_and_left_as_it_was(tmp_path, write, complaint):
    write(path := tmp_path / "base.sqlite")
    before = path.read_bytes()
    with pytest.raises(UnreadableStore, match=complaint):
        Store(path, durable=False, now_ms=0)
    with pytest.raises(UnreadableStore, match=complaint):
        Published(path, deployment_of("base")).reports()
    assert path.read_bytes() == before
