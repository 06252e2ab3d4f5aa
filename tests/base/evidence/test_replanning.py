"""A stored text is planned anew at each start, and another version may plan it differently."""

from dataclasses import replace

import pytest

from meshjoin.base.catalog import queries
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.base.evidence.upgrade import OLD_PLAN
from meshjoin.base.results.archive import Archive
from meshjoin.planner.compiler import compile_plan, served_by
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.logical import Matches
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox import session
from meshjoin.query.sandbox.process import CRASHED, QueryFailed
from tests.support.mesh import FLASH_FLOOD, summary
from tests.support.offline import Offline, as_tuples, workload_of

GAUGES = ("rain rain rain",)
SUM = "SELECT sum(mm) FROM rain WHERE mm > 8"
LISTING = "SELECT node, ts FROM rain WHERE mm > 8"


def as_it_is(query, deployment):
    return query


def unsummarised(query, deployment):
    return replace(query, blocks=(replace(query.blocks[0], result=Matches()),), over_partials=None)


def too_narrow(query, deployment):
    return replace(query, blocks=plan_query(query.sql.replace("> 8", "> 80"), deployment).blocks)


def restart_as(version, base, monkeypatch):
    def plan(sql, deployment, is_admitted):
        return version(plan_query(sql, deployment, is_admitted), deployment)

    monkeypatch.setattr(queries, "plan_query", plan)
    base.restart()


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


def upgraded(folder, monkeypatch, select, before, after, also_ran=False):
    """A version with no digests has stored a batch of two of the three gauges."""
    base, as_json = Offline(folder, GAUGES, summary("q", select)), Coverage.as_json

    def without_digests(batch):
        blocks = {key[:2]: how for key, how in batch.blocks.items()}
        results = {(key[:2], start_ms): rows for (key, start_ms), rows in batch.results.items()}
        return as_json(batch._replace(blocks=blocks, results=results))

    restart_as(before, base, monkeypatch)
    base.take_batch([1, 2])
    with monkeypatch.context() as old_version:
        old_version.setattr(Coverage, "as_json", without_digests)
        base.save()
    queries_then = {1: base.catalog.entry(1).query}
    queries_then |= {2: plan_query(summary("other", select), base.deployment)} if also_ran else {}
    placed = place(base.workload, queries_then, Strategy.PATH, 60_000)
    base.store.put_state(OLD_PLAN, compile_plan(base.workload, placed, 60_000, (), b"").log)
    restart_as(after, base, monkeypatch)
    return base


@pytest.mark.parametrize("select", [SUM, LISTING, "SELECT DISTINCT node FROM rain WHERE mm > 8"])
def test_what_a_version_with_no_digests_stored_still_counts(tmp_path, monkeypatch, select):
    """The logs may no longer hold those readings."""
    base = upgraded(tmp_path, monkeypatch, select, as_it_is, as_it_is)
    assert set(base.step()) == {3}
    base.take_log(3)
    base.step()
    assert [report.status for report in base.reports()] == ["complete"] * 2
    assert all(base.rows(report) == base.truth(report) for report in base.reports())


def test_but_not_for_a_block_of_another_kind(tmp_path, monkeypatch):
    assert_fetched_and_right(upgraded(tmp_path, monkeypatch, SUM, as_it_is, unsummarised))


@pytest.mark.parametrize("select", [SUM, LISTING])
def test_nor_for_one_with_other_conditions(tmp_path, monkeypatch, select):
    assert_fetched_and_right(upgraded(tmp_path, monkeypatch, select, too_narrow, as_it_is))


@pytest.mark.parametrize("select", [SUM, LISTING])
def test_nor_if_the_mesh_also_ran_the_right_fragment_for_another_query_or_release(
    tmp_path, monkeypatch, select
):
    base = upgraded(tmp_path, monkeypatch, select, too_narrow, as_it_is, also_ran=True)
    assert_fetched_and_right(base)


def test_the_verdict_is_kept_though_the_plan_and_the_version_change_again(tmp_path, monkeypatch):
    base = upgraded(tmp_path, monkeypatch, SUM, as_it_is, as_it_is)
    stored = list(base.store.evidence_since(0))
    restart_as(unsummarised, base, monkeypatch)
    restart_as(as_it_is, base, monkeypatch)
    assert set(base.step()) == {3} and list(base.store.evidence_since(0)) == stored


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
    base.archive = Archive(tmp_path / "base.sqlite", base.deployment)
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
