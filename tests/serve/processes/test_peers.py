"""Two services, each on a store of its own, before one base in virtual time. A test says which is active."""

import asyncio
import json
import socket
import sqlite3
import ssl
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from http.client import HTTPConnection
from itertools import count, islice
from types import SimpleNamespace

import httpx
import pytest
from playwright.sync_api import expect

from meshjoin.lab.served import ServedSimulation
from meshjoin.serve.access import LOOPBACK, Role, reserve_port, take_port
from meshjoin.serve.backend import Backend
from meshjoin.serve.bases import BROKER_CURSOR
from meshjoin.serve.broker import Broker
from meshjoin.serve.callouts import dispatcher
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, Unreachable
from meshjoin.serve.processes import relay
from meshjoin.serve.processes.peers import InStep, Peers
from meshjoin.serve.processes.relay import Reception
from meshjoin.serve.users import AccessWithUsers
from meshjoin.service.base_loop import Stopping
from meshjoin.store.errors import NotActive
from tests.support.browser import browsing, tile
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.receivers import Webhook
from tests.support.served import PATIENCE_S, WARMUP_S, Served, eventually, flood

_seats = {}


class Seat:
    """The `Bases` of one of the two."""

    def __init__(self, pair, url):
        self._pair, self._url, self.urls = pair, url, pair.urls
        _seats[url] = self

    def __reduce__(self):
        return _seat_at, (self._url,)

    def tls(self):
        return ssl.create_default_context()

    def catch_up(self):
        if self._url in self._pair.cut_off:
            raise NotActive("this base is cut off")
        self._pair.copy_store()
        return None if self._pair.active == self._url else self._pair.active


def _seat_at(url):
    return _seats[url]


class Second(Served, ServedSimulation):
    def __init__(self, pair, access, folder):
        self._pair, self.access, self.store_path = pair, access, folder / "base.sqlite"
        self._simulation, self.deployment = pair.first._simulation, pair.first.deployment
        self._origin, self._broker, self._processes = pair.first._origin, pair.first._broker, 0

    def call(self, function):
        if self._pair.active != self.access.url:
            raise NotActive("this base is a standby")
        result = self._pair.first.call(function)
        self._pair.copy_store()
        return result

    @property
    def emulator(self):
        return self._pair.first


class Pair:
    def __init__(self, mesh, stack, broker=None):
        mesh.stop_service()
        (folder := mesh.folder / "second").mkdir()
        port = stack.enter_context(reserve_port(LOOPBACK, 0)).getsockname()[1]
        self.first, self.active, self.cut_off, mesh._broker = mesh, mesh.access.url, set(), broker
        self.second = second = Second(self, AccessWithUsers(replace(mesh.access, port=port)), folder)
        self.urls, self._copying = [mesh.access.url, second.access.url], threading.Lock()
        mesh.access = AccessWithUsers(mesh.access)
        mesh.start_service(bases=Seat(self, mesh.access.url))
        second.start_service(bases=Seat(self, second.access.url))
        stack.callback(second.stop_service)

    def copy_store(self):
        with (
            self._copying,
            closing(sqlite3.connect(f"{self.first.store_path.as_uri()}?mode=ro", uri=True)) as store,
            closing(sqlite3.connect(self.second.store_path)) as copy,
        ):
            store.backup(copy)

    def fail_over(self):
        self.first.stop_service()
        self.active = self.second.access.url


@pytest.fixture
def pair(flooded):
    with ExitStack() as stack:
        yield Pair(flooded, stack)


def test_either_base_takes_a_change_and_both_show_it_at_once(pair, client):
    with pair.second.client() as standby:
        assert standby.query("flood").state == client.query("flood").state == "running"
        client.pause("flood")
        assert [query.state for query in standby.queries()] == ["paused"]
        standby.resume("flood")
        assert client.query("flood").state == "running" and len(standby.status().nodes) == 20
        with Client(pair.second.access.url, standby.add_user("ann", Role.VIEWER).token) as ann:
            assert list(ann.rows(1)) == list(client.rows(1)) != []
            client.remove_user("ann")
            with pytest.raises(ApiError, match="valid token"):
                ann.latest()
    pair.fail_over()
    audit = pair.second.http("GET", "/api/v1/audit").json()
    assert [line["path"].rpartition("/")[2] for line in audit[::2]] == ["pause", "resume", "users", "ann"]
    assert pair.second.http("GET", "/api/v1/audit", pair.second.access.viewer_token).status_code == 403


def test_a_standby_gives_every_node_to_one_client_just_after_another_has_asked_for_the_changes(
    pair, monkeypatch
):
    monkeypatch.setattr(relay, "SHARED_S", PATIENCE_S)
    whole = pair.first.http("GET", "/api/v1/status").json()
    changes = pair.second.http("GET", "/api/v1/status", params={"since": whole["mark"]}).json()
    assert changes["only_changes"] and not changes["nodes"]
    assert pair.second.http("GET", "/api/v1/status").json() == whole


@pytest.mark.parametrize("fault", ["killed", "frozen", "cut off"])
def test_a_client_that_was_given_one_address_carries_on_at_the_other(pair, client, fault):
    stream, mesh = client.watch(), pair.first
    reports = list(islice(stream, 3))
    user = client.add_user("ann", Role.OPERATOR)
    with ExitStack() as stack:
        if fault == "cut off":
            pair.cut_off, pair.active = {mesh.access.url}, pair.second.access.url
        else:
            pair.fail_over()
        if fault == "frozen":
            stack.enter_context(take_port(LOOPBACK, mesh.access.port)).listen(socket.SOMAXCONN)
        mesh.advance(120)
        reports += islice(stream, 5)
        assert [each.window_start_ms // 1000 for each in reports] == [WARMUP_S + 30 * n for n in range(8)]
        with Client(",".join(pair.urls), user.token) as newcomer:
            assert newcomer.submit(flood("other")).admitted


def test_a_base_that_is_cut_off_answers_nothing_and_ends_its_streams(pair, client):
    stream = client._stream("", 0)
    assert next(stream)
    pair.cut_off = set(pair.urls)
    with pytest.raises(Exception, match="peer closed connection"):
        list(stream)
    for ask in client.latest, lambda: client.drop("flood"):
        with pytest.raises(Unreachable):
            ask()
    pair.cut_off = set()
    assert client.query("flood").state == "running"


def test_a_change_waits_at_a_standby_until_some_base_is_active(pair):
    pair.first.stop_service()
    with ThreadPoolExecutor(1) as pool:
        dropped = pool.submit(pair.second.http, "DELETE", "/api/v1/queries/flood")
        assert pair.second.http("GET", "/api/v1/queries/flood").json()["state"] == "running"
        pair.fail_over()
        assert dropped.result().json()["state"] == "dropped"


def test_the_base_that_takes_over_goes_on_from_the_brokers_cursor(flooded, client, tmp_path_factory):
    with ExitStack() as stack:
        broker = stack.enter_context(closing(Mosquitto(tmp_path_factory.mktemp("broker"))))
        consumer = stack.enter_context(closing(Consumer(broker.port)))
        pair = Pair(flooded, stack, Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"))
        [last] = client.latest()
        eventually(lambda: flooded.call(lambda base, _: base.store.state(BROKER_CURSOR)) == last.report)
        pair.fail_over()
        flooded.advance(90)
        numbers = [report.report for report in client.reports()]
        eventually(lambda: len(consumer.reports()) == len(numbers))
        assert [json.loads(each.payload)["report"] for each in consumer.messages] == numbers


def test_a_base_that_was_superseded_unawares_calls_nobody(flooded, client, monkeypatch):
    """Its store is old, so it would make an alert that has ended fire for another day."""
    monkeypatch.setattr(dispatcher, "POLL_S", 0.01)
    monkeypatch.setattr(dispatcher, "LONGEST_RETRY_S", 0)
    monkeypatch.setattr(dispatcher, "REPEAT_ALERTS_S", 0)
    turns, step = Counter(), dispatcher.Courier._step
    monkeypatch.setattr(
        dispatcher.Courier, "_step", lambda *both: turns.update([both[0].name]) or step(*both)
    )

    def tries_after_some_turns():
        turns.clear()
        eventually(lambda: min(turns["pager"], turns["hook"]) > 2)
        return len(manager.tries), len(hook.tries)

    with ExitStack() as stack, closing(Webhook()) as manager, closing(Webhook()) as hook:
        pair, hook.status = Pair(flooded, stack), 503
        client.set_alarm("flood", place=["gauge"])
        client.set_receiver("pager", "alertmanager", manager.url)
        client.set_receiver("hook", "webhook", hook.url)
        eventually(lambda: manager.tries[2:] and hook.tries[2:])
        pair.active = ""
        assert tries_after_some_turns() == tries_after_some_turns()


def test_a_change_that_finds_its_base_closing_gets_503(mesh, monkeypatch):
    def closing_base(*_):
        raise Stopping

    monkeypatch.setattr(Backend, "change", closing_base)
    answer = mesh.http("DELETE", "/api/v1/queries/flood")
    assert answer.status_code == 503 and "retry-after" not in answer.headers


def test_a_change_that_its_base_gives_up_as_it_stops_gets_502(mesh, monkeypatch):
    async def given_up(*_):
        raise asyncio.CancelledError

    monkeypatch.setattr(Reception, "_answer", given_up)
    assert mesh.http("DELETE", "/api/v1/queries/flood").status_code == 502


def test_the_console_carries_on_at_the_other_base(mesh):
    with ExitStack() as stack, browsing(mesh, (pair := Pair(mesh, stack)).second) as page:
        mesh.advance(WARMUP_S + 70)
        page.goto(mesh.access.console_url)
        expect(tile(page, "Matches")).to_have_text("None")
        pair.fail_over()
        mesh.rain()
        mesh.advance(120)
        expect(tile(page, "Matches")).to_contain_text("1 of 1")


@pytest.mark.parametrize(("method", "status"), [("GET", 503), ("PUT", 502)])
def test_a_request_that_a_deposed_base_cancels_is_not_answered_with_500(method, status):
    sent = []

    async def cancelled():
        raise asyncio.CancelledError

    async def send(message):
        sent.append(message)

    in_step = InStep(None, SimpleNamespace(bases=SimpleNamespace(urls=[]), catch_up=cancelled))
    asyncio.run(in_step({"type": "http", "method": method}, None, send))
    assert sent[0]["status"] == status


@pytest.mark.parametrize("passed_on", [0, 1], ids=["before its ticket", "after its ticket"])
@pytest.mark.parametrize("sender", ["hangs up", "hangs up unheard", "hangs up, and a failover follows"])
def test_a_change_that_a_frozen_base_held_never_undoes_a_later_one(
    pair, client, monkeypatch, sender, passed_on
):
    frozen, thawed, answered = (threading.Event() for _ in range(3))
    ask_active, asked = Peers.ask_active, count()

    async def freezing(peers, passed):
        if b"older" in passed.body and next(asked) == passed_on:
            frozen.set()
            thawed.wait(PATIENCE_S)  # with its whole event loop
            asyncio.current_task().add_done_callback(lambda _: answered.set())
        return await ask_active(peers, passed)

    def until_the_freeze(transport, request, send=httpx.HTTPTransport.handle_request):
        """The connection stays open, as it does for a machine that was paused."""
        response = send(transport, request)
        if frozen.is_set() and b"older" in request.read():
            raise httpx.ReadTimeout("it was given up long ago")
        return response

    monkeypatch.setattr(Peers, "ask_active", freezing)
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", until_the_freeze)
    (standby := pair.second).stop_service()
    standby.start_service(bases=_seat_at(standby.access.url))
    with standby.client() as impatient, ThreadPoolExecutor(1) as pool:
        with closing(HTTPConnection(LOOPBACK, standby.access.port)) as plain:
            if sender == "hangs up unheard":
                pool.submit(impatient.load_table, "limits", "age\nolder\n")
            else:
                bearer = f"Bearer {standby.access.operator_token}"
                headers = {"Authorization": bearer, "Content-Type": "application/json"}
                plain.request("PUT", "/api/v1/tables/limits", json.dumps({"text": "age\nolder\n"}), headers)
            assert frozen.wait(PATIENCE_S)
        confirmed = client.load_table("limits", "age\nnewer\n")
        if "failover" in sender:
            pair.fail_over()
        thawed.set()
        assert answered.wait(PATIENCE_S)
        assert impatient.table("limits").version == confirmed.version


def test_a_standby_passes_on_who_asked_and_that_the_body_was_too_large(pair, client):
    client.pause("flood")
    desk, access = "127.0.0.77", pair.second.access
    headers = {"Authorization": f"Bearer {access.operator_token}", "Meshjoin-First-Hop": "10.0.0.1 0 forged"}
    with httpx.Client(
        transport=httpx.HTTPTransport(local_address=desk), headers=headers, timeout=PATIENCE_S
    ) as http:
        for url in pair.urls:
            answer = http.post(f"{url}/api/v1/queries/flood/resume", json={"padding": " " * 140_000})
            assert answer.status_code == 413
    assert client.query("flood").state == "paused"
    audit = pair.second.http("GET", "/api/v1/audit").json()
    assert [line["client"] for line in audit if line["path"].endswith("resume")] == [desk] * 4
