import math
from dataclasses import replace
from itertools import compress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from meshjoin.scenario.generate.build import build_scenario, generate
from meshjoin.scenario.generate.recipe import PRESETS, Past, Recipe, Shape, Weather, Workload
from meshjoin.scenario.model import FAULT_KINDS, Air, ScenarioError
from meshjoin.scenario.topology import survey
from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth


def small(**changes):
    return build_scenario(replace(PRESETS["small"], **changes), Path())


def traces(scenario, kind):
    return [scenario.readings[s.node] for s in scenario.deployment.stations if s.kind == kind]


def windows_with_rows(scenario, queries):
    saved = [
        {"node": node, "ts": ts} for node, trace in scenario.readings.items() for ts in trace.ts.tolist()
    ]
    truth = Truth(scenario, pa.Table.from_pylist(saved), threads=1)
    for query in queries:
        question = understand(query, scenario.deployment.settings)
        truth.list_rows(truth.meaning_of(question), question.owed_starts_ms)
        yield {
            start_ms for (start_ms,) in truth.db.execute("SELECT DISTINCT window_start FROM truth").fetchall()
        }


def test_the_same_recipe_gives_the_same_bytes(tmp_path):
    recipe = replace(PRESETS["varied"], nodes=20, patchy=True, faults=5, jitter_ms=50)
    folders = [generate(recipe, tmp_path / name).folder for name in "ab"]
    one, other = ({f.relative_to(top): f.read_bytes() for f in top.rglob("*.*")} for top in folders)
    assert one == other


def test_other_weather_leaves_the_map_and_queries_alone_but_another_seed_does_not():
    storm, dry, other = small(), small(weather=Weather.DRY), small(seed=2)
    assert (storm.deployment.stations, storm.queries) == (dry.deployment.stations, dry.queries)
    assert storm.deployment.stations != other.deployment.stations


def test_the_demo_is_the_basin_of_the_brief_and_floods_from_its_first_window():
    demo = build_scenario(PRESETS["demo"], Path())
    found = survey(demo)
    assert (len(traces(demo, "rain")), len(traces(demo, "soil")), len(demo.queries)) == (300, 600, 40)
    assert (found.most_hops, round(found.mean_neighbours), found.unreachable) == (14, 13, ())
    assert demo.deployment.settings.warmup_ms in next(windows_with_rows(demo, demo.queries))


@pytest.mark.parametrize("patchy", [False, True])
@pytest.mark.parametrize(
    ("shape", "nodes"), [(Shape.BASIN, 5), (Shape.BASIN, 150), (Shape.GORGE, 16), (Shape.REGIONS, 40)]
)
def test_every_node_can_reach_the_base(shape, nodes, patchy):
    for seed in range(3):
        found = survey(small(shape=shape, nodes=nodes, patchy=patchy, seed=seed, history=Past.NONE))
        assert (found.nodes, found.unreachable) == (nodes, ())


@pytest.mark.parametrize("patchy", [False, True])
def test_misleading_links_of_every_sort_still_leave_every_node_a_route(patchy):
    scenario = small(misleading_share=0.9, patchy=patchy, air=Air(loss=0.25))
    stations, links = scenario.deployment.stations, scenario.links
    sorts = {
        (math.dist((a.x, a.y), (b.x, b.y)) <= 250, (a.node, b.node) in links, (b.node, a.node) in links)
        for a in stations
        for b in stations[: a.node]
    }
    assert len(sorts) == 8 and survey(scenario).unreachable == ()
    assert patchy or set(links.values()) == {0.75}


def test_everyone_hears_the_mast_but_it_hears_only_its_neighbours():
    links = small(mast=True).links
    [mast] = [node for node in range(61) if sum(src == node for src, _ in links) == 60]
    assert sum(dst == mast for _, dst in links) < 30


@pytest.mark.parametrize("weather", Weather)
def test_all_weather_but_dry_floods_somewhere(weather):
    scenario = small(weather=weather, workload=Workload.FLOOD, queries=2)
    assert any(windows_with_rows(scenario, scenario.queries)) == (weather != Weather.DRY)


def test_every_family_of_queries_has_matches():
    """Some need a rare place, such as sealed ground under the storm, so each family gets several draws."""
    recipe = replace(PRESETS["varied"], nodes=300, duration_s=1500, queries=57, repeated_rows=True)
    scenario = build_scenario(recipe, Path())
    families = [query.name.rstrip("_23") for query in scenario.queries]
    matching = set(compress(families, windows_with_rows(scenario, scenario.queries)))
    assert (len(set(families)), set(families) - matching) == (19, set())


def test_a_cloudburst_makes_gauges_sample_twenty_times_faster():
    scenario = small(weather=Weather.CLOUDBURST)
    gaps_ms = {
        kind: np.concatenate([np.diff(t.ts) for t in traces(scenario, kind)]) for kind in ("rain", "soil")
    }
    assert (gaps_ms["rain"].min(), gaps_ms["rain"].max(), gaps_ms["soil"].min()) == (500, 10_000, 10_000)


@pytest.mark.parametrize("busy_share", [0, 0.1])
def test_rough_sensors_never_sample_faster_than_their_table_allows(busy_share):
    scenario = small(jitter_ms=4000, skip_share=0.1, busy_share=busy_share, burst=7)
    for table in scenario.deployment.settings.tables.values():
        gaps_ms = np.concatenate([np.diff(trace.ts) for trace in traces(scenario, table.name)])
        assert table.period_ms / table.burst <= gaps_ms.min() < table.period_ms < gaps_ms.max() / 2


def test_probes_are_as_noisy_as_real_ones_and_differ():
    probes = traces(small(weather=Weather.DRY, duration_s=20_000), "soil")
    deviations = [trace.values.std() / 10 for trace in probes]
    assert 0.23 < min(deviations) < 0.35 and 0.9 < max(deviations) < 1.06


def test_a_misleading_history_is_wet_where_a_typical_one_is_dry():
    typical, misleading = (small(history=past).deployment.history for past in (Past.TYPICAL, Past.MISLEADING))
    assert np.median(typical["rain"].columns[0]) == 0 < 80 < np.median(misleading["rain"].columns[0])
    assert max(misleading["soil"].columns[0]) < 950 < max(typical["soil"].columns[0])
    assert small(history=Past.NONE).deployment.history == {}


def test_a_dozen_faults_cover_every_kind_and_the_base():
    faults = small(faults=12).faults
    assert {fault.kind for fault in faults} == set(FAULT_KINDS) - {"backhaul"}  # it has no gateway
    assert any(fault.nodes == (0,) for fault in faults)


def test_a_mass_failure_takes_between_a_tenth_and_a_quarter_of_the_nodes_and_never_the_base():
    faults = small(mass_failures=20).faults
    assert len(faults) == 20 and all(6 <= len(fault.nodes) <= 15 and 0 not in fault.nodes for fault in faults)


def test_late_joiners_are_off_from_the_start_until_after_the_warm_up():
    faults = small(late_share=0.1).faults
    assert len({fault.nodes for fault in faults}) == 6
    assert all((f.kind, f.start_ms) == ("crash", 0) and 300_000 <= f.end_ms < 1_200_000 for f in faults)


def test_the_base_loses_its_store_in_both_ways_and_the_other_faults_stay_as_they_were():
    ordinary = set(small(faults=5).faults)
    added = set(small(faults=5, base_disk_faults=8).faults) ^ ordinary
    assert {(fault.kind, fault.nodes) for fault in added} == {("wipe", (0,)), ("rollback", (0,))}


@pytest.mark.parametrize("changes", [{"nodes": 2}, {"skip_share": 1.5}, {"duration_s": 10}, {"faults": -1}])
def test_an_impossible_recipe_is_refused(changes):
    with pytest.raises(ScenarioError, match=f"{next(iter(changes))} must be between"):
        Recipe(**changes)


def test_a_road_needs_enough_nodes_for_its_relays():
    with pytest.raises(ScenarioError, match="needs 13 relays"):
        small(shape=Shape.GORGE, nodes=10)
