"""`meshjoin standby`, as the manual has it."""

import re
import signal
import stat
import zipfile

import pytest

from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, free_port, free_ports, once, ports, showers
from tests.support.installed import program


@pytest.fixture
def site(tmp_path):
    program("etcd")
    made = meshjoin("init", tmp_path / "site", "--scenario", showers(tmp_path / "s", 1).folder, *ports())
    assert made.returncode == 0
    return tmp_path / "site"


@pytest.mark.slow
def test_one_command_runs_two_bases_and_a_third_vote(site, tmp_path):
    found(folder := Folder.open(site), on_one_machine(folder.config, 2, free_ports(13)))
    with commands(log := tmp_path / "log") as start:
        local = start("standby", "local", site)
        status = once(lambda: (ran := meshjoin("standby", "status", site)).returncode == 0 and ran.stdout)
        assert sorted(re.findall("base: (.*)", status)) == ["active", "none", "standby"]
        assert meshjoin("backup", site / "bases" / "b", tmp_path / "backup").returncode == 0
        local.send_signal(signal.SIGTERM)
        assert local.wait(PATIENCE_S) == 0
    assert not any(name.startswith("bases") for name in zipfile.ZipFile(tmp_path / "backup").namelist())
    assert "without a quorum" in meshjoin("standby", "status", site).stdout
    assert "Traceback" not in log.read_text()


def test_the_folders_for_three_machines_are_private_and_listen_for_the_others(site):
    anew = site.with_name("a")
    hosts = "127.0.0.1", "127.0.0.2", "localhost"
    assert "three different machines" in meshjoin("standby", "init", site, *hosts[:2]).stderr
    assert meshjoin("standby", "init", site, *hosts, "--first-port", free_port()).returncode == 0
    assert "already" in meshjoin("standby", "init", site, *hosts).stderr
    assert meshjoin("standby", "folder", site / "bases" / "c", "a", anew).returncode == 0
    for path, name in (site / "bases" / "b", "b"), (anew, "a"):
        folder = Folder.open(path)
        assert (folder.roster.name, folder.key) == (name, Folder.open(site).key)
        assert folder.config.https and folder.config.gateways.host == "0.0.0.0"
        assert stat.S_IMODE(path.stat().st_mode) == 0o700 and not folder.store_path.exists()
    assert len(meshjoin("standby", "units", anew).stdout.split()) == 3
