"""A deployment's base restarts, with the plans that it has kept."""

import os
import pickle
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import pytest

from meshjoin.base import program
from meshjoin.base.catalog import kept_plans, planning, plans_apart, queries
from meshjoin.base.catalog.kept_plans import KeptPlans
from meshjoin.deployment import Lookup
from meshjoin.planner.workload import Workload
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, deployment_of, line_of, query, summary
from tests.support.offline import Offline

PAIRS = query("pairs", "DISTINCT r.node, s.node").replace(
    "TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"
)
DERIVED = summary("derived", "SELECT node, ts FROM rain WHERE ts > 5 AND md5(node::TEXT) < 'x'")
TEXTS = FLASH_FLOOD, FLAGS, TOTAL, PAIRS, DERIVED


def restarted(monkeypatch, program_mark=kept_plans.program_mark):
    """With ten queries. Returns the mesh, and how many were planned before the first turn."""
    monkeypatch.setattr(program, "RELOADS_FROM_MS", 0)
    texts = [summary(f"over_{mm}", f"SELECT node, ts FROM rain WHERE mm > {mm}") for mm in range(10)]
    mesh = line_of("base", "rain").running(*texts)
    mesh.measure(**STORM)
    mesh.run_to(295).fault("crash", 0, for_s=20)
    monkeypatch.setattr(kept_plans, "program_mark", program_mark)
    with patch.object(planning, "plan_query", side_effect=planning.plan_query) as planned:
        mesh.run_to(300).run_until(lambda: mesh.base)
    return mesh, planned.call_count


def test_a_base_that_restarts_plans_no_query_again(monkeypatch):
    mesh, planned = restarted(monkeypatch)
    assert not planned
    mesh.keeps_every_promise()


@known_issue("many-queries-start-slowly")
def test_an_upgraded_base_takes_its_first_turn_before_it_has_planned_every_query_again(monkeypatch):
    _, planned = restarted(monkeypatch, lambda: b"the next")
    promised(planned < 10, planned)


@pytest.fixture
def base(tmp_path):
    base = Offline(tmp_path, ("rain soil",), *TEXTS)
    KeptPlans(base._path).keep(base.catalog.owing)
    return base


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="one core")
def test_many_that_are_lacking_are_planned_alike_in_other_processes(base, monkeypatch):
    monkeypatch.setattr(plans_apart, "TEXTS_FOR_A_PROCESS", 2)
    with patch.object(planning, "plan_query", side_effect=planning.plan_query) as planned:
        assert queries.Catalog(base.deployment, base.store).known == base.catalog.known
    assert not planned.call_count


def test_one_by_a_calendar_is_kept_unless_its_zones_rules_now_give_another_grid(tmp_path, monkeypatch):
    window = "TUMBLING (SIZE 1 DAY, OFFSET 9 HOURS, TIME ZONE 'Europe/London')"
    undated = deployment_of("base", "rain soil", seconds=10**6)
    dated = replace(undated, settings=replace(undated.settings, start_unix_ms=1_800_000_000_000))
    monkeypatch.setattr("tests.support.offline.workload_of", lambda: Workload(dated))
    base = Offline(tmp_path, (), summary("day", "SELECT sum(mm) FROM rain", window))
    (plans := KeptPlans(base._path)).keep(base.catalog.owing)
    [kept] = plans.read(base.deployment, lambda _: []).values()
    assert kept.own_windows and kept == base.catalog.entry(1).query
    monkeypatch.setattr(kept_plans, "read_windows", lambda *_: replace(kept.windows, offset_ms=60_000))
    assert not plans.read(base.deployment, lambda _: [])


def test_they_hold_only_for_the_same_fleet_tables_and_program(base, monkeypatch):
    plans, same = KeptPlans(base._path), base.deployment
    assert plans.read(pickle.loads(pickle.dumps(same)), lambda _: []) == base.catalog.known
    *others, last = same.stations
    for changed in (
        replace(same, stations=(*others, replace(last, x=last.x + 1))),
        replace(same, stations=(*others, replace(last, is_absent=True))),
        replace(same, lookups={"limits": Lookup(("mm",), ((1,),))}),
        replace(same, settings=replace(same.settings, start_unix_ms=86_400_000)),
    ):
        assert not plans.read(changed, lambda _: [])
    monkeypatch.setattr(kept_plans, "program_mark", lambda: b"the next")
    assert not KeptPlans(base._path).read(same, lambda _: [])


def test_a_file_that_is_damaged_or_holds_anything_else_is_passed_over(base):
    plans, path = KeptPlans(base._path), Path(f"{base._path}.plans")
    whole = path.read_bytes()
    kept = pickle.loads(whole[kept_plans.DIGEST_BYTES :])
    other = pickle.dumps([(replace(plan, notes=(os.getpid,)), *rest) for plan, *rest in kept])
    for data in b"", whole[:-9], whole.replace(b"> 8", b"> 9"), plans._digest(other) + other:
        path.write_bytes(data)
        assert not plans.read(base.deployment, lambda _: [])
