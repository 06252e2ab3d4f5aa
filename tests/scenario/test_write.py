from dataclasses import replace
from datetime import UTC, datetime

import numpy as np
import pytest

from meshjoin.scenario.generate.build import build_scenario, generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import Air, Origin, ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario

EVERYTHING = replace(
    PRESETS["varied"],
    nodes=20,
    patchy=True,
    sparse_ids=True,
    battery_spread=0.5,
    faults=12,
    scheduled_share=0.5,
    air=Air(loss=0, burst_ms=300, burst_from_ms=1_500, burst_until_ms=60_000),
)


def test_a_scenario_reads_back_as_it_was_written(tmp_path):
    origin = Origin(54.5, -3.25, datetime(2026, 3, 1, 12, tzinfo=UTC))
    written = replace(build_scenario(EVERYTHING, tmp_path), origin=origin, may_refuse=frozenset({"spate"}))
    write_scenario(written)
    read = read_scenario(tmp_path)
    assert replace(read, readings={}) == replace(written, readings={})
    assert {fault.back_ms for fault in read.faults} > {600_000}
    assert read.readings.keys() == written.readings.keys()
    for node, trace in written.readings.items():
        assert np.array_equal(read.readings[node].ts, trace.ts)
        assert np.array_equal(read.readings[node].values, trace.values)


def test_a_folder_in_use_is_left_alone(tmp_path):
    (tmp_path / "nodes.csv").write_text("precious")
    with pytest.raises(ScenarioError, match="already exists"):
        generate(EVERYTHING, tmp_path)
    assert (tmp_path / "nodes.csv").read_text() == "precious"
