"""`auto` against the forced strategies, in runs of rolling joins."""

from dataclasses import replace

import pytest

from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.verdict import verify
from tests.planner.drawn import drawn_mixture
from tests.support.mesh import query, summary

pytestmark = pytest.mark.slow

SUMS = (
    "SELECT r.catchment, count(*) AS pairs, sum({}) AS total "
    "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE {} GROUP BY r.catchment"
)
WETNESS = SUMS.format("r.mm * s.saturation", "r.mm > 0")
EXCESS = SUMS.format("r.mm - 2 * (100 - s.saturation)", "r.mm > 2 AND r.mm > 2 * (100 - s.saturation)")
QUERIES = (
    ScheduledQuery("sums", summary("sums", WETNESS, "TUMBLING (SIZE 5 MINUTES)")),
    ScheduledQuery("bags", summary("bags", EXCESS, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 5 MINUTES)")),
    ScheduledQuery("flags", query("flags", "DISTINCT s.node")),
)


def days_of(scenario, strategy):
    if not scenario.folder.exists():
        write_scenario(scenario)
    scenario, run = read_scenario(scenario.folder), scenario.folder.with_suffix(f".{strategy}")
    simulate(scenario, run, strategy, 1)
    verdict = verify(scenario, run)
    assert verdict.ok, verdict.violations
    return verdict.energy.days


@pytest.mark.parametrize(("seed", "better", "worse"), [(15, "at-base", "path"), (20, "path", "at-base")])
def test_auto_is_within_a_twentieth_of_the_better_place(tmp_path, seed, better, worse):
    scenario = drawn_mixture(seed, tmp_path / "mixture")
    assert days_of(scenario, "auto") >= 0.95 * days_of(scenario, better) > days_of(scenario, worse)


def test_auto_is_within_a_twentieth_of_the_mesh_though_it_prices_the_base_lower(tmp_path):
    scenario = drawn_mixture(130, tmp_path / "mixture")
    auto, path = days_of(scenario, "auto"), days_of(scenario, "path")
    assert auto >= 0.95 * path


def test_bags_that_outgrow_a_packet_before_they_are_joined_are_no_cliff(tmp_path):
    roomy, small = (
        days_of(replace(drawn_mixture(2, tmp_path / str(ram_bytes), ram_bytes), queries=QUERIES), "path")
        for ram_bytes in (32_768, 12_288)
    )
    assert small >= 0.97 * roomy
