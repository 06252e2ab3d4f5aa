"""Any start of a lone base may be on a snapshot of its disk. Only its gateways can tell."""

import threading
from contextlib import contextmanager

import pytest

from meshjoin.gateway import messages as g
from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.serve.service import serve
from meshjoin.serve.users import AccessWithUsers
from meshjoin.store.errors import AwaitsGateway
from tests.service.test_lost_fleet import LIMITED, change, hear, load, node_4, run, submit, times_s
from tests.service.test_rollback import go_back, snapshot_of
from tests.support.deployments import free_port, once
from tests.support.mesh import TOTAL
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


def lose(site, how):
    """Returns the gateway that has seen it."""
    snapshot = snapshot_of(site)
    with life_of(site, 100, gateway := Gateway()) as life:
        how(life)
    go_back(site, snapshot)
    return gateway


def move(life):
    change(life, lambda fleet: fleet.move(4, (300, -40)))


def test_a_lost_move_keeps_its_time_however_late_the_gateway_comes(site):
    gateway = lose(site, move)
    with life_of(site, 400) as life:
        run(life, 400, 600)
        assert not life.base.store.last_report and "until a gateway" in life.warnings
        with pytest.raises(AwaitsGateway):
            load(life, 8)
        life.meet(gateway)
        load(life, 8)
        submit(life, LIMITED)
        assert (node_4(life).x, times_s(life)) == (300, [100])


@pytest.mark.parametrize("does_it_dial", [True, False])
def test_a_gateway_that_has_missed_the_move_does_not_speak_for_another(site, does_it_dial):
    with life_of(site, 20) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    other = lose(site, move)
    with life_of(site, 400, Gateway()) as life:
        life.at(405)._speak()
        with pytest.raises(AwaitsGateway):
            load(life, 8)
        if does_it_dial:
            life._take((other, g.Hello(g.VERSION, 1, 60, 1, 0, life.now_ms, b"")))
            life._take((other, g.Keeps(other.deposit)))
            assert times_s(life) == [20, 100]
        else:
            life.at(406)._speak()
        load(life, 8)


@contextmanager
def served(life):
    """Its API, with a lock in place of its loop."""
    lock, stop = threading.RLock(), threading.Event()

    def call(function):
        with lock:
            return function(life.base, life.now_ms)

    access = AccessWithUsers(Access.load(life.store_path.parent).resumed("127.0.0.1", free_port()))
    life.call = call
    (
        api := threading.Thread(
            target=serve,
            args=[life, access, None, None, stop],
            kwargs={"is_deployment": True, "processes": 0},
        )
    ).start()
    try:
        once(Client(access.url, access.operator_token).status)
        yield access
    finally:
        stop.set()
        api.join()


def test_no_user_changes_anything_until_a_gateway_has_vouched_for_the_users(site, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.backend.DIALLING_S", 0, raising=False)
    with life_of(site, 20) as life:
        tokens = life.add_user("ada"), life.add_user("bea")
    gateway = lose(site, lambda life: life.access.remove(life.base.store, "ada"))
    with life_of(site, 400) as life:
        run(life, 400, 900)
        with served(life) as access:
            ada, bea = (Client(access.url, token) for token in tokens)
            [alarm] = [each for each in bea.alarms() if "gateway" in each.rule]
            for act in lambda: ada.submit(TOTAL), lambda: ada.shelve(alarm, for_s=600):
                with pytest.raises(ApiError, match="once a gateway"):
                    act()
            assert bea.acknowledge(alarm)
            life.call(lambda *_: life.meet(gateway))
            with pytest.raises(ApiError):
                ada.submit(TOTAL)
            assert not life.base.catalog.latest("total")
            assert bea.submit(TOTAL).admitted
