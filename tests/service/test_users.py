"""Named users and HTTPS, on a base that runs by itself."""

import json
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import httpx
import pytest
from playwright.sync_api import expect

from meshjoin.serve.access import Access, Role
from meshjoin.serve.client import Client
from meshjoin.serve.connections import MOST_HANDSHAKES
from meshjoin.serve.errors import ApiError, NotFound, Refused, Unreachable
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, certify, commands, free_port, once, ports, showers
from tests.support.mesh import TOTAL, query


class Site:
    def __init__(self, path, start):
        self.folder, self._start, self.https_port = path / "base", start, free_port()
        meshjoin("init", self.folder, "--scenario", showers(path / "scenario", 1).folder, *ports())
        certify("127.0.0.1", self.folder / "chain.pem", self.folder / "key.pem")
        with (self.folder / "service.toml").open("a") as config:
            config.write('[https]\ncertificate = "chain.pem"\nkey = "key.pem"\nhost = "127.0.0.1"\n')
            config.write(f"port = {self.https_port}\n")
        self.url, self.owner, self._base = Access.load(self.folder).url, Client.for_run(self.folder), None
        self.restart()

    @property
    def access(self):
        return Access.load(self.folder)

    def restart(self):
        if self._base:
            self._base.kill()
            self._base.wait()
        self._base = self._start("serve", self.folder)
        once(self.owner.status)

    def get(self, path, token):
        headers = {"Authorization": f"Bearer {token}"}
        return httpx.get(f"{self.url}/api/v1{path}", headers=headers, trust_env=False, timeout=PATIENCE_S)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    path = tmp_path_factory.mktemp("site")
    with commands(path / "log") as start:
        yield Site(path, start)


def test_a_user_is_named_in_the_audit_log_and_no_token_is_written_anywhere(site):
    added = meshjoin("user", "add", "ada", "--role", "operator", "--run", site.folder, "--json")
    token = json.loads(added.stdout)["token"]
    assert Client(site.url, token).submit(TOTAL).admitted
    last = json.loads((site.folder / "audit.jsonl").read_text().splitlines()[-1])
    assert (last["user"], last["role"], last["path"]) == ("ada", "operator", "/api/v1/queries")
    with pytest.raises(ApiError, match="Authorization header alone"):
        Client(site.url, token).submit(f"{TOTAL} -- {token}")
    assert not any(token.encode() in path.read_bytes() for path in site.folder.rglob("*") if path.is_file())
    assert "ada" in meshjoin("user", "list", "--run", site.folder).stdout and "salt" not in added.stdout


def test_a_viewer_only_reads_and_only_the_owner_manages_users(site):
    viewer, operator = (Client(site.url, site.owner.add_user(f"a-{role}", role).token) for role in Role)
    assert viewer.status().nodes
    with pytest.raises(ApiError, match="read-only"):
        viewer.drop("flash_flood")
    for client in (viewer, operator, Client(site.url, Access.load(site.folder).viewer_token)):
        for attempt in (client.users, lambda: client.add_user("mole", Role.OPERATOR)):  # noqa: B023
            with pytest.raises(ApiError, match="managed only with"):
                attempt()


def test_a_name_is_taken_once_and_must_be_fit_for_a_log(site):
    site.owner.add_user("Bea", Role.VIEWER)
    with pytest.raises(Refused, match="already a user"):
        site.owner.add_user("bea", Role.OPERATOR)
    for name in ("", "two\nlines", "end\n", "../x", "x" * 65):
        with pytest.raises(ApiError, match="name"):
            site.owner.add_user(name, Role.VIEWER)
    with pytest.raises(NotFound):
        site.owner.remove_user("nobody")


def test_a_removed_user_loses_every_token_and_stream_for_good_and_others_keep_theirs(site):
    gone, kept = (site.owner.add_user(name, Role.OPERATOR).token for name in ("cal", "dee"))
    temporary = site.get("/identity", gone).json()["temporary_token"]
    assert site.get("/identity", temporary).json()["user"] == "cal"
    headers = {"Authorization": f"Bearer {temporary}"}
    with httpx.stream(
        "GET", f"{site.url}/api/v1/stream", headers=headers, trust_env=False, timeout=60
    ) as stream:
        site.owner.remove_user("cal")
        with pytest.raises(httpx.RemoteProtocolError):
            stream.read()
    assert [site.get("/status", token).status_code for token in (gone, temporary, kept)] == [401, 401, 200]
    site.owner.add_user("cal", Role.OPERATOR)
    site.restart()
    assert [site.get("/status", token).status_code for token in (gone, temporary, kept)] == [401, 401, 200]


def test_https_serves_those_who_trust_its_certificate_however_many_hang_about(site, monkeypatch):
    url, token = f"https://127.0.0.1:{site.https_port}", site.owner.add_user("eve", Role.VIEWER).token
    with pytest.raises(ApiError, match="is not trusted"):
        Client(url, token).status()
    with pytest.raises(Unreachable):
        Client(url.replace("https", "http"), token).status()
    monkeypatch.setenv("SSL_CERT_FILE", str(site.folder / "chain.pem"))
    with ExitStack() as held:
        for _ in range(2 * MOST_HANDSHAKES):
            held.enter_context(socket.create_connection(("127.0.0.1", site.https_port)))
        assert Client(url, token).status().nodes
    trusting = ssl.create_default_context(cafile=site.folder / "chain.pem")
    assert "<html" in httpx.get(url, verify=trusting, trust_env=False, timeout=PATIENCE_S).text


def test_a_user_signs_in_to_a_console_that_has_no_emulator_and_warns_of_the_gateway(site):
    with browsing(site) as page:
        page.goto(f"{site.url}/#token={site.owner.add_user('fay', Role.VIEWER).token}")
        expect(page.get_by_text("no gateway is connected").first).to_be_visible()
        expect(page.get_by_text("flash_flood").first).to_be_visible()
        expect(page.locator("#emulator")).to_be_hidden()


def test_what_an_operator_has_sent_is_not_carried_out_after_their_removal(site):
    headers = {"Authorization": f"Bearer {site.owner.add_user('gil', Role.OPERATOR).token}"}

    def submit(number):
        body, url = {"sql": query(f"gil_{number}")}, f"{site.url}/api/v1/queries"
        with suppress(httpx.RemoteProtocolError):
            httpx.post(url, json=body, headers=headers, trust_env=False, timeout=PATIENCE_S)

    def submitted():
        return {each.name for each in site.owner.queries() if each.name.startswith("gil_")}

    with ThreadPoolExecutor(20) as pool:
        pool.map(submit, range(20))
        once(lambda: (site.folder / "audit.jsonl").read_text().count("CREATE QUERY gil_") >= 20)
        site.owner.remove_user("gil")
        before = submitted()
    assert submitted() == before


def test_adding_and_removing_a_user_are_safe_to_repeat_even_after_a_restart(site):
    added = site.owner.add_user("hal", Role.VIEWER)
    assert site.owner.add_user("hal", Role.VIEWER) == added
    removed = site.owner.remove_user("hal")
    site.restart()
    assert site.owner.remove_user("hal") == removed
