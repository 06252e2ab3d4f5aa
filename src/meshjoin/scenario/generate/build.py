"""From a recipe to a scenario.

Each part draws from its own stream of random numbers. So changing the weather, say, leaves the map
and the queries as they were, and two scenarios can be compared one difference at a time.
"""

from pathlib import Path

import numpy as np

from meshjoin.deployment import Deployment, Settings, Station
from meshjoin.scenario.generate.faults import draw_faults
from meshjoin.scenario.generate.layout import place_stations
from meshjoin.scenario.generate.links import draw_links
from meshjoin.scenario.generate.queries import draw_queries
from meshjoin.scenario.generate.recipe import Recipe, Workload
from meshjoin.scenario.generate.sensors import past_season, sample_sensors, tables_for
from meshjoin.scenario.generate.shapes import draw_shaped_queries
from meshjoin.scenario.generate.showcase import as_showcase
from meshjoin.scenario.generate.thresholds import draw_lookups, with_alarms
from meshjoin.scenario.generate.weather import Ground, Stage, conditions
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.topology import coordinates
from meshjoin.scenario.write import write_scenario


def generate(recipe: Recipe, folder: Path) -> Scenario:
    """Writes the scenario to `folder`, which must be new or empty."""
    scenario = build_scenario(recipe, folder)
    write_scenario(scenario)
    return scenario


def build_scenario(recipe: Recipe, folder: Path) -> Scenario:
    """In memory only, for callers that change it before they write it."""
    for_map, for_ground, for_sky, for_sensors, for_past, for_links = np.random.default_rng(recipe.seed).spawn(
        6
    )
    stations = place_stations(recipe, for_map)
    lookups, draw = {}, draw_queries
    if recipe.workload in (Workload.NEIGHBOURS, Workload.EVERYDAY, Workload.ROLLING):
        stations, lookups = with_alarms(recipe, stations), draw_lookups(recipe, stations)
        draw = draw_shaped_queries
    settings = Settings(
        name=recipe.name,
        tables=tables_for(recipe, stations),
        warmup_ms=recipe.warmup_s * 1000,
        duration_ms=recipe.duration_s * 1000,
        deadline_ms=recipe.deadline_s * 1000,
        must_last_season=recipe.must_last_season,
        zone_nodes=recipe.zone_nodes,
        hardware=recipe.hardware,
        radio=recipe.radio,
    )
    stage, ground = _stage(recipe, stations), Ground.draw(len(stations), for_ground)
    world = conditions(recipe.weather, stage, ground, settings.finish_ms / 1000, for_sky)
    deployment = Deployment(
        settings, stations, past_season(recipe, settings, stations, stage, ground, for_past), lookups
    )
    scenario = Scenario(
        folder=folder,
        deployment=deployment,
        seed=recipe.seed,
        may_refuse=frozenset(),
        queries=draw(recipe, stations),
        faults=draw_faults(recipe, deployment),
        links=draw_links(recipe, stations, for_links),
        readings=sample_sensors(recipe, settings, stations, world, ground, for_sensors),
        air=recipe.air,
    ).with_drift(recipe.air.drift_ppm)
    return as_showcase(scenario) if recipe.showcase else scenario


def _stage(recipe: Recipe, stations: tuple[Station, ...]) -> Stage:
    """The weather is aimed at the first gauge cluster, so that it always has something to rain on."""
    cluster = [station for station in stations if station.static["cluster"] == 1]
    return Stage(coordinates(stations), coordinates(cluster).mean(axis=0), recipe.warmup_s, recipe.duration_s)
