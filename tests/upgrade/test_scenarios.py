"""A run goes on with a scenario that would now be refused."""

import json

import pytest

from meshjoin.emulator.upgrade import scenario_to_resume
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from tests.support.releases import unpack


@pytest.mark.parametrize(
    ("old", "new"),
    [("soil", "gateway"), ("[node]", "[node]\nbattery_j = 5_000_000_000"), ("start = 2024", "start = 1898")],
)
def test_it_opens_as_26dd028_read_it(tmp_path, old, new):
    unpack("26dd028", tmp_path)
    run, folder = tmp_path / "finished", tmp_path / "scenario"
    for path in folder / "scenario.toml", folder / "nodes.csv":
        path.write_text(path.read_text().replace(old, new))
    (folder / "readings/soil.parquet").rename(folder / "readings/soil.parquet".replace(old, new))
    facts = json.loads((run / "run.json").read_text())
    (run / "run.json").write_text(json.dumps(facts | {"fingerprint": None}))
    with pytest.raises(ScenarioError):
        read_scenario(folder)
    for _ in "upgraded", "opened again":
        deployment = scenario_to_resume(run, folder).deployment
        assert deployment.on_battery == [1, 2, 3, 4] and not deployment.settings.has_gateways
        assert isinstance(deployment.settings.hardware.battery_j, float) or "battery_j" not in new
