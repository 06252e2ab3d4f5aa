"""A backlog of 200 windows, of which the first hundred fail."""

import pytest

from meshjoin.base.results.publisher import Publisher, Statement, UnsavedEvidence
from meshjoin.query.sandbox.process import QueryFailed
from tests.support.answering import START_MS, TOTALS, WEST, Base, ByHand
from tests.support.catchments import readings

WINDOWS, FAILING = 200, 100


def work_off(folder, monkeypatch, fail):
    """How many of the failing windows were tried, and all the reports."""
    base, workers, tried = Base(folder / "base.sqlite"), ByHand(), []
    base.submit(TOTALS)
    [entry], publisher = base.catalog.running, Publisher(base.store, base.catalog, workers)
    rows = entry.answerer.answer(readings(WEST))

    def answer(held, _):
        if len(held.ts):
            return rows
        tried.append(held)
        raise fail

    monkeypatch.setattr(entry.answerer, "answer", answer)
    statements = [
        Statement(entry, START_MS + 30_000 * n, None, {}, (), (), True, readings(*[WEST] * (n >= FAILING)))
        for n in range(WINDOWS)
    ]
    publisher.submit(10**7, statements, UnsavedEvidence(readings(), (), 0))
    workers.finish()
    return len(tried), list(publisher.publish(10**7).values())


def test_a_query_that_keeps_overrunning_catches_up_and_reports_every_window(tmp_path, monkeypatch):
    tried, reports = work_off(tmp_path, monkeypatch, QueryFailed("it needs more than 15 s of processor time"))
    assert tried < 20 and len(reports) == WINDOWS
    assert all(report.failure for report in reports[:FAILING])
    assert all(report.status == "complete" for report in reports[FAILING + tried :])


def test_errors_of_the_sql_itself_cost_no_other_window_its_try(tmp_path, monkeypatch):
    base = Base(tmp_path / "other.sqlite")
    base.submit("SELECT 1 // (mm - mm) FROM rain")
    with pytest.raises(QueryFailed) as caught:
        base.catalog.running[0].answerer.answer(readings(WEST))
    tried, reports = work_off(tmp_path, monkeypatch, caught.value)
    assert tried == FAILING and all(report.status == "complete" for report in reports[FAILING:])


@pytest.mark.parametrize(
    ("name", "has_threads", "tries"), [("q", True, 1), ("q", False, 1), ("other", True, 30)]
)
def test_a_text_that_overruns_makes_way_for_the_one_that_replaces_it(
    tmp_path, monkeypatch, name, has_threads, tries
):
    """After its first overrun it may get no thread, as other slow queries have them all."""
    base, workers, tried = Base(tmp_path / "base.sqlite"), ByHand(), []
    base.submit(TOTALS)
    [old], publisher = base.catalog.running, Publisher(base.store, base.catalog, workers)
    text = f"CREATE QUERY {name} AS SELECT count(*) FROM rain WINDOW TUMBLING (SIZE 30 SECONDS)"
    assert (base.api.replace if name == "q" else base.api.submit)(900_000, text).admitted

    def answer(held, _):
        tried.append(held)
        raise QueryFailed("it needs more than 15 s of processor time")

    monkeypatch.setattr(old.answerer, "answer", answer)
    statements = [
        Statement(entry, START_MS + 30_000 * n, None, {}, (), (), True, readings())
        for n, entry in enumerate([old] * 30 + base.catalog.running[-1:])
    ]
    publisher.submit(10**7, statements, UnsavedEvidence(readings(), (), 0))
    if not has_threads:
        del workers.queued[1:-1]
    workers.finish()
    *failed, new = publisher.publish(10**7).values()
    assert (len(tried), len(failed), new.status) == (tries, 30, "complete")
    assert not any(report.final for report in failed[tries:]), "they are tried later"
