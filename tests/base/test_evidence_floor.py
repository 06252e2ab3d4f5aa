from pathlib import Path

from meshjoin.base.evidence.evidence import Evidence
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.store.store import Store


def test_word_of_a_span_below_the_floor_is_not_saved_since_its_readings_are_not(tmp_path):
    deployment = build_scenario(Recipe(nodes=5, queries=1, duration_s=1000), Path()).deployment
    evidence = Evidence(deployment, Store(tmp_path / "store", False, 0), floor_ms=600_000)
    evidence.add_readings(1, 0, 20_000, [(5_000, (7,)), (15_000, (8,))])
    assert evidence.unsaved().records == ()
