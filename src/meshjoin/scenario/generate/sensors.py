"""What the sensors make of the weather: the tables, when each node samples, and a past season."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from meshjoin.deployment import Column, History, Settings, Station, Table, value_range
from meshjoin.scenario.generate.recipe import Past, Recipe, Weather
from meshjoin.scenario.generate.weather import Conditions, Ground, Stage, conditions
from meshjoin.scenario.measurements import gathered
from meshjoin.scenario.model import Trace
from meshjoin.scenario.read import as_history

_TABLES = (
    Table("rain", 10_000, 1, (Column("mm", 5, 1),)),
    Table("soil", 10_000, 1, (Column("saturation", 5, 1),)),
    Table("stream", 15_000, 1, (Column("depth", 5, 2), Column("flow", 5, 0), Column("celsius", 4, 1))),
)
BURST_ABOVE_MM = 12  # in a cloudburst, a gauge of the first cluster that sees this much samples in bursts
PAST_SPELLS = 24
SNAPSHOTS_PER_SPELL = 5
SPELL_S = 1800
SNAPSHOT_GAP_MS = 86_400_000


def tables_for(recipe: Recipe, stations: tuple[Station, ...]) -> dict[str, Table]:
    """`burst` is a promise about the shortest gap between samples, which jitter shortens too."""
    tables = {}
    for table in _TABLES:
        bursts = recipe.busy_share or (table.name == "rain" and recipe.weather == Weather.CLOUDBURST)
        if any(station.kind == table.name for station in stations):
            least = 2 if recipe.jitter_ms else 1
            tables[table.name] = replace(table, burst=max(recipe.burst if bursts else 1, least))
    return tables


def sample_sensors(
    recipe: Recipe,
    settings: Settings,
    stations: tuple[Station, ...],
    world: Conditions,
    ground: Ground,
    rng: Generator,
) -> dict[int, Trace]:
    sensors = [index for index, station in enumerate(stations) if station.kind in settings.tables]
    busy = set(rng.permutation(sensors)[: int(np.ceil(recipe.busy_share * len(sensors)))])
    traces = {}
    for index in sensors:
        table = settings.tables[stations[index].kind]
        bursting = np.full(len(world.times_s), index in busy)
        if recipe.weather == Weather.CLOUDBURST and stations[index].static["cluster"] == 1:
            bursting |= world.rain_mm[:, index] > BURST_ABOVE_MM
        ts = _sample_times(recipe, table, world.times_s, bursting, settings.finish_ms, rng)
        rain_mm, saturation = (
            np.interp(ts / 1000, world.times_s, grid[:, index]) for grid in (world.rain_mm, world.saturation)
        )
        values = _measure(table, rain_mm, saturation, recipe.noise, ground.probe_noise[index], rng)
        traces[stations[index].node] = Trace(ts, values)
    return traces


def _sample_times(
    recipe: Recipe,
    table: Table,
    times_s: NDArray[np.float64],
    bursting: NDArray[np.bool_],
    finish_ms: int,
    rng: Generator,
) -> NDArray[np.int64]:
    gap_ms = -(-table.period_ms // table.burst)
    ts = np.arange(rng.integers(table.period_ms), finish_ms, table.period_ms)
    if bursting.any():
        fast = ts[np.interp(ts / 1000, times_s, bursting) > 0.5]
        ts = np.union1d(ts, fast[:, None] + gap_ms * np.arange(table.period_ms // gap_ms))
    ts = np.sort(ts + rng.integers(-recipe.jitter_ms, recipe.jitter_ms + 1, len(ts)))
    spacing = gap_ms * np.arange(len(ts))
    ts = np.maximum.accumulate(ts - spacing) + spacing  # no two samples are closer than the table allows
    return ts[(ts >= 0) & (ts < finish_ms) & (rng.random(len(ts)) >= recipe.skip_share)]


def _measure(
    table: Table,
    rain_mm: NDArray[np.float64],
    saturation: NDArray[np.float64],
    noise: float,
    probe_noise: float,
    rng: Generator,
) -> NDArray[np.int32]:
    def error(size: float) -> NDArray[np.float64]:
        return rng.normal(0, size * noise, len(rain_mm))

    if table.name == "rain":
        columns = [np.maximum(rain_mm + (rain_mm > 0) * error(0.08), 0)]
    elif table.name == "soil":
        columns = [np.clip(saturation + error(probe_noise), 0, 100)]
    else:
        depth = np.maximum(0.3 + 0.05 * rain_mm + 0.03 * (saturation - 70) + error(0.005), 0)
        columns = [depth, 900 * depth**1.6, (85 - saturation) / 3 + error(0.05)]
    scaled = [
        np.clip(np.round(values * 10**column.scale), *value_range(column))
        for values, column in zip(columns, table.columns, strict=True)
    ]
    return np.column_stack(scaled).astype(np.int32)


def past_season(
    recipe: Recipe,
    settings: Settings,
    stations: tuple[Station, ...],
    stage: Stage,
    ground: Ground,
    rng: Generator,
) -> dict[str, History]:
    if recipe.history == Past.NONE:
        return {}
    spells = [_spell(recipe, number, stage, ground, rng) for number in range(PAST_SPELLS)]
    rain_mm, saturation = np.concatenate(spells, axis=1)
    ts = SNAPSHOT_GAP_MS * np.arange(len(rain_mm))
    history = {}
    for name, table in settings.tables.items():
        traces = [
            (
                station.node,
                Trace(
                    ts,
                    _measure(
                        table, rain_mm[:, i], saturation[:, i], recipe.noise, ground.probe_noise[i], rng
                    ),
                ),
            )
            for i, station in enumerate(stations)
            if station.kind == name
        ]
        history[name] = as_history(gathered(table, traces))
    return history


def _spell(recipe: Recipe, number: int, stage: Stage, ground: Ground, rng: Generator) -> NDArray[np.float64]:
    """A few snapshots of one spell of weather: rain, then saturation."""
    elsewhere = Stage(stage.xy, stage.xy[rng.integers(len(stage.xy))], 0, SPELL_S)
    if recipe.history == Past.MISLEADING:
        weather = Weather.STEADY
        ground = replace(
            ground,
            resting_saturation=ground.resting_saturation - 25,
            permeability=0 * ground.permeability,
            exposure=3 * ground.exposure,
        )
    else:
        wet = Weather.STORM if recipe.weather == Weather.DRY else recipe.weather
        weather = Weather.DRY if number % 2 else wet
    world = conditions(weather, elsewhere, ground, SPELL_S, rng)
    steps = rng.choice(np.flatnonzero(world.times_s >= 0), SNAPSHOTS_PER_SPELL, replace=False)
    return np.array([world.rain_mm[steps], world.saturation[steps]])
