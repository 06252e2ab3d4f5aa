"""A run that began when lookup tables were read by earlier rules can still be resumed and verified."""

import json
from dataclasses import replace

import pytest

from meshjoin.cli.run import _prepare
from meshjoin.deployment import Lookup
from meshjoin.emulator.processes.run_log import RunLog
from meshjoin.lab.review.played import as_planned
from meshjoin.scenario.fingerprint import fingerprint
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from tests.support.surveys import LAKES, box, polygon

TOUCHING = [[-500, 0], [0, 0], [-50, 50], [50, 50], [0, 0], [500, 0], [500, 500], [-500, 500], [-500, 0]]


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
    run.mkdir()
    RunLog(run, then)
    (run / "run.json").write_text(json.dumps({"fingerprint": fingerprint(then)}))
    text = json.dumps({"features": [{"id": 0, "properties": {"name": "town"}, "geometry": polygon(ring)}]})
    (folder / "tables").mkdir()
    (folder / "tables" / "t.geojson").write_text(text)

    RunLog(run, resumed := _prepare(folder, run, force=False, resume=True))
    assert resumed.deployment.lookups == as_planned(run, folder).deployment.lookups == {"t": lookup}
    assert "table load" in caplog.text

    (folder / "tables" / "t.geojson").write_text(text.replace("town", "city"))
    with pytest.raises((FileExistsError, ScenarioError)):
        as_planned(run, folder)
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
    run.mkdir()
    RunLog(run, replace(bare, deployment=replace(bare.deployment, lookups=lookups)))
    (folder / "tables").mkdir(exist_ok=True)
    (folder / "tables" / "t.csv").write_text("\n".join([name, *cells.split()]))

    assert read_scenario(folder).deployment.lookups != lookups
    RunLog(run, resumed := _prepare(folder, run, force=False, resume=True))
    assert resumed.deployment.lookups == lookups
