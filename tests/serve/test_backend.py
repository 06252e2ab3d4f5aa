"""What readers may cost the base, and how it shows that it is alive."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest

from meshjoin.base import catalog_api, explanation
from meshjoin.base.catalog import edits, orders, planning
from meshjoin.base.results.published import Published
from meshjoin.deployment import Lookup
from meshjoin.planner.season import Season
from meshjoin.serve import backend
from meshjoin.serve.backend import Recent
from meshjoin.serve.errors import Refused
from meshjoin.serve.questions import Asking
from meshjoin.store.paths import log_of
from tests.support.copies import keep_a_copy
from tests.support.known_issues import promised
from tests.support.served import PATIENCE_S, WARMUP_S, eventually, flood


def test_many_readers_cost_the_base_one_call_a_second(mesh, client):
    started_s = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        statuses = list(pool.map(lambda _: client.status(), range(200)))
    assert len(statuses[-1].nodes) == 20
    assert 1 <= mesh.calls <= 1 + (time.monotonic() - started_s) / backend.STATUS_KEPT_S


def test_a_slow_answer_is_not_worked_out_again_until_the_base_has_rested():
    def slowly(answer):
        return lambda: time.sleep(0.01) or answer

    eager, resting = Recent(kept_s=0), Recent(kept_s=0, rest=100_000)
    assert [eager.get("plan", slowly(n)) for n in (1, 2)] == [1, 2]
    assert [resting.get("plan", slowly(n)) for n in (1, 2)] == [1, 1]
    assert resting.get("another", slowly(3)) == 3


@pytest.mark.parametrize("ask", [lambda c: c.explain("flood"), lambda c: c.preview(flood("other"))])
def test_reports_are_published_while_a_plan_is_being_worked_out(mesh, client, monkeypatch, ask):
    begun, explain = threading.Event(), explanation.explain

    def until_there_is_a_report(workload, study):
        begun.set()
        eventually(client.latest)
        return explain(workload, study)

    monkeypatch.setattr(catalog_api, "explain", until_there_is_a_report)
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(ask, client)
        assert begun.wait(PATIENCE_S)
        mesh.advance(WARMUP_S + 170)
        assert answer.result().plan.place == "mesh"


ONCE = Asking(sql="SELECT count(*) FROM rain", from_ms=0, to_ms=500)


def noting_threads(monkeypatch, module, name):
    """Those on which that function is called from now on."""
    threads, function = [], getattr(module, name)

    def noted(*arguments):
        threads.append(threading.get_ident())
        return function(*arguments)

    monkeypatch.setattr(module, name, noted)
    return threads


@pytest.mark.parametrize(
    "ask",
    [
        lambda c: c.preview(flood("other")),
        lambda c: c.preview(flood("other", mm="no_such_column")),
        lambda c: c.submit(flood("other")),
        lambda c: c.replace("flood", flood(mm=9)),
        lambda c: (c.pause("flood"), c.resume("flood")),
        lambda c: c.preview_question(ONCE),
        lambda c: c.ask(ONCE),
    ],
    ids=["preview", "mistake", "submit", "replace", "resume", "preview_question", "ask"],
)
def test_no_text_is_planned_on_the_loop(mesh, client, monkeypatch, ask):
    threads = noting_threads(monkeypatch, planning, "plan_query")
    ask(client)
    assert threads and mesh.call(lambda *_: threading.get_ident()) not in threads


def test_after_judging_a_text_the_loop_is_left_alone_for_as_long(mesh, client, monkeypatch):
    spans_s, objections = [], edits.base_objections

    def slowly(*arguments):
        began_s = time.monotonic()
        time.sleep(0.5)
        spans_s.append((began_s, time.monotonic()))
        return objections(*arguments)

    monkeypatch.setattr(edits, "base_objections", slowly)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(client.submit, [flood("one"), flood("two")]))
    assert min(later[0] - earlier[1] for earlier, later in pairwise(spans_s)) >= 0.5


def test_no_text_is_priced_on_the_loop_and_a_price_is_only_for_the_queries_that_still_run(
    mesh, client, monkeypatch
):
    priced, objections = [], explanation.objections

    def overtaken(workload, links, lasting, *more):
        priced.append([query.name for query in lasting])
        mesh.call(
            lambda base, now_ms: base.catalog_api.drop(now_ms, "flood")
        )  # which would never end on the loop
        return objections(workload, links, lasting, *more)

    monkeypatch.setattr(explanation, "objections", overtaken)
    assert client.submit(flood("other")).admitted
    assert priced == [["flood", "other"], ["other"]]


def test_nor_are_the_readers_of_a_new_table(mesh, client, monkeypatch):
    client.load_table("limits", "most\n8\n")
    client.submit(flood("limited", mm="(SELECT max(most) FROM limits)"))
    threads = noting_threads(monkeypatch, planning, "plan_query")
    client.load_table("limits", "most\n9\n")
    assert threads and mesh.call(lambda *_: threading.get_ident()) not in threads


def test_a_plan_over_tables_that_have_changed_meanwhile_is_not_used(mesh, client, monkeypatch):
    client.load_table("limits", "most\n8\n")

    def overtaken(sql, deployment):
        mesh.call(
            lambda base, now_ms: base.catalog_api.load_table(now_ms, "limits", Lookup(("other",), ((1,),)))
        )
        return planning.plan_and_price(sql, deployment)

    monkeypatch.setattr(catalog_api, "plan_and_price", overtaken)
    assert "no column most" in client.preview(flood("limited", mm="(SELECT max(most) FROM limits)")).reason


@pytest.mark.parametrize("ask", [lambda c: c.submit(flood("other")), lambda c: c.ask(ONCE)])
def test_a_text_that_is_still_being_planned_as_the_run_ends_changes_nothing(mesh, client, monkeypatch, ask):
    def overtaken(sql, deployment):
        monkeypatch.setattr(backend.Backend, "has_ended", lambda _: True)
        return planning.plan_and_price(sql, deployment)

    monkeypatch.setattr(catalog_api, "plan_and_price", overtaken)
    version = mesh.call(lambda base, _: base.catalog_version)
    with pytest.raises(Refused, match="the run has ended"):
        ask(client)
    assert mesh.call(lambda base, _: base.catalog_version) == version


def test_nor_does_a_cancellation_that_the_guard_let_in_before_the_end(mesh, client, monkeypatch):
    question = client.ask(ONCE)
    monkeypatch.setattr(backend.Backend, "has_ended", lambda _: True)  # the guard keeps the real one
    with pytest.raises(Refused, match="the run has ended"):
        client.cancel(question.id)
    assert client.question(question.id).state != "cancelled"


def test_the_past_season_of_a_submitted_query_is_not_gone_through_on_the_loop(mesh, client, monkeypatch):
    threads = noting_threads(monkeypatch, Season, "profile")
    client.submit(flood("other", mm=9))
    assert threads and mesh.call(lambda *_: threading.get_ident()) not in threads


def test_nor_is_that_of_a_scheduled_one(mesh, monkeypatch):
    threads = noting_threads(monkeypatch, Season, "profile")
    mesh.call(lambda base, now_ms: base.orders.submit(now_ms, flood("other", mm=9)))
    promised(mesh.call(lambda *_: threading.get_ident()) not in threads, "it held the loop")


def test_a_change_that_comes_while_that_is_planned_waits_beside_the_loop(mesh, client, monkeypatch):
    monkeypatch.setattr(orders, "HOLD_S", 0)
    freed, names = threading.Semaphore(0), ("slow", "slower")

    def schedule(base, now_ms):
        def begin(*arguments):
            plan = base.catalog_api.begin_planning(*arguments)
            return lambda: freed.acquire(timeout=PATIENCE_S) and plan()

        base.orders = orders.Orders(base.catalog_api, begin, mesh.deployment.settings.duration_ms)
        for name in names:
            base.submit(now_ms, flood(name))

    mesh.call(schedule)
    with ThreadPoolExecutor(1) as operator:
        calls = mesh.calls
        dropped = operator.submit(client.drop, "flood")
        eventually(lambda: mesh.calls > calls)
        for name in names:
            mesh.advance(10)
            assert not mesh.call(lambda base, _, name=name: base.catalog.named(name))
            freed.release()
            eventually(lambda name=name: mesh.call(lambda base, _: base.catalog.named(name)))
        dropped.result(PATIENCE_S)
    assert (client.query("slow").state, client.query("flood").state) == ("running", "dropped")


def test_the_health_check_fails_while_the_clock_stands_still(mesh, monkeypatch):
    monkeypatch.setattr(backend, "STALLED_AFTER_S", 0.5)
    eventually(lambda: mesh.http("GET", "/healthz").status_code == 503)
    eventually(lambda: mesh.advance(1) or mesh.is_up())


@pytest.mark.parametrize(
    "change",
    [
        lambda c: c.submit(flood("other")),
        lambda c: c.replace("flood", flood(mm=9)),
        lambda c: c.drop("flood"),
        lambda c: c.pause("flood"),
        lambda c: (c.pause("flood"), c.resume("flood")),
        lambda c: c.load_table("limits", "most\n8\n"),
        lambda c: c.ask(ONCE),
    ],
    ids=["submit", "replace", "drop", "pause", "resume", "load_table", "ask"],
)
def test_a_change_outlives_the_store_as_soon_as_it_is_confirmed(mesh, client, tmp_path_factory, change):
    def catalog_in(path):
        return Published(path, mesh.deployment).catalog(0)

    before, elsewhere = catalog_in(mesh.store_path), tmp_path_factory.mktemp("log") / "base.sqlite"
    change(client)
    keep_a_copy(log_of(mesh.store_path), log_of(elsewhere))
    Published(elsewhere, mesh.deployment).recover(b"")
    confirmed = catalog_in(mesh.store_path)
    assert before != confirmed == catalog_in(elsewhere)
    mesh.strike_base("wipe", 2)
    mesh.advance(3)
    assert catalog_in(mesh.store_path)[:4] == confirmed[:4]
    assert len(catalog_in(mesh.store_path).questions) == len(confirmed.questions)
