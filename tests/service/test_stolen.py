"""An operator retires a node as stolen, on a deployment whose base and nodes are real processes."""

import shutil
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from meshjoin.emulator.gateways.driver import NOTES_NAME, Notes
from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from meshjoin.serve.errors import Refused
from meshjoin.service.folder import Folder
from meshjoin.wire.bulletin import MOST_STOLEN, Authority, Identity
from meshjoin.wire.keyring import Keyring, Vault
from tests.support import site_changes
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mesh import summary
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    meshjoin(
        "init",
        tmp_path / "site",
        "--scenario",
        showers(tmp_path / "plain").folder,
        "--clock",
        "emulated",
        *ports(),
    )
    return tmp_path / "site"


def test_each_device_is_provisioned_with_its_own_keys_and_none_that_an_earlier_release_gave_out(
    site, tmp_path
):
    deployed, out = Folder.open(site), tmp_path / "keys"
    meshjoin("fleet", "provision", site, "--out", out)
    meshjoin("fleet", "provision", site, 900, "--out", out)
    files = {int(path.stem): path for path in out.iterdir()}
    assert sorted(files) == [*deployed.deployment.registry.nodes, 900]
    assert {path.stat().st_mode & 0o777 for path in files.values()} == {0o600}
    assert not any(
        key in path.read_bytes() for key in (deployed.key, deployed.master) for path in files.values()
    )
    identities = [Identity.of_bytes(path.read_bytes()) for path in files.values()]
    assert Authority(deployed.key).factory_key != identities[0].factory_key
    bulletin = Authority(deployed.master).issue(1, {2})
    assert [each.node for each in identities if not each.group_key(bulletin)] == [2]


def test_those_that_were_added_are_provisioned_too_and_the_retired_are_not(tmp_path):
    with life_of(site := new_site(tmp_path), 20, Gateway()) as life:
        before = {*Folder.open(site).deployment.registry.nodes}
        site_changes.change(
            life, lambda fleet: (fleet.add(60, "gateway", (50, 50)), fleet.retire(max(before)))
        )
        assert not meshjoin("fleet", "provision", site, "--out", tmp_path / "keys").returncode
    assert {int(path.stem) for path in (tmp_path / "keys").iterdir()} == before - {max(before)} | {60}


@pytest.mark.slow
def test_a_theft_is_reported_and_outlasts_a_restore_to_before_it_with_the_gateways_journal_lost(
    site, tmp_path
):
    scenario, old, field = tmp_path / "plain", tmp_path / "old", tmp_path / "field"
    emulate = "emulate", scenario, "--base", site, "--out", field, "--speed", 20
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        base, emulator = start("serve", site), start(*emulate)
        once(client.status)
        client.submit(summary("total", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node"))
        once(lambda: client.latest("total"))
        assert "first key" in meshjoin("fleet", "keys", "--run", site).stdout
        meshjoin("backup", site, tmp_path / "backup")
        last = client.deployment().stations[-1].node
        said = meshjoin("fleet", "retire", last, "--stolen", "--run", site).stdout
        assert f"Shut out as stolen: {last}." in said and f"Yet to show the new key: 1-{last - 1}." in said
        once(lambda: not client.keys().lacking)
        assert "Yet to show the new key: nobody." in meshjoin("fleet", "keys", "--run", site).stdout
        assert client.change_fleet({"do": "retire", "node": last, "stolen": True}).keys.serial == 1

        client.change_fleet({"do": "retire", "node": last - 1})
        with browsing(served := SimpleNamespace(access=Access.load(site))) as page:
            page.on("dialog", lambda dialog: dialog.accept())
            page.goto(served.access.console_url)
            expect(page.get_by_text("Every node has the new key.")).to_be_visible()
            page.evaluate(f"location.hash = 'station={last - 1}'")
            page.get_by_role("button", name="Retire as stolen").click()
            expect(page.get_by_text("It was stolen, and is shut out.")).to_be_visible(timeout=30_000)
        once(lambda: not client.keys().lacking)
        assert client.keys().stolen == [last - 1, last]

        spares = [{"do": "retire", "node": node, "stolen": True} for node in range(1, MOST_STOLEN + 2)]
        for steps in (spares, [{"do": "retire", "node": 0, "stolen": True}]):
            with pytest.raises(Refused):
                client.change_fleet(*steps)
            assert client.keys().serial == 2

        for process in (emulator, base):
            process.terminate()
            process.wait()
        notes = field / NOTES_NAME
        notes.write_text(
            Notes.load(notes).model_copy(update={"journals": {}, "deposits": {}}).model_dump_json()
        )
        shutil.move(site, old)
        meshjoin("restore", tmp_path / "backup", site)
        start("serve", site), start(*emulate)
        once(lambda: client.keys().stolen == [last - 1, last])
        assert not any(each.retired for each in client.deployment().stations), "the journal was lost"
        once(lambda: not client.keys().lacking)
    authority = Authority(Folder.open(site).master)
    rings = [
        Keyring(authority.identity(n), Vault((field / "nodes" / f"{n}.vault").read_bytes()))
        for n in range(last + 1)
    ]
    assert [ring.sending.id == 2 for ring in rings] == [True] * (last - 1) + [False, False]
