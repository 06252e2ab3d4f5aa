"""Guards read a request as its handler does, and a request is answered for what it is when its turn comes."""

import asyncio
import json
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import httpx
import pytest
from starlette.responses import Response

from meshjoin.serve.access import Access, Role
from meshjoin.serve.connections import SHARES, Https, Server
from meshjoin.serve.processes.relay import Passed, Reception, Relay
from tests.support.deployments import certify
from tests.support.served import PATIENCE_S, WARMUP_S, flood
from tests.support.sockets import connect, request

JSON = {"Content-Type": "application/json"}


def audited(mesh):
    [path] = mesh.folder.rglob("audit.jsonl")
    return [each["body"] for each in map(json.loads, path.read_text().splitlines()) if "body" in each]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-be", "utf-32", "escapes"])
def test_a_token_is_found_in_a_body_however_that_is_written(mesh, encoding):
    token = mesh.access.operator_token
    text = json.dumps({"sql": f"{flood('other')} -- {token}"})
    escaped = text.replace(token, "".join(f"\\u{ord(digit):04x}" for digit in token))
    body = escaped.encode() if encoding == "escapes" else text.encode(encoding)
    assert mesh.http("POST", "/api/v1/queries", headers=JSON, content=body).status_code == 400
    assert audited(mesh) == [text.replace(token, "[token]")]


def test_only_a_receivers_own_body_is_left_out_of_the_audit_log(mesh):
    body = json.dumps({"text": "limit_mm\n5\n"})
    named = "tables/receivers", "queries/receiver_rain", "alarm-rules/receiver_rain"
    for path in (*named, "receivers/hook", "receiver/hook", "alarms/receivers/hook"):
        mesh.http("PUT", f"/api/v1/{path}", headers=JSON, content=body)
    assert audited(mesh) == [body] * 3 + [""] * 3


def test_a_request_that_reaches_a_base_as_it_stops_is_turned_away():
    reception, stop = Reception(Response(), lambda: None, is_open=True), threading.Event()
    stop.set()
    with ThreadPoolExecutor(1) as thread:
        thread.submit(reception.run, stop).result()
    answer = reception.take(Passed({"method": "GET", "path": "/metrics"}, b"", Role.VIEWER))
    assert answer.status == 503 and b"retry-after" in dict(answer.headers)


def test_an_operators_status_does_not_wait_for_a_viewer_who_asked_first():
    well = '{"mark":"1-0-5","only_changes":false,"nodes":[]}'

    async def story():
        has_asked, viewers_turn = asyncio.Event(), asyncio.Event()

        async def app(scope, receive, send):
            if scope["state"]["role"] == Role.VIEWER:
                has_asked.set()
                await viewers_turn.wait()
            await Response(well)(scope, receive, send)

        async def status(role):
            def guarded(scope, *channels):
                return relay(scope | {"state": {"role": role}, "refusal": None}, *channels)

            async with httpx.AsyncClient(transport=httpx.ASGITransport(guarded)) as client:
                return (await client.get("http://127.0.0.1/api/v1/status")).text

        relay = Relay(app, None, SimpleNamespace(changes=0))
        viewers = asyncio.create_task(status(Role.VIEWER))
        await has_asked.wait()
        assert await asyncio.wait_for(status(Role.OPERATOR), 30) == well
        viewers_turn.set()
        assert await viewers == well

    with ThreadPoolExecutor(1) as thread:
        thread.submit(asyncio.run, story()).result()


def test_the_server_keeps_an_idle_connection_for_longer_than_a_client_would_use_it(mesh):
    with socket.create_connection((mesh.access.host, mesh.access.port), PATIENCE_S) as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: base\r\n\r\n")
        first = connection.recv(1)
        time.sleep(httpx.Limits().keepalive_expiry + 2)
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: base\r\nConnection: close\r\n\r\n")
        assert (first + connection.makefile("rb").read()).count(b"HTTP/1.1 200") == 2


def test_the_removal_of_a_map_layer_is_safe_to_repeat(mesh):
    layer = {"type": "Point", "coordinates": [-2.5, 51.5]}
    loaded = mesh.http("PUT", "/api/v1/map-layers/weir", json=layer).raise_for_status().json()
    assert mesh.http("DELETE", "/api/v1/map-layers/weir").json() == loaded
    mesh.strike_base("crash", 1)
    assert mesh.http("DELETE", "/api/v1/map-layers/weir").json() == loaded
    assert mesh.http("DELETE", "/api/v1/map-layers/wier").status_code == 404


def test_an_answer_that_was_compressed_for_one_client_is_whole_for_the_next(mesh, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.compression.NEARBY", ())
    monkeypatch.setattr("meshjoin.serve.processes.relay.SHARED_S", PATIENCE_S)
    first, second = (mesh.http("GET", "/api/v1/status") for _ in range(2))
    assert first.headers["content-encoding"] == "gzip" and first.json() == second.json()


def test_a_slow_reader_gets_its_whole_answer_over_tls(tmp_path, monkeypatch):
    monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.1)
    certify("127.0.0.1", chain := tmp_path / "chain.pem", key := tmp_path / "key.pem")
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(chain, key)
    plain, secure = (socket.create_server(("127.0.0.1", 0)) for _ in range(2))
    url, stop, body = f"https://127.0.0.1:{secure.getsockname()[1]}", threading.Event(), bytes(16 << 20)
    server = Server(Response(body), Access.new("127.0.0.1", 0), stop, Https(secure, lambda: tls))
    options = {"verify": ssl.create_default_context(cafile=chain), "trust_env": False, "timeout": PATIENCE_S}
    with ThreadPoolExecutor(1) as thread:
        thread.submit(server.run, [plain])
        try:
            with httpx.stream("GET", url, headers={"Connection": "close"}, **options) as answer:
                time.sleep(1)
                assert len(answer.read()) == len(body)
        finally:
            stop.set()


def test_an_act_on_the_most_alarms_fits_a_request(mesh):
    seen = [{"alarm": n, "event": n, "last_severity": "advisory"} for n in range(10**14, 10**14 + 5_000)]
    body = {"alarms": [each["alarm"] for each in seen], "seen": seen, "user": "Ada"}
    assert mesh.http("POST", "/api/v1/alarms/acknowledge", json=body).status_code == 409  # no such alarms


def test_idle_connections_make_room_before_a_stream_does(mesh, monkeypatch):
    monkeypatch.setitem(SHARES, Role.VIEWER, 1 / 256)
    with ExitStack() as held:
        stream = connect(held, mesh, request("/stream", mesh.access.viewer_token))
        assert stream.recv(12)
        for _ in range(40):
            assert connect(held, mesh, request("/identity", mesh.access.viewer_token)).recv(12)
        mesh.advance(WARMUP_S + 60)
        assert any(line.startswith(b"data: ") for line in stream.makefile("rb"))


def test_a_large_act_with_no_valid_token_is_refused_for_that_and_not_for_its_size(mesh):
    body = {"alarms": list(range(10**14, 10**14 + 10_000))}
    assert mesh.http("POST", "/api/v1/alarms/acknowledge", token="wrong", json=body).status_code == 401
