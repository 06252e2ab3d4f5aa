"""A stored text is planned anew at each start, and another version may plan it differently."""

from dataclasses import replace

import pytest

from meshjoin.base.results.published import Published
from meshjoin.planner.compiler import compile_plan, served_by
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.logical import Matches
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox import session
from meshjoin.query.sandbox.process import CRASHED, QueryFailed
from meshjoin.wire.messages import Hole
from tests.support.mesh import FLASH_FLOOD, summary
from tests.support.offline import END_MS, START_MS, Offline, as_tuples, workload_of
from tests.support.replanning import GAUGES, SUM, as_it_is, misread, restart_as, too_narrow, upgraded

LISTING = "SELECT node, ts FROM rain WHERE mm > 8"


def unsummarised(query, deployment):
    return replace(query, blocks=(replace(query.blocks[0], result=Matches()),), over_partials=None)


def assert_fetched_and_right(base):
    assert set(base.step()) == set(base.sources)
    for node in base.sources:
        base.take_log(node)
    base.step()
    last = {report.window_start: report for report in base.reports()}
    assert [report.status for report in last.values()] == ["complete"] * 2
    assert all(base.rows(report) == base.truth(report) for report in last.values())


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize(
    ("select", "before", "after"),
    [(SUM, as_it_is, unsummarised), (SUM, too_narrow, as_it_is), (LISTING, too_narrow, as_it_is)],
)
def test_evidence_vouches_only_for_the_block_that_it_was_gathered_for(
    tmp_path, monkeypatch, select, before, after, is_reported
):
    base = Offline(tmp_path, GAUGES, summary("q", select))
    restart_as(before, base, monkeypatch)
    base.take_batch([1, 2])
    base.step(cut_off=[3] * is_reported)
    base.save()
    assert len(confirmed := base.reports()) == 2 * is_reported
    restart_as(after, base, monkeypatch)
    assert_fetched_and_right(base)
    assert base.reports()[: len(confirmed)] == confirmed


@pytest.mark.parametrize("before", [as_it_is, too_narrow])
@pytest.mark.parametrize("select", [SUM, LISTING, "SELECT DISTINCT node FROM rain WHERE mm > 8"])
def test_what_a_version_with_no_digests_stored_is_proved_again(tmp_path, monkeypatch, select, before):
    base = upgraded(tmp_path, monkeypatch, misread(select), before)
    for node in base.step():
        base.take_log(node)
    base.step()
    assert [report.status for report in base.reports()] == ["complete"] * 6
    assert all(base.rows(report) == base.truth(report) for report in base.reports())


@pytest.mark.parametrize("has_returned", [False, True])
def test_its_totals_stay_if_the_logs_no_longer_hold_their_readings(tmp_path, monkeypatch, has_returned):
    base = upgraded(tmp_path, monkeypatch, misread(SUM), as_it_is, cut_off=[3])
    published = base.reports()
    for node in 1, 2:
        base.intake.take_fact(node, Hole(node, START_MS, END_MS, True))
    if has_returned:
        base.take_log(3)
    base.step(cut_off=[] if has_returned else [3])
    assert base.reports() == published and len(published) == 6


def test_or_until_their_sources_can_be_asked(tmp_path, monkeypatch):
    base = upgraded(tmp_path, monkeypatch, misread(SUM), as_it_is, cut_off=[3])
    published = base.reports()
    base.take_log(1)
    base.step(cut_off=[2, 3])
    assert base.reports() == published
    base.take_log(2)
    base.take_log(3)
    base.step()
    assert [report.status for report in base.reports()[6:]] == ["complete"] * 6


@pytest.mark.parametrize(("before", "after"), [(as_it_is, unsummarised), (too_narrow, as_it_is)])
def test_nor_does_a_plan_that_the_mesh_still_runs_serve_the_new_block(tmp_path, before, after):
    base = Offline(tmp_path, GAUGES, summary("q", SUM))
    workload, query = base.workload, base.catalog.entry(1).query
    old, new = ({1: version(query, base.deployment)} for version in (before, after))
    was, now = (place(workload, each, Strategy.PATH, 60_000) for each in (old, new))
    log = compile_plan(workload, was, 60_000, (), b"").log
    assert served_by(workload, old, was, log) and served_by(workload, new, now, log) == {}


def test_the_rows_of_a_plain_listing_stay_when_it_is_planned_as_another_kind(tmp_path, monkeypatch):
    base = Offline(tmp_path, ("rain soil soil",), FLASH_FLOOD)
    base.take_batch([1, 2])
    base.step(cut_off=[3])
    confirmed = [base.rows(report) for report in base.reports()]
    monkeypatch.setattr(Answerer, "_as_pair_listing", lambda _: None)
    base.restart()
    base.archive = Published(tmp_path / "base.sqlite", base.deployment)
    base.take_log(3)
    base.step()
    firsts, revisions = base.reports()[:2], base.reports()[2:]
    assert [base.rows(report) for report in firsts] == confirmed and all(confirmed)
    for rows, revision in zip(confirmed, revisions, strict=True):
        added = as_tuples(base.archive.rows(revision))
        assert sorted(rows + added, key=repr) == base.rows(revision) == base.truth(revision)


def test_a_crash_of_the_sandbox_does_not_change_what_a_text_means(monkeypatch):
    """It would be taken to say that the interval must be read as a number."""
    sql, ask = summary("q", "SELECT node FROM rain WHERE ts > INTERVAL 5 SECONDS"), session.ask

    def crash_once(*arguments, **options):
        monkeypatch.setattr(session, "ask", ask)
        raise QueryFailed(CRASHED)

    monkeypatch.setattr(session, "ask", crash_once)
    with pytest.raises(QueryError, match=CRASHED):
        plan_query(sql, workload_of(*GAUGES).deployment)
