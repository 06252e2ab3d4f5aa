"""A change of the fleet, while a client keeps loading a lookup table."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count
from threading import get_ident
from time import monotonic
from unittest.mock import Mock

import pytest

from meshjoin.base.catalog import queries, renewing
from meshjoin.base.evidence.heirs import holds_for
from meshjoin.base.fleet_change import Proposal, carry_out, propose
from meshjoin.deployment import Lookup
from meshjoin.query.sandbox.session import Sandbox
from meshjoin.serve.backend import Backend
from meshjoin.serve.client import Client
from meshjoin.serve.fleet_edits import Edits
from meshjoin.serve.fleet_schemas import FleetOrder
from meshjoin.serve.routes import fleet
from meshjoin.serve.routes.fleet import LULL_AWAITED_S
from meshjoin.serve.routes.tables import load_table
from meshjoin.serve.schemas import TableFile
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import columns_of, query
from tests.support.served import WARMUP_S, VirtualMesh, flood


def test_loads_of_a_table_that_no_query_reads_do_not_hold_it_up(tmp_path):
    scenario, folder = tmp_path / "scenario", tmp_path / "base"
    showers(scenario, 1)
    assert meshjoin("init", folder, "--scenario", scenario, *ports()).returncode == 0
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client, ThreadPoolExecutor() as pool:
        start("serve", folder)
        once(client.queries)
        change = pool.submit(client.change_fleet, {"do": "retire", "node": 4})
        numbers, until_s = count(), monotonic() + 4 * LULL_AWAITED_S
        while not change.done():
            client.load_table("tally", f"n\n{next(numbers)}\n")
            assert monotonic() < until_s
        assert list(change.result().first_windows_ms) == ["flash_flood"]


@pytest.mark.parametrize("table", ["limits", "unread"])
def test_it_ends_though_a_load_comes_whenever_it_is_planned_and_the_loop_plans_nothing(
    tmp_path, monkeypatch, table
):
    objection, loads, plans = Proposal.objection, count(), []

    def among_loads(proposal):
        number = next(loads)
        assert number < 5
        if not backend.judging.locked():  # or else the load waits
            load_table(backend, table, TableFile(text=f"mm\n{9 + number}\n"))
        return objection(proposal)

    def noting_plans(base, now_ms, lookup, planned, *more):
        plans.extend(planned)
        return carry_out(base, now_ms, lookup, planned, *more)

    monkeypatch.setattr(Proposal, "objection", among_loads)
    monkeypatch.setattr(fleet, "carry_out", noting_plans)
    monkeypatch.setattr(fleet, "FOR_EVER_MS", 0)
    with closing(VirtualMesh(tmp_path)) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S)
        client.load_table("limits", "mm\n8\n")
        assert client.submit(sql := flood("limited", "(SELECT min(mm) FROM limits)")).admitted
        backend = Backend(mesh, mesh.access, None)
        probe = next(each.node for each in mesh.deployment.stations if each.kind == "soil")
        change = fleet.change_fleet(backend, FleetOrder(steps=[{"do": "retire", "node": probe}]))
        assert change.version and sql in plans


@pytest.fixture
def limited(tmp_path, monkeypatch):
    monkeypatch.setattr(fleet, "LULL_AWAITED_S", 0)
    monkeypatch.setattr(fleet, "FOR_EVER_MS", 0)
    with closing(VirtualMesh(tmp_path)) as mesh, mesh.client() as client:
        mesh.advance(WARMUP_S)
        client.load_table("limits", "mm\n8\n")
        assert client.submit(flood("limited", "(SELECT min(mm) FROM limits)")).admitted
        yield mesh


def test_a_change_of_the_fleet_waits_for_a_load_that_is_being_judged(limited, monkeypatch):
    backend, were_locked = Backend(limited, limited.access, None), []

    def noting_the_lock(*arguments):
        were_locked.append(backend.judging.locked())
        return carry_out(*arguments)

    monkeypatch.setattr(fleet, "carry_out", noting_the_lock)
    assert fleet.change_fleet(backend, FleetOrder(steps=[{"do": "battery", "node": 4}])).version
    assert were_locked == [True]


def test_a_load_whose_plans_a_returning_change_has_outdated_plans_nothing_on_the_loop(limited, monkeypatch):
    backend, plan_and_price, beside = Backend(limited, limited.access, None), renewing.plan_and_price, []

    def bring_back(base, now_ms):
        """As a gateway does with the fleet's table, it takes no turn among the requests."""
        base.catalog_api.load_table(now_ms, "other", Lookup(("n",), ((1,),)))

    def planning(sql, deployment):
        if not beside:
            limited.call(bring_back)
        beside.append(get_ident())
        return plan_and_price(sql, deployment)

    monkeypatch.setattr(renewing, "plan_and_price", planning)
    monkeypatch.setattr(queries, "plan_and_price", on_the_loop := Mock(wraps=plan_and_price))
    assert list(load_table(backend, "limits", TableFile(text="mm\n9\n")).first_windows_ms) == ["limited"]
    on_the_loop.assert_not_called()
    assert beside == [get_ident()] * 2


def test_a_text_that_still_owes_a_leavers_window_hinders_no_preview_of_its_successor():
    hourly = query(size_s=1_200)
    mesh = columns_of("base", "rain", "soil soil", seconds=4_000).running(hourly, until_s=1_300)
    (edits := Edits(mesh.base.deployment, 1_300_000)).retire(2)
    carry_out(mesh.base, 1_300_000, edits.lookup)
    mesh.base.rebuild(1_300_000)
    assert holds_for(mesh.base.catalog.owing)
    assert mesh.base.catalog_api.begin_preview(1_300_000, hourly.replace("> 8", "> 6"))()["admitted"]


def test_a_rebuild_for_a_retirement_checks_no_sql_again_though_windows_have_leavers(monkeypatch):
    texts = query("long", size_s=1_200), query("short")
    mesh = columns_of("base", "rain", "soil soil", seconds=4_000).running(*texts, until_s=1_300)
    (edits := Edits(mesh.base.deployment, 1_300_000)).retire(2)
    proposal = propose(mesh.base, 1_300_000, edits.lookup)
    assert not proposal.objection()
    monkeypatch.setattr(Sandbox, "prepare", Mock(side_effect=AssertionError("planned on the loop")))
    carry_out(mesh.base, 1_300_000, edits.lookup, proposal.plans)
    mesh.base.rebuild(1_300_000)
    versions = [each.with_leavers(each.next_start_ms) for each in mesh.base.catalog.owing]
    assert all(each.answerer.deployment is each.deployment for each in versions)
    assert [each.record.name for each in versions if each.left_ms] == ["long"]


@known_issue("fleet-changes-hold-the-loop")
def test_a_new_battery_leaves_the_queries_as_they_are():
    mesh = columns_of("base", "rain", "soil").running(query())
    [before] = mesh.base.catalog.running
    (edits := Edits(mesh.base.deployment, 240_000)).fit_battery(2)
    carry_out(mesh.base, 240_000, edits.lookup)
    mesh.base.rebuild(240_000)
    promised(mesh.base.catalog.running[0].answerer is before.answerer, "its joins were built again")
