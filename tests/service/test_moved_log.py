"""The commit log's disk is to be mounted somewhere else."""

import os
from contextlib import closing

import pytest

from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from meshjoin.service.main import Service
from meshjoin.store import paths
from meshjoin.store.errors import StoreError
from tests.support.deployments import free_ports, showers

DAY = "2025-01-01T00:00:00Z"


def test_no_new_log_takes_the_place_of_one_whose_disk_has_yet_to_be_mounted_there(tmp_path, monkeypatch):
    config = Config(
        start=DAY,
        commissioned=DAY,
        api=Api(port=(ports := free_ports(2))[0]),
        gateways=Gateways(port=ports[1]),
    )
    site = Folder.create(tmp_path / "site", showers(tmp_path / "scenario", 1), config)
    old, new, is_mount = tmp_path / "old", tmp_path / "new", os.path.ismount
    (old / "lost+found").mkdir(parents=True)
    monkeypatch.setattr(os.path, "ismount", lambda path: is_mount(path) or (path / "lost+found").exists())
    Service(site, commit_log=old / "log").close()
    older_store = site.store_path.read_bytes()
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    paths.remove(site.store_path)
    site.store_path.write_bytes(older_store)
    away = old.rename(tmp_path / "away")
    new.mkdir()
    with pytest.raises(StoreError, match="Mount its disk"):
        Service(site, commit_log=new / "log").close()
    away.replace(new)
    Service(site, commit_log=new / "log").close()
    with closing(site.open_store()) as store:
        assert store.state("said") == "last"
