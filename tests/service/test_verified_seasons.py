"""`meshjoin verify` on a deployment that has begun a new season."""

from datetime import timedelta

import pytest

from meshjoin.serve.client import Client
from meshjoin.service.folder import CONFIG_NAME, Folder
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers


@pytest.mark.slow
def test_the_verifier_still_takes_the_first_seasons_windows_for_owed(tmp_path):
    scenario, site = showers(tmp_path / "scenario"), tmp_path / "site"
    meshjoin("init", site, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        start("serve", site)
        start("emulate", scenario.folder, "--base", site, "--speed", 40)
        once(lambda: client.latest("flash_flood"))
        config = Folder.open(site).config
        later = config.model_copy(update={"commissioned": config.start + timedelta(days=1)})
        (site / CONFIG_NAME).write_text(later.as_toml())
        assert (verdict := meshjoin("verify", scenario.folder, site)).returncode == 0, verdict.stdout
