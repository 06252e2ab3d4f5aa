"""A run that began when lookup tables were read by earlier rules can still be resumed and verified."""

import json
import marshal
from dataclasses import replace

import pytest

from meshjoin.cli.run import _prepare
from meshjoin.deployment import Lookup
from meshjoin.emulator.log_entries import framed
from meshjoin.emulator.migrations.earlier_scenarios import fingerprint_2
from meshjoin.emulator.processes.run_log import RunLog
from meshjoin.emulator.upgrade import scenario_of
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from tests.support.surveys import LAKES, box, polygon

TOUCHING = [[-500, 0], [0, 0], [-50, 50], [50, 50], [0, 0], [500, 0], [500, 500], [-500, 500], [-500, 0]]


def leave_a_run_of_version_2(run, scenario):
    run.mkdir()
    (run / "resume.log").write_bytes(framed(marshal.dumps({"scenario": (noted := fingerprint_2(scenario))})))
    facts = {"strategy": "auto", "seed": 1, "speed": 1, "tables": [], "finished": False, "fingerprint": noted}
    (run / "run.json").write_text(json.dumps(facts))


@pytest.mark.parametrize(
    "ring", [box(-500, 50, 500, 500), box(-3.2, 54.5, -3, 54.7), box(0, 0, 9, 9), TOUCHING]
)
def test_its_tables_are_read_as_they_were_but_an_edit_is_still_refused(tmp_path, caplog, ring):
    folder, run = tmp_path / "scenario", tmp_path / "run"
    generate(replace(PRESETS["small"], nodes=8), tmp_path / "drawn")
    write_scenario(replace(read_scenario(tmp_path / "drawn"), folder=folder, origin=LAKES))
    bare = read_scenario(folder)
    lookup = Lookup(("name", "geometry"), (("town", json.dumps(polygon(ring), separators=(",", ":"))),))
    then = replace(bare, deployment=replace(bare.deployment, lookups={"t": lookup}))
    leave_a_run_of_version_2(run, then)
    text = json.dumps({"features": [{"id": 0, "properties": {"name": "town"}, "geometry": polygon(ring)}]})
    (folder / "tables").mkdir()
    (folder / "tables" / "t.geojson").write_text(text)

    RunLog(run, resumed := _prepare(folder, run, force=False, resume=True))
    assert resumed.deployment.lookups == scenario_of(run, folder).deployment.lookups == {"t": lookup}
    assert "table load" in caplog.text

    (folder / "tables" / "t.geojson").write_text(text.replace("town", "city"))
    with pytest.raises((FileExistsError, ScenarioError)):
        scenario_of(run, folder)
    with pytest.raises((FileExistsError, ScenarioError)):
        RunLog(run, _prepare(folder, run, force=False, resume=True))


@pytest.mark.parametrize(
    ("name", "cells", "values"), [("gauge", "1.1 1.6", ("1.1", "1.6")), ("code", "1 2", (1, 2))]
)
def test_its_columns_of_codes_keep_the_types_that_they_had(tmp_path, name, cells, values):
    folder, run = tmp_path / "scenario", tmp_path / "run"
    generate(replace(PRESETS["small"], nodes=8), folder)
    header, *rows = (folder / "nodes.csv").read_text().splitlines()
    codes = ["base", "1.1", "1.10", "1.6", *map(str, range(1, len(rows) - 3))]
    lines = [f"{line},{code}\n" for line, code in zip([header, *rows], ["code", *codes], strict=True)]
    (folder / "nodes.csv").write_text("".join(lines))
    bare = read_scenario(folder)
    lookups = bare.deployment.lookups | {"t": Lookup((name,), tuple(zip(values)))}
    lookups = dict(sorted(lookups.items()))
    leave_a_run_of_version_2(run, replace(bare, deployment=replace(bare.deployment, lookups=lookups)))
    (folder / "tables").mkdir(exist_ok=True)
    (folder / "tables" / "t.csv").write_text("\n".join([name, *cells.split()]))

    assert read_scenario(folder).deployment.lookups != lookups
    RunLog(run, resumed := _prepare(folder, run, force=False, resume=True))
    assert resumed.deployment.lookups == lookups
