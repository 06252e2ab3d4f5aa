"""A store whose texts a later release plans otherwise."""

from dataclasses import replace

from meshjoin.base.catalog import planning
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.base.results.publisher import LAST_UNPROVABLE
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.query.pushdown.driver import plan_query
from tests.support.mesh import summary
from tests.support.offline import Offline

GAUGES = ("rain rain rain",)
SUM = "SELECT sum(mm) FROM rain WHERE mm > 8"


def misread(select):
    """With a subquery, whose names `fc189c9` could take for others."""
    return f"{select} AND node NOT IN (SELECT node FROM nodes WHERE kind = 'soil')"


def as_it_is(query, deployment):
    return query


def too_narrow(query, deployment):
    return replace(query, blocks=plan_query(query.sql.replace("> 8", "> 80"), deployment).blocks)


def restart_as(version, base, monkeypatch):
    def plan(sql, deployment, is_admitted):
        return version(plan_query(sql, deployment, is_admitted), deployment)

    monkeypatch.setattr(planning, "plan_query", plan)
    base.restart()


def upgraded(folder, monkeypatch, select, before, cut_off=()):
    """A version with no digests has stored a batch of two of the three gauges, and its plan. It planned only
    the first text as `before` does. The others have that text's right fragment, and its wrong one."""
    texts = summary("q", select), summary("right", select), summary("wrong", select.replace("> 8", "> 80"))
    base, as_json = Offline(folder, GAUGES, *texts), Coverage.as_json

    def without_digests(batch):
        blocks = {key[:2]: how for key, how in batch.blocks.items()}
        results = {(key[:2], start_ms): rows for (key, start_ms), rows in batch.results.items()}
        return as_json(batch._replace(blocks=blocks, results=results))

    restart_as(lambda query, mesh: before(query, mesh) if query.name == "q" else query, base, monkeypatch)
    base.take_batch([1, 2])
    with monkeypatch.context() as old_version:
        old_version.setattr(Coverage, "as_json", without_digests)
        base.step(cut_off)
        base.save()
    queries_then = {entry.record.id: entry.query for entry in base.catalog.owing}
    placed = place(base.workload, queries_then, Strategy.PATH, 60_000)
    base.store.put_state("plan before digests", compile_plan(base.workload, placed, 60_000, (), b"").log)
    base.store.put_state(LAST_UNPROVABLE, b"%d" % base.store.last_report)
    restart_as(as_it_is, base, monkeypatch)
    return base
