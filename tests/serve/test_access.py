"""Who can have the API's port."""

import os
import re
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import httpx
import pytest
from playwright.sync_api import expect

from meshjoin.serve.access import LOOPBACK, Access, proof, reserve_port, take_port
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.serve.signing import Proving
from tests.support.browser import browsing
from tests.support.known_issues import limit, promised
from tests.support.served import PATIENCE_S, eventually, live_mesh

NOBODY = 65_534


@contextmanager
def as_another_user():
    """If this one can become another."""
    user = os.geteuid()
    os.seteuid(user or NOBODY)
    try:
        yield user == 0
    finally:
        os.seteuid(user)


def can_bind(host, port, options):
    with socket.socket() as thief:
        for option in options:
            thief.setsockopt(socket.SOL_SOCKET, option, 1)
        try:
            thief.bind((host, port))
        except OSError:
            return False
    return True


def test_nobody_can_take_the_port_while_the_base_is_down(mesh):
    mesh.stop_service()
    try:
        with as_another_user() as is_another:
            ways = [[], [socket.SO_REUSEADDR]]
            ways += [[*way, socket.SO_REUSEPORT] for way in ways if is_another]
            taken = [way for way in ways for host in (LOOPBACK, "") if can_bind(host, mesh.access.port, way)]
    finally:
        mesh.start_service()
    assert not taken


def test_another_run_of_the_same_user_cannot_share_it():
    with reserve_port(LOOPBACK, 0) as reserved, pytest.raises(OSError, match="already in use"):
        reserve_port(*reserved.getsockname())


def test_a_port_whose_last_connections_still_linger_can_be_had():
    with socket.create_server((LOOPBACK, 0)) as earlier:
        address = earlier.getsockname()
        with socket.create_connection(address):
            earlier.accept()[0].close()
    reserve_port(*address).close()


def test_a_console_that_outlives_its_run_gives_away_no_token_that_works_again(tmp_path):
    with ExitStack() as stack:
        with live_mesh(tmp_path) as mesh:
            page = stack.enter_context(browsing(mesh))
            page.goto(mesh.access.console_url)
            page.locator("button.query").wait_for()
        with socket.create_server((LOOPBACK, mesh.access.port)) as thief:
            thief.settimeout(PATIENCE_S)
            heard = b""
            while b"Bearer " not in heard:  # a browser may connect before it has anything to ask
                with thief.accept()[0] as console, suppress(TimeoutError):
                    console.settimeout(1)
                    heard = console.recv(4096)
    stolen = heard.decode().partition("Bearer ")[2].partition("\r")[0]

    command = [sys.executable, "-m", "meshjoin.cli.main", "run", tmp_path / "scenario", "--out", mesh.run]
    with subprocess.Popen([*command, "--resume"], stdout=subprocess.DEVNULL) as resumed:
        try:
            eventually(mesh.is_up)
            answer = mesh.http("GET", "/api/v1/identity", stolen)
        finally:
            resumed.send_signal(signal.SIGINT)
    promised(answer.status_code == 401, answer.text)


def resume_service(mesh, folder):
    mesh.stop_service()
    mesh.access = mesh.access.resumed(mesh.access.host, mesh.access.port)
    mesh.access.save(folder)
    mesh.start_service()


def test_a_console_stores_no_token_that_was_typed_so_once_reloaded_it_asks_after_a_resumption(mesh, tmp_path):
    with browsing(mesh) as page:
        for _ in range(2):
            page.goto(mesh.access.url)
            page.locator("#token").fill(mesh.access.viewer_token, timeout=PATIENCE_S * 1000)
            page.keyboard.press("Enter")
            page.locator("button.query").wait_for()
            kept = page.evaluate("[...Object.values(sessionStorage), document.getElementById('token').value]")
            assert kept == [mesh.access.temporary_viewer_token, ""]
            assert mesh.http("DELETE", "/api/v1/queries/flood", kept[0]).status_code == 403
            page.reload()
            page.locator("button.query").wait_for()
            resume_service(mesh, tmp_path)
            expect(page.locator("#banner")).to_contain_text("again", timeout=PATIENCE_S * 1000)


def test_whoever_takes_the_port_gets_no_page_loaded_and_no_token_asked_for(mesh, tmp_path):
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        page.locator("button.query").wait_for()
        page.route("**/", lambda route: route.fulfill(content_type="text/html", body="<p role=alert>Token?"))
        page.route("**/api/**", lambda route: route.fulfill(status=401, json={"reason": "sign in"}))
        expect(page.locator("[role=alert]:visible")).to_contain_text(re.compile("Token|No contact"))
        assert "another program has its port" in page.inner_text("body")
        assert not page.locator("#token").is_visible()

        resume_service(mesh, tmp_path)
        page.unroute_all()
        page.goto(mesh.access.console_url)
        expect(page.locator("button.query")).to_be_visible()
        expect(page.get_by_text("No contact")).to_have_count(0)


def test_a_client_of_the_folder_sends_only_tokens_that_end_with_the_run_and_carries_on(mesh, tmp_path):
    mesh.access.save(tmp_path)
    with Client.for_run(tmp_path) as client:
        sent = []
        client._http.event_hooks = {"request": [lambda each: sent.append(each.headers["Authorization"])]}
        assert client.queries()
        resume_service(mesh, tmp_path)
        assert mesh.http("GET", "/api/v1/identity", sent[0].removeprefix("Bearer ")).status_code == 401
        assert client.queries() and mesh.http("GET", "/api/v1/identity").is_success

        (elsewhere := mesh.access.resumed(LOOPBACK, 1)).save(tmp_path)
        with pytest.raises(ApiError):
            client.queries()
        assert elsewhere.temporary_operator_token not in str(sent)


def test_a_script_with_a_lasting_token_does_not_give_it_to_whoever_has_the_port(mesh):
    with socket.create_server((LOOPBACK, 0)) as thief, ThreadPoolExecutor(1) as script:
        thief.settimeout(PATIENCE_S)
        with Client(f"http://{LOOPBACK}:{thief.getsockname()[1]}", mesh.access.operator_token) as client:
            script.submit(client.queries)
            with thief.accept()[0] as connection:
                heard = connection.recv(4096).decode()
            thief.close()
    assert mesh.access.operator_token not in heard


def test_what_a_script_answers_to_a_stranger_s_nonce_opens_nothing_and_the_script_carries_on(mesh, tmp_path):
    """The stranger has even noted the nonce of the run that has stopped."""
    heard, token, old_nonce = [], mesh.access.operator_token, mesh.access.nonce

    def stranger(request):
        heard.append(request.headers["Authorization"].removeprefix("Bearer "))
        return httpx.Response(401, headers={"WWW-Authenticate": f'Bearer nonce="{old_nonce}"'})

    mesh.access.save(tmp_path)
    with Client(mesh.access.url, token) as script:
        assert script.queries()
        with httpx.Client(transport=httpx.MockTransport(stranger), auth=script._http.auth) as fooled:
            fooled.get(mesh.access.url)
        resume_service(mesh, tmp_path)
        assert {mesh.http("GET", "/api/v1/identity", each).status_code for each in heard} == {401}
        assert script.pause("flood").state == "paused"


def test_only_the_folders_operator_gets_the_display_key_whose_proof_only_reads_and_ends(mesh, tmp_path):
    def key_for(token, display="true"):
        return mesh.http("GET", f"/api/v1/identity?display={display}", token).json()["display_key"]

    assert key_for(mesh.access.viewer_token) is key_for(mesh.access.operator_token, "false") is None
    shown = proof(key := key_for(mesh.access.temporary_operator_token), mesh.access.nonce)
    assert mesh.http("GET", "/api/v1/status", key).status_code == 401
    assert mesh.http("GET", "/api/v1/status", shown).status_code == 200
    assert mesh.http("POST", "/api/v1/queries/flood/pause", shown).status_code == 403
    mesh.access.save(tmp_path)
    resume_service(mesh, tmp_path)
    assert mesh.http("GET", "/api/v1/status", shown).status_code == 401


@limit("port-can-be-taken")
def test_a_plain_client_of_a_stopped_base_gives_away_no_token_that_works_again(mesh):
    mesh.stop_service()
    with take_port(LOOPBACK, mesh.access.port) as other, ThreadPoolExecutor(1) as pool:
        other.listen()
        pool.submit(mesh.http, "GET", "/metrics", mesh.access.viewer_token)
        with other.accept()[0] as scraper, scraper.makefile() as lines:
            heard = next(line for line in lines if "Bearer " in line).split()[-1]
    mesh.access = mesh.access.resumed(LOOPBACK, mesh.access.port)
    mesh.start_service()
    promised(mesh.http("GET", "/metrics", heard).status_code == 401, "the token still works")


@pytest.mark.parametrize("nonce", ["display", "display key", "display_key"])
def test_no_listener_can_make_a_client_work_out_the_display_key(nonce):
    access, heard = Access.new("127.0.0.1", 0), []

    def listener(request):
        heard.append(request.headers["Authorization"])
        return httpx.Response(401, headers={"WWW-Authenticate": f'Bearer nonce="{nonce}"'})

    with httpx.Client(transport=httpx.MockTransport(listener), auth=Proving(access.operator_token)) as client:
        client.get("http://base/")
    assert heard and f"Bearer {access.display_key}" not in heard
