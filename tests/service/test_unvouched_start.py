"""Any start of a lone base may be on a snapshot of its disk. Only its gateways can tell."""

import threading
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.serve.questions import Asking
from meshjoin.serve.service import serve
from meshjoin.serve.users import AccessWithUsers
from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from meshjoin.service.main import Service
from meshjoin.service.restored import DOUBTED_NAME
from tests.support.copies import lose_every_copy
from tests.support.deployments import free_port, once
from tests.support.mesh import TOTAL
from tests.support.site_changes import LIMITED, change, hear, load, node_4, run, submit, times_s
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, Life, life_of, new_site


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


def test_a_lost_move_keeps_its_time_if_the_gateway_takes_some_seconds_to_dial(site):
    gateway = lose(site, move)
    with life_of(site, 400) as life:
        run(life, 400, 410)
        life._speak()
        assert not life.base.store.last_report and "until a gateway" in life.warnings
        assert life.base.catalog_api.may_lack_fleet
        life.meet(gateway)
        load(life, 8)
        submit(life, LIMITED)
        assert (node_4(life).x, times_s(life)) == (300, [100])


def test_a_base_that_no_gateway_dials_reports_on_time_and_obeys_its_owner(site):
    with life_of(site, 400) as life:
        for at_s in range(400, 461):
            run(life, at_s, at_s + 1)
            life._speak()
        assert life.base.catalog.running[0].next_start_ms >= 390_000
        assert not life.base.catalog_api.may_lack_fleet


def start_empty(site):
    lose_every_copy(site)
    folder, ports = Folder.open(site), {"api": Api(port=free_port()), "gateways": Gateways(port=free_port())}
    vars(folder)["config"] = folder.config.model_copy(update=ports)
    Service(folder, start_empty=True).close()


def restore_one_of_several_with_its_log(site):
    (site / DOUBTED_NAME).touch()  # which is all that is left of the restore, once the log has won


@pytest.mark.parametrize("how", [start_empty, restore_one_of_several_with_its_log])
def test_a_base_that_knows_of_its_loss_waits_however_late_the_gateway_comes(site, how):
    gateway = lose(site, move)
    how(site)
    with life_of(site, 400) as life:
        life.at(410)._speak()
        run(life, 410, 700)
        assert not life.base.store.last_report and "until a gateway" in life.warnings
        life.meet(gateway)
        life.at(life.now_ms // 1000 + 5)._speak()
        assert "until a gateway" in life.warnings, "it may know nothing of a gateway that has yet to dial"
        life.at(life.now_ms // 1000 + 1)._speak()
        assert node_4(life).x == 300 and "until a gateway" not in life.warnings


@pytest.mark.parametrize("does_it_dial", [True, False])
def test_a_gateway_that_has_missed_the_move_does_not_speak_for_another(site, does_it_dial):
    with life_of(site, 20) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    other = lose(site, move)
    with life_of(site, 400, Gateway()) as life:
        life.at(405)._speak()
        assert life.base.catalog_api.may_lack_fleet
        if does_it_dial:
            life.meet(Gateway(60, kept=other.safe.kept))
            assert times_s(life) == [20, 100]
        else:
            life.at(406)._speak()
        assert not life.base.catalog_api.may_lack_fleet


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
        life.at(410)._speak()
        run(life, 410, 900)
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


def test_a_base_that_knows_of_its_loss_waits_some_seconds_for_a_gateway_that_it_has_never_heard_of(site):
    restore_one_of_several_with_its_log(site)
    with life_of(site, 400, Gateway()) as life:
        life.at(403)._speak()
        assert life.base.catalog_api.may_lack_fleet, "it went by the gateways of the old store"


def test_a_shelving_never_waits_for_a_gateway_since_a_later_act_could_overtake_it(site, monkeypatch):
    with life_of(site, 20) as life:
        token = life.add_user("bea")
    with life_of(site, 400) as life:
        life.at(410)._speak()
        run(life, 410, 900)

        def meanwhile(*_):
            bea.acknowledge(alarm)
            life.call(lambda *_: life.meet(Gateway()))
            return True

        monkeypatch.setattr("meshjoin.serve.backend.Backend._await_gateways", meanwhile)
        with served(life) as access:
            bea = Client(access.url, token)
            [alarm] = [each for each in bea.alarms() if "gateway" in each.rule]
            with pytest.raises(ApiError, match="once a gateway"):
                Client(access.url, token).shelve(alarm, for_s=600)


def test_a_restored_base_changes_nothing_of_the_catalog_until_a_gateway_has_shown_its_journal(
    site, monkeypatch
):
    monkeypatch.setattr("meshjoin.serve.backend.DIALLING_S", 0, raising=False)
    gateway = lose(site, move)
    restore_one_of_several_with_its_log(site)
    with life_of(site, 400):
        pass
    with life_of(site, 500) as life, served(life) as access:
        life.call(lambda *_: life.at(900)._speak())
        owner = Client(access.url, access.operator_token)
        changes = [
            lambda: owner.submit(TOTAL),
            lambda: owner.load_table("limits", "most\n8\n"),
            lambda: owner.pause("flash_flood"),
            lambda: owner.set_alarm("total"),
        ]
        for each in (
            *changes[:3],
            lambda: owner.set_alarm("flash_flood"),
            lambda: owner.change_fleet({"do": "move", "node": 3, "x": 40, "y": 0}),
            lambda: owner.ask(Asking(sql="SELECT node FROM rain", from_ms=300_000, to_ms=330_000)),
        ):
            with pytest.raises(ApiError, match="once a gateway"):
                each()
        life.call(lambda *_: (life.meet(gateway), life.at(906)._speak()))
        assert all(each() for each in changes) and times_s(life) == [100]


def test_several_bases_doubt_the_users_of_the_store_that_they_began_with_but_only_once(site, monkeypatch):
    with life_of(site, 20) as life:
        ada = life.add_user("ada")
    gateway = lose(site, lambda life: life.access.remove(life.base.store, "ada"))
    monkeypatch.setattr("meshjoin.service.folder.Roster.of", lambda _: Mock(cluster="7"))
    monkeypatch.setattr(Config, "on", lambda config, _: config)
    with life_of(site, 400) as life:
        life.at(900)._speak()
        assert life.base.catalog_api.may_lack_users and not life.base.catalog_api.may_lack_fleet
        life.meet(gateway)
        assert not life.base.catalog_api.may_lack_users and not life.admits(ada)
    with life_of(site, 1_000) as life:
        assert not life.base.catalog_api.may_lack_users


def test_its_owner_can_choose_to_go_on_and_the_saved_changes_come_back_all_the_same(site, monkeypatch):
    monkeypatch.setattr(Life, "no_wait", True)
    gateway = lose(site, move)
    restore_one_of_several_with_its_log(site)
    with life_of(site, 400) as life, served(life) as access:
        life.call(lambda *_: life.at(410)._speak())
        assert Client(access.url, access.operator_token).submit(TOTAL).admitted
        life.call(lambda *_: life.meet(gateway))
        assert life.base.catalog.latest("total") and "Put back: node 4" in life.notices
        assert "Not put back" not in life.notices


def test_a_gateway_that_dials_and_then_hangs_holds_nothing_up(site):
    with life_of(site, 20) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    with life_of(site, 400, Gateway()) as life:
        life._take((hung := Gateway(60), hung.greetings(life.now_ms)[0]))
        life.at(406)._speak()
        assert not life.base.catalog_api.may_lack_fleet
