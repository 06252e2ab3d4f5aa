"""Two compact regions at the end of a road, with noise for readings: the family's classic case."""

from dataclasses import replace

import numpy as np

from meshjoin.lab.bench.family import Point, case_at
from meshjoin.planner.demand import Demand, Sizes, expected_demands
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.season import Season
from meshjoin.query.join import Join
from meshjoin.query.parse import parse
from meshjoin.scenario.model import Scenario

ROUND_MS = 60_000
NOISY_BULK = 2.9  # as measured for values of 15 random bits


def twins(join="two regions", duration_s=2700, **point) -> Scenario:
    case = case_at(Point(**point), join, "auto", seed=1)
    return replace(case, recipe=replace(case.recipe, warmup_s=300, duration_s=duration_s)).scenario()


def measured(scenario: Scenario, gauge_pace=1.0) -> tuple[Mesh, Demand]:
    """The map, and the query's demand as the base would have measured it."""
    deployment = scenario.deployment
    mesh, join = Mesh.surveyed(deployment, {}), Join(parse(scenario.queries[0].sql, deployment), deployment)
    [demand] = expected_demands([Season(deployment).profile(join)], mesh.size)
    pace = np.array([gauge_pace if station.kind == "rain" else 1.0 for station in deployment.stations])
    sources = join.sources.astype(float)
    return mesh, replace(demand, sends=sources, speaks=sources, sizes=Sizes(pace, NOISY_BULK * pace))
