"""A machine that was one of three finds no `bases/`, by its owner's choice or because its disk went back."""

import shutil

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.service.main import Service
from tests.support.deployments import free_ports
from tests.support.installed import program
from tests.support.mesh import TOTAL
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    program("etcd")
    return new_site(tmp_path)


def serve_as_one_of_three(site, at_s, gateway):
    config = site / "service.toml"
    config.write_text((emulated := config.read_text()).replace('"emulated"', '"wall"'))
    folder, ports = Folder.open(site), free_ports(15)
    first, *others = on_one_machine(folder.config, 3, ports[2:])
    found(folder, [first.model_copy(update={"api_port": ports[0], "gateway_port": ports[1]}), *others])
    Service(Folder.open(site)).close()
    config.write_text(emulated)  # so that the test tells the time
    with life_of(site, at_s, gateway) as life:
        life.base.catalog_api.submit(life.now_ms, TOTAL)


def serves_alone(site, at_s, gateway):
    with life_of(site, at_s, gateway) as life:
        return life.admits(life.add_user(f"at{at_s}"))


@pytest.mark.parametrize("before", ["was new", "had served", "was restored"])
def test_one_that_goes_back_to_before_it_had_standbys_stops_until_its_owner_chooses(site, tmp_path, before):
    gateway = Gateway()
    if before != "was new":
        assert serves_alone(site, 10, gateway)
    if before == "was restored":
        back_up(site, tmp_path / "backup.zip")
        restore(tmp_path / "backup.zip", site := tmp_path / "restored")
        assert serves_alone(site, 15, gateway)
    snapshot = shutil.copytree(site, tmp_path / "snapshot")
    serve_as_one_of_three(site, 20, gateway)
    deposit = gateway.deposit
    shutil.rmtree(site)
    snapshot.rename(site)
    for each in gateway, None:
        with pytest.raises(OSError, match="from before `meshjoin standby init`"):
            serves_alone(site, 30, each)
    assert gateway.deposit == deposit
    (site / "bases").rmdir()
    assert serves_alone(site, 40, gateway)


def test_one_whose_owner_has_moved_its_roster_away_goes_on_whenever_a_gateway_returns(site):
    serve_as_one_of_three(site, 20, gateway := Gateway())
    shutil.rmtree(site / "bases")
    assert serves_alone(site, 30, None) and serves_alone(site, 40, gateway)


def test_so_does_a_backup_that_was_restored_before_the_last_term(site, tmp_path):
    gateway = Gateway()
    assert serves_alone(site, 10, gateway)
    back_up(site, tmp_path / "backup.zip")
    restore(tmp_path / "backup.zip", tmp_path / "restored")
    serve_as_one_of_three(site, 20, gateway)
    assert serves_alone(tmp_path / "restored", 30, gateway)
