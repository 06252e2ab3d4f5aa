"""Two bases and their members of etcd, as real processes."""

import signal
from contextlib import closing
from functools import partial
from queue import SimpleQueue

import pytest

from meshjoin.gateway import messages as g
from meshjoin.gateway.sessions import Wires, over_tls
from meshjoin.serve.client import Client
from meshjoin.service.settings import DESCRIPTION
from meshjoin.standby.etcd import Etcd
from meshjoin.standby.log import EtcdLog
from meshjoin.standby.tokens import SharedTokens
from tests.standby.members import answer, founded
from tests.support.deployments import PATIENCE_S, once
from tests.support.known_issues import limit, promised
from tests.support.two_bases import Pair

pytestmark = pytest.mark.slow


@pytest.fixture
def pair(tmp_path):
    with founded(tmp_path) as members:
        yield Pair(members)


def test_a_standby_that_was_a_moment_behind_shows_a_node_that_has_been_confirmed(pair):
    standby = pair.bases[pair.standby]
    for node in range(101, 106):
        pair.ask(pair.standby, "GET", "/deployment")
        standby.send_signal(signal.SIGSTOP)
        step = {"do": "add", "node": node, "kind": "rain", "x": node, "y": 40}
        assert pair.ask(pair.active, "POST", "/fleet/changes", steps=[step]).is_success
        standby.send_signal(signal.SIGCONT)
        assert node in [
            each["node"] for each in pair.ask(pair.standby, "GET", "/deployment").json()["stations"]
        ]
        assert pair.ask(pair.standby, "GET", f"/readings/rain?node={node}").is_success


def test_the_base_that_the_gateway_reaches_takes_over_from_one_that_it_does_not(pair):
    credentials, machine = pair.folders["a"].credentials_of(0), pair.roster.machine(pair.standby)

    def hello(session):
        return g.Hello(g.VERSION, session, 0, 1, 0, 0, credentials.token.encode())

    with closing(Wires(inbox := SimpleQueue())) as gateway:
        gateway.dial(over_tls(machine.host, machine.gateway_port, credentials.certificate), hello)
        _, welcome = inbox.get(timeout=PATIENCE_S)
    assert welcome.generation != g.STANDBY_GENERATION


@limit("old-change-undoes-a-later")
def test_a_change_with_no_ticket_that_a_proxy_held_up_undoes_no_later_one(pair):
    def load(age):
        return pair.ask(pair.standby, "PUT", "/tables/limits", text=f"age\n{age}\n").raise_for_status()

    given_up_but_on_its_way = partial(load, "older")
    load("newer")
    given_up_but_on_its_way()
    rows = pair.ask(pair.active, "GET", "/tables/limits").json()["rows"]
    promised(rows == [["newer"]], rows)


def test_a_temporary_token_ends_once_all_the_bases_have_been_restarted(pair):
    leaked = pair.ask("a", "GET", "/identity").json()["temporary_token"]
    pair.restart()
    assert pair.ask("a", "GET", "/identity").is_success
    assert [pair.ask(name, "GET", "/identity", leaked).status_code for name in "ab"] == [401, 401]


def test_it_lasts_while_any_base_runs(pair):
    token = pair.ask("a", "GET", "/identity").json()["temporary_token"]
    for name in "ab":
        pair.restart(name)
        assert all(pair.ask(each, "GET", "/identity", token).is_success for each in "ab")


def test_the_folder_of_a_base_that_is_down_opens_the_other_after_a_renewal(pair):
    pair.stop("ab")
    pair.start("b")
    pair.ask("b", "GET", "/identity")
    with Client.for_run(pair.folders["a"].path) as client:
        assert client.status().nodes
    pair.restart("a")


def test_bases_that_were_taken_for_stopped_begin_again_and_agree_on_a_token(pair, monkeypatch):
    def tokens():
        return {pair.ask(name, "GET", "/identity").json()["temporary_token"] for name in "ab"}

    old = tokens()
    monkeypatch.setattr("meshjoin.standby.tokens._may_run", lambda _: False)
    renew = partial(SharedTokens(pair.roster, EtcdLog(Etcd(pair.roster))).join, ["1" * 32, "2" * 32])
    once(partial(answer, renew))
    once(lambda: len(new := tokens()) == 1 and new != old)
    pair.restart("")


def test_a_setting_that_is_edited_at_one_base_reaches_the_other_once_that_one_is_active(pair):
    edited, other = (pair.folders[name].path / DESCRIPTION for name in (pair.standby, pair.active))
    edited.write_text(f"# as it should be\n{edited.read_text()}")
    pair.restart(pair.standby)
    pair.restart(name := pair.active)
    once(lambda: other.read_text() == edited.read_text())
    assert "should be" in other.read_text() and pair.ask(name, "GET", "/queries").is_success
