"""Retention bounds the store, and takes nothing that the base or a remaining report needs."""

import numpy as np
import pytest

from meshjoin.base.errors import Expired
from meshjoin.base.past.questions import Asked
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import QueryRecord, Store
from meshjoin.base.store.retention import expire
from tests.base.store.test_store import WINDOW_MS, publish
from tests.stories.mesh import FLASH_FLOOD, STORM, deployment_of, line_of, query

NOTHING_NEEDED_MS = 2**50


@pytest.fixture
def archive(store):
    store.put_query(QueryRecord(1, "flood", "", True, None, None, 0))
    return Archive(store.database, deployment_of("base"))


def test_a_window_stays_whole_until_its_last_revision_is_old(store, archive):
    firsts = [publish(store, window, missing=[7]) for window in range(3)]
    revision = publish(store, 1, at_ms=20 * WINDOW_MS, revision=1)
    expire(store, 10 * WINDOW_MS, NOTHING_NEEDED_MS)
    assert (archive.reports(), archive.kept_from_ms()) == ([*firsts[1:], revision], WINDOW_MS)


def test_when_all_is_gone_no_window_is_owed_again_and_no_number_is_used_again(store, archive):
    for window in range(3):
        last = publish(store, window)
        store.add_readings(np.array([[1, window * WINDOW_MS, 5]]))
    expire(store, 10 * WINDOW_MS, NOTHING_NEEDED_MS)
    assert (archive.reports(), archive.last_expired(), archive.totals()[0].reports) == ([], last.report, 3)
    assert (store.last_window_start(1), store.next_report, store.last_chunk) == (last.window_start, 4, 3)


def test_the_file_stops_growing(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)
    store.put_query(QueryRecord(1, "flood", "", True, None, None, 0))
    archive, random, sizes_bytes = (
        Archive(store.database, deployment_of("base")),
        np.random.default_rng(1),
        [],
    )
    for day in range(8):
        with store.transaction():
            for window in range(300 * day, 300 * (day + 1)):
                publish(store, window)
                store.add_readings(
                    np.insert(random.integers(0, 999, (100, 2)), 1, window * WINDOW_MS, axis=1)
                )
                store.add_batches(window * WINDOW_MS, window * WINDOW_MS, bytes(200))
        while expire(store, 300 * day * WINDOW_MS, NOTHING_NEEDED_MS):
            pass
        sizes_bytes.append(archive.size_bytes())
    assert sizes_bytes[0] * 1.2 < sizes_bytes[2] and sizes_bytes[-1] < sizes_bytes[2] * 1.05


def keeping_nothing(mesh, until_s):
    """Every report that is published meanwhile, with how many rows it had when it was new."""
    seen = {}
    while mesh.now_s < until_s:
        mesh.run_to(mesh.now_s + 30)
        for report in mesh.reports():
            assert len(mesh.archive.rows(report)) == report.rows
            seen[report.report] = report
        while mesh.base.expire(round(mesh.now_s * 1000)):
            pass
    return list(seen.values())


@pytest.mark.slow
def test_windows_that_wait_for_a_source_outlive_any_retention_and_a_restart():
    mesh = line_of("base", "rain", "soil", seconds=3_300).running(FLASH_FLOOD, query("long", size_s=900))
    mesh.measure(**STORM)
    seen = keeping_nothing(mesh, 1_000)
    mesh.fault("sleep", 2, for_s=1_200)
    seen += keeping_nothing(mesh, 2_100)
    assert mesh.story_of(1_020) == [(0, {2: "unreachable"})] and not mesh.story_of(240)
    mesh.fault("crash", 0, for_s=10)
    seen += keeping_nothing(mesh, 3_600)
    reports = sorted({report.report: report for report in seen}.items())
    windows = {(r.query, r.window_start // 1000): (r.total_rows, r.missing) for _, r in reports}
    assert windows == {("flash_flood", s): (9, []) for s in range(240, 3_540, 30)} | {
        ("long", s): (90 * 90, []) for s in (900, 1_800)
    }
    assert sum(report.revision == 0 for _, report in reports) == len(windows)
    assert not mesh.story_of(1_020) and mesh.archive.kept_from_ms() > 1_800_000


def test_what_is_gone_is_said_to_be_gone_and_never_given_as_empty():
    mesh = line_of("base", "rain", "soil", seconds=1_200).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    first = mesh.run_to(1_300).reports()[0]
    asked = Asked("SELECT count(*) FROM rain", 300_000, 360_000)
    question = mesh.base.past.ask(1_300_000, asked)
    mesh.base.expire(1_300_000)
    assert mesh.archive.kept_from_ms() == asked.from_ms
    mesh.run_until(lambda: mesh.base.past.get(question.id).state == "complete")
    assert mesh.archive.answer_to(question.id).column(0).to_pylist() == [6]
    mesh.base.expire(1_300_000)
    assert "retention has removed" in mesh.base.past.ask(1_300_000, asked).reason
    with pytest.raises(Expired):
        mesh.archive.rows(first)
