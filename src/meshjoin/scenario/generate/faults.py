"""Random faults of every kind: single nodes, whole patches, the base, and splits of the mesh."""

import math
from random import Random

from meshjoin.deployment import BASE, Deployment, Station
from meshjoin.scenario.model import Fault

# Taken in turn, so that a handful of faults covers every kind.
_TURNS = (
    "crash",
    "sleep",
    "partition",
    "pause",
    "wipe",
    "base",
    "rollback",
    "crash",
    "sleep",
    "crash",
    "crash",
)
SHORTEST_S, LONGEST_S = 3, 420
LONGEST_BASE_OUTAGE_S = 150
FOR_GOOD_SHARE = 0.05
PATCH_SHARE = 0.2  # of faults, which take a node's nearest neighbours with it
NEAR_BASE_SHARE = 0.25  # of faults, which strike the relays that carry the most
CATCH_UP_MS = 660_000  # room left at the end, so that the promise about returning nodes is put to the test


def draw_faults(deployment: Deployment, count: int, dice: Random) -> tuple[Fault, ...]:
    settings = deployment.settings
    last_ms = max(settings.finish_ms - CATCH_UP_MS, (settings.warmup_ms + settings.duration_ms) // 2)
    first = dice.randrange(len(_TURNS))
    faults = []
    for turn in range(first, first + count):
        kind = _TURNS[turn % len(_TURNS)]
        if kind == "base" and turn > 3 * len(_TURNS):
            kind = "crash"  # while the base is down nothing else is being tested
        start_ms = dice.randint(settings.warmup_ms // 4, last_ms)
        faults.append(draw_fault(deployment, kind, start_ms, dice))
    return tuple(sorted(faults, key=lambda fault: fault.start_ms))


def draw_kind(dice: Random) -> str:
    return dice.choice(_TURNS)


def draw_fault(
    deployment: Deployment, kind: str, start_ms: int, dice: Random, victim: int | None = None
) -> Fault:
    """`kind` is a kind of fault, or "base" for a crash of the base station."""
    if kind == "base" or victim == BASE:
        return Fault(start_ms, start_ms + _length_ms(LONGEST_BASE_OUTAGE_S, dice), "crash", (BASE,))
    stations = deployment.stations
    if victim is not None:
        centre = stations[deployment.index_of[victim]]
    else:
        centre = dice.choice(
            _nearest(stations, stations[0], 8) if dice.random() < NEAR_BASE_SHARE else stations[1:]
        )
    if kind == "partition":
        size = dice.randint(1, max(1, len(stations) // 3))
    else:
        size = dice.randint(2, 2 + len(stations) // 60) if dice.random() < PATCH_SHARE else 1
    for_good = kind in ("crash", "sleep", "pause") and dice.random() < FOR_GOOD_SHARE
    end_ms = None if for_good else start_ms + _length_ms(LONGEST_S, dice)
    return Fault(start_ms, end_ms, kind, tuple(sorted(s.node for s in _nearest(stations, centre, size))))


def _length_ms(longest_s: int, dice: Random) -> int:
    """Half are of any order of magnitude, so that blips occur; the rest are long enough to be noticed."""
    if dice.random() < 0.5:
        return round(1000 * SHORTEST_S * (longest_s / SHORTEST_S) ** dice.random())
    return dice.randint(SHORTEST_S * 1000, longest_s * 1000)


def _nearest(stations: tuple[Station, ...], centre: Station, count: int) -> list[Station]:
    return sorted(stations[1:], key=lambda s: math.hypot(s.x - centre.x, s.y - centre.y))[:count]
