"""A deployment's whole folder goes back, as with a snapshot of its disk."""

import json
import shutil
import time

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.deployment import DAY_MS, Lookup
from meshjoin.gateway import messages as g
from meshjoin.serve.access import Access, Role
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.service.credentials import Credentials
from meshjoin.service.folder import Folder
from meshjoin.store import paths
from tests.support.commands import meshjoin
from tests.support.copies import lose_every_copy
from tests.support.deployments import commands, once, ports, showers
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import TOTAL, query
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    return new_site(tmp_path)


def test_the_gateway_tells_what_is_lost_until_it_has_been_repeated(site):
    with life_of(site, 10, gateway := Gateway()) as life:
        ada, bea = life.add_user("ada"), life.add_user("bea")
    snapshot = snapshot_of(site)
    with life_of(site, 20, gateway) as life:
        life.access.remove(life.base.store, "ada")
        life.base.desk.submit(life.now_ms, TOTAL)
        life.base.desk.pause(life.now_ms, "flash_flood")
        life.base.desk.load_table(life.now_ms, "limits", limits := Lookup(("mm",), ((8,),)))
    go_back(site, snapshot)
    with life_of(site, 30) as life:
        cal = life.add_user("cal")
        life.meet(gateway)
        assert "then: query flash_flood, query total, table limits, user ada" in life.notices
        assert [life.admits(token) for token in (ada, bea, cal)] == [False, True, True]
        life.base.desk.submit(life.now_ms, TOTAL)
    with life_of(site, 40, gateway) as life:
        assert "repeat the lost changes to query flash_flood, table limits" in life.warnings
        life.base.desk.pause(life.now_ms, "flash_flood")
        life.base.desk.load_table(life.now_ms, "limits", limits)
        life.meet(gateway)
        assert "gone back" not in life.warnings and life.notices.count("gone back") == 1


def test_so_it_does_for_a_base_that_starts_empty(site):
    with life_of(site, 10, gateway := Gateway()) as life:
        assert life.base.desk.replace(life.now_ms, query(where="r.mm > 2")).admitted
    lose_every_copy(site)
    Folder.open(site).open_store(may_create=True).close()
    with life_of(site, 20, gateway) as life:
        assert "repeat the lost changes to query flash_flood" in life.warnings


def test_a_second_restore_hears_of_what_the_first_had_lost(site, tmp_path):
    with life_of(site, 10, gateway := Gateway()) as life:
        ada = life.add_user("ada")
    back_up(site, backup := tmp_path / "backup.zip")
    with life_of(site, 20, gateway) as life:
        life.base.desk.submit(life.now_ms, TOTAL)
    for at_s, keeps_users in (30, False), (40, True):
        restore(backup, again := tmp_path / str(at_s), keeps_users)
        with life_of(again, at_s, gateway) as life:
            assert "query total" in life.warnings and life.admits(ada) == keeps_users


@pytest.mark.parametrize(
    "is_dialling", [True, pytest.param(False, marks=known_issue("removed-user-acts-before-a-gateway"))]
)
def test_a_user_whose_removal_was_lost_is_shut_out_from_the_first_answer(site, is_dialling):
    with life_of(site, 10, gateway := Gateway()) as life:
        ada = life.add_user("ada")
    snapshot = snapshot_of(site)
    with life_of(site, 20, gateway) as life:
        life.access.remove(life.base.store, "ada")
    go_back(site, snapshot)
    with life_of(site, 30, dialling=gateway if is_dialling else None) as life:
        was_admitted = life.admits(ada)
        life.base.desk.submit(life.now_ms, TOTAL)
        life.meet(gateway)
        assert is_dialling or "query total" in life.warnings, "she may have added it"
        promised(not was_admitted, "she was let in")


def test_a_gateway_that_is_itself_behind_alarms_nobody(site):
    with life_of(site, 10, away := Gateway()):
        pass
    with life_of(site, 20, Gateway()) as life:
        ada = life.add_user("ada")
    paths.remove(site / "base.sqlite")
    with life_of(site, 30, away) as life:
        assert "gone back" not in life.notices + life.warnings and life.admits(ada)


@known_issue("rollback-that-no-gateway-saw")
def test_a_lost_change_is_found_though_no_gateway_had_heard_of_it(site):
    with life_of(site, 10, gateway := Gateway()):
        pass
    snapshot = snapshot_of(site)
    with life_of(site, 20) as life:
        assert life.base.desk.submit(life.now_ms, TOTAL).admitted
    go_back(site, snapshot)
    with life_of(site, 30, gateway) as life:
        promised("gone back" in life.notices, life.notices)


@known_issue("lost-store-loses-changes")
def test_a_restore_with_no_log_has_the_later_changes_and_the_users(site, tmp_path):
    with life_of(site, 10, gateway := Gateway()) as life:
        ada = life.add_user("ada")
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 20, gateway) as life:
        assert life.base.desk.submit(life.now_ms, TOTAL).admitted
    shutil.rmtree(site)
    restore(tmp_path / "backup.zip", site)
    with life_of(site, 30, gateway) as life:
        assert "query total, user ada" in life.warnings
        promised(life.base.catalog.latest("total") and life.admits(ada), life.warnings)


def test_an_epoch_from_a_clock_that_was_far_ahead_is_passed_but_only_once(site):
    token, ahead = (
        Credentials.load(site / "gateways/0.json").token.encode(),
        int(time.time() * 1000) + 365 * DAY_MS,
    )
    hello = g.Hello(g.VERSION, 9, 0, 1, ahead, 20_000, token)
    with life_of(site, 10) as life:
        assert life.judge(hello)[:2] == (9, ahead + 1)
        assert isinstance(life.judge(hello._replace(epoch=ahead + 2)), g.Goodbye)
        life.meet(Gateway())
    with life_of(site, 20) as life:
        assert life.judge(hello._replace(epoch=0)).epoch == ahead + 2


def test_a_starts_notices_have_its_time(site):
    with life_of(site, 10):
        pass
    paths.remove(site / "base.sqlite")
    with life_of(site, 300_000) as life:
        assert [each.at_ms for each in life.base.store.notices() if "rebuilt" in each.text] == [300_000_000]


def test_the_api_shuts_out_a_user_whose_removal_was_lost(tmp_path):
    def is_refused():
        try:
            return not Client(Access.load(site).url, token).status()
        except ApiError as error:
            return "token" in str(error)

    def deposits():
        return json.loads(notes.read_text())["deposits"].get("0") if notes.exists() else None

    scenario, site = showers(tmp_path / "scenario"), tmp_path / "site"
    notes = site / "emulator" / "emulation.json"
    meshjoin("init", site, "--scenario", scenario.folder, *ports())
    with commands(tmp_path / "log") as start, Client.for_run(site) as owner:
        base = start("serve", site)
        token = once(lambda: owner.add_user("ada", Role.OPERATOR)).token
        base.terminate()
        base.wait()
        snapshot, base = snapshot_of(site), start("serve", site)
        once(owner.status)
        owner.remove_user("ada")
        start("emulate", scenario.folder, "--base", site)
        once(deposits)
        base.terminate()
        base.wait()
        go_back(site, snapshot)
        start("serve", site)
        once(lambda: "user ada" in str(owner.status().notices))
        once(is_refused)
        assert owner.users() == []
