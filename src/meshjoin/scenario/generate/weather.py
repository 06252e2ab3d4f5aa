"""Rain over the map, and how the ground answers it.

The model is a sketch, not hydrology. What matters to a join is kept: rain is patchy and moves, soil
lags behind it and differs from probe to probe, and neighbours mostly agree.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from meshjoin.scenario.generate.recipe import Weather

Grid = NDArray[np.float64]  # a row for each step of time, a column for each station

STEP_S = 10
SPIN_UP_S = 1200  # the weather starts this long before the run, so that the ground is already wet
SOAKING_MM_S = 3500  # rain times time that fills about two thirds of the soil's free pore space
DRAINING_S = 3000
SEALED_SHARE = 0.04  # of probes, in ground that takes in almost nothing
PROBE_NOISE = (0.25, 1)  # the range of a real probe's standard deviation, in points of saturation


@dataclass(frozen=True, eq=False)
class Stage:
    """The weather is aimed at `focus`, and has its events between `opens_s` and `closes_s`."""

    xy: NDArray[np.float64]
    focus: NDArray[np.float64]
    opens_s: float
    closes_s: float

    @property
    def cell_radius_m(self) -> float:
        return float(np.clip(0.08 * np.ptp(self.xy, axis=0).max(), 220, 340))

    def at_s(self, share: float) -> float:
        return self.opens_s + share * (self.closes_s - self.opens_s)


@dataclass(frozen=True, eq=False)
class Ground:
    """What differs from place to place, and stays the same from season to season."""

    resting_saturation: NDArray[np.float64]
    permeability: NDArray[np.float64]
    exposure: NDArray[np.float64]
    probe_noise: NDArray[np.float64]

    @classmethod
    def draw(cls, count: int, rng: Generator) -> "Ground":
        sealed = rng.random(count) < SEALED_SHARE
        return cls(
            np.clip(rng.normal(80, 5, count) - 10 * sealed, 55, 93),
            rng.lognormal(0, 0.4, count) * np.where(sealed, 0.02, 1),
            rng.lognormal(0, 0.1, count),
            rng.uniform(*PROBE_NOISE, count),
        )


@dataclass(frozen=True, eq=False)
class Conditions:
    times_s: NDArray[np.float64]
    rain_mm: Grid
    saturation: Grid


def conditions(weather: Weather, stage: Stage, ground: Ground, until_s: float, rng: Generator) -> Conditions:
    times_s = np.arange(-SPIN_UP_S, until_s + STEP_S, STEP_S, dtype=float)
    rain_mm = _RAIN[weather](stage, times_s[:, None], rng) * ground.exposure
    rain_mm = np.maximum(rain_mm - 0.6, 0)  # a cell has an edge, outside which it is quite dry
    saturation = np.empty_like(rain_mm)
    level = ground.resting_saturation
    for step, rain in enumerate(rain_mm):
        soaked = (100 - level) * -np.expm1(-rain * ground.permeability * STEP_S / SOAKING_MM_S)
        level = saturation[step] = level + soaked - (level - ground.resting_saturation) * STEP_S / DRAINING_S
    return Conditions(times_s, rain_mm, saturation)


def _bell(distance: Grid, width: float) -> Grid:
    return np.exp(-0.5 * (distance / width) ** 2)


def _heading(stage: Stage, rng: Generator) -> NDArray[np.float64]:
    """From the focus toward the bulk of the mesh, roughly."""
    east, north = stage.xy.mean(axis=0) - stage.focus
    angle = math.atan2(north, east) + rng.uniform(-0.5, 0.5)
    return np.array([math.cos(angle), math.sin(angle)])


def _dry(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    return np.zeros((len(times_s), len(stage.xy)))


def _storm(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    """Over the focus at the opening. In a long run it leaves the map, and comes round again."""
    east, north = _heading(stage, rng)
    along_m, across_m = ((stage.xy - stage.focus) @ axis for axis in ((east, north), (-north, east)))
    first_m, last_m = along_m.min() - 4 * stage.cell_radius_m, along_m.max() + 4 * stage.cell_radius_m
    speed_m_s = np.clip(along_m.max() / (stage.closes_s - stage.opens_s), 0.3, 0.8)
    centre_m = first_m + (speed_m_s * (times_s - stage.opens_s) - first_m) % (last_m - first_m)
    return 21 * _bell(np.hypot(along_m - centre_m, across_m), stage.cell_radius_m)


def _front(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    along_m = stage.xy @ _heading(stage, rng)
    centre_m = np.interp(times_s, (stage.opens_s, stage.closes_s), (along_m.min(), along_m.max()))
    gathering = np.clip(1 + (times_s - stage.opens_s) / 600, 0, 1)
    return 15 * gathering * _bell(along_m - centre_m, 1.5 * stage.cell_radius_m)


def _steady(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    swell = np.sin(stage.xy @ _heading(stage, rng) / 400 + times_s / 500 + rng.uniform(0, 2 * math.pi))
    return 6 + 2.5 * swell


def _cloudburst(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    strength = np.interp(times_s, [stage.at_s(share) for share in (0.15, 0.25, 0.7, 0.85)], (0, 1, 1, 0))
    return 30 * strength * _bell(np.hypot(*(stage.xy - stage.focus).T), 0.7 * stage.cell_radius_m)


def _onset(stage: Stage, times_s: Grid, rng: Generator) -> Grid:
    raining = times_s >= stage.at_s(rng.uniform(0.2, 0.5))
    return 24 * raining * _bell(np.hypot(*(stage.xy - stage.focus).T), 1.3 * stage.cell_radius_m)


_RAIN: dict[Weather, Callable[[Stage, Grid, Generator], Grid]] = {
    Weather.DRY: _dry,
    Weather.STORM: _storm,
    Weather.FRONT: _front,
    Weather.STEADY: _steady,
    Weather.CLOUDBURST: _cloudburst,
    Weather.ONSET: _onset,
}
