"""Publishes made-up reports to a store, and damages its file."""

import sqlite3
from contextlib import closing

from meshjoin.store.store import Report

PAGE_BYTES = 4096


def damage(path, part, written, read):
    """In the first page of a table or an index."""
    with closing(sqlite3.connect(path)) as db:
        [(page,)] = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [part])
    whole = path.read_bytes()
    at = whole.index(written, (page - 1) * PAGE_BYTES, page * PAGE_BYTES)
    path.write_bytes(whole[:at] + read + whole[at + len(read) :])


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
