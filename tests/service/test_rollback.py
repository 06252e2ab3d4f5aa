"""A deployment's whole folder goes back, as with a snapshot of its disk."""

import time

import pytest

from meshjoin.deployment import DAY_MS
from meshjoin.gateway import messages as g
from meshjoin.serve.access import Access, Role
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.service.credentials import Credentials
from meshjoin.store import paths
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.known_issues import limit, promised
from tests.support.mesh import TOTAL
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    return new_site(tmp_path)


@pytest.mark.parametrize(
    "is_dialling", [True, pytest.param(False, marks=limit("removed-user-acts-before-a-gateway"))]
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
        promised(not was_admitted, "she was let in")


@limit("rollback-that-no-gateway-saw")
def test_a_lost_change_is_found_though_no_gateway_had_heard_of_it(site):
    with life_of(site, 10, gateway := Gateway()):
        pass
    snapshot = snapshot_of(site)
    with life_of(site, 20) as life:
        assert life.base.catalog_api.submit(life.now_ms, TOTAL).admitted
    go_back(site, snapshot)
    with life_of(site, 30, gateway) as life:
        promised("gone back" in life.notices, life.notices)


def test_a_generation_from_a_clock_that_was_far_ahead_is_passed_but_only_once(site):
    token, ahead = (
        Credentials.load(site / "gateways/0.json").token.encode(),
        int(time.time() * 1000) + 365 * DAY_MS,
    )
    hello = g.Hello(g.VERSION, 9, 0, 1, ahead, 20_000, token)
    with life_of(site, 10) as life:
        assert life.judge(hello)[:2] == (9, ahead + 1)
        assert isinstance(life.judge(hello._replace(generation=ahead + 2)), g.Goodbye)
        life.meet(Gateway())
    with life_of(site, 20) as life:
        assert life.judge(hello._replace(generation=0)).generation == ahead + 2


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

    scenario, site = showers(tmp_path / "scenario"), tmp_path / "site"
    meshjoin("init", site, "--scenario", scenario.folder, *ports())
    with commands(tmp_path / "log") as start, Client.for_run(site) as owner:
        base = start("serve", site)
        token = once(lambda: owner.add_user("ada", Role.OPERATOR)).token
        base.terminate()
        base.wait()
        snapshot, base = snapshot_of(site), start("serve", site)
        once(owner.status)
        owner.remove_user("ada")
        assert "disk only" in owner.unsaved and "disk only" in str(once(lambda: owner.status().warnings))
        repeated = meshjoin("user", "remove", "ada", "--run", site)
        assert repeated.returncode == 0 and repeated.stderr.startswith("Not saved yet")
        start("emulate", scenario.folder, "--base", site, "--out", tmp_path / "field")
        once(lambda: "disk only" not in str(owner.status().warnings))
        base.terminate()
        base.wait()
        go_back(site, snapshot)
        start("serve", site)
        once(lambda: "user ada" in str(owner.status().notices))
        once(is_refused)
        assert owner.users() == []
