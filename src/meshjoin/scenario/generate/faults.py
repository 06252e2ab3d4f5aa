"""Random faults of every kind: single nodes, patches, scattered crowds, the base, and splits of the mesh."""

import math
from collections.abc import Iterator
from dataclasses import replace
from random import Random

from meshjoin.deployment import BASE, Deployment, Settings, Station
from meshjoin.scenario.generate.recipe import Recipe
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
_GATEWAY_TURNS = (
    "backhaul",
    "crash",
    "sleep",
    "backhaul",
    "pause",
    "wipe",
    "backhaul",
    "partition",
    "rollback",
)
SHORTEST_S, LONGEST_S = 3, 420
LONGEST_BASE_OUTAGE_S = 150
LONGEST_BACK_S = 1_200
FOR_GOOD_SHARE = 0.05
GATEWAY_ODDITY_SHARE = (
    0.15  # each: of their faults, that last for good, begin in the survey, or strike several
)
PATCH_SHARE = 0.2  # of faults, which take a node's nearest neighbours with it
NEAR_BASE_SHARE = 0.25  # of faults, which strike the relays that carry the most
MASS_SHARES = (0.1, 0.25)  # of nodes, the least and the most that a mass failure takes
CATCH_UP_MS = 660_000  # room left at the end, so that the promise about returning nodes is put to the test


def draw_faults(recipe: Recipe, deployment: Deployment) -> tuple[Fault, ...]:
    """Each sort has its own dice, so asking for more of one leaves the others as they were."""
    faults = [
        *_ordinary(deployment, recipe.faults, Random(f"faults {recipe.seed}")),
        *_mass_failures(deployment, recipe.mass_failures, Random(f"mass failures {recipe.seed}")),
        *_late_joiners(deployment, recipe.late_share, Random(f"late joiners {recipe.seed}")),
        *_base_disk_faults(deployment.settings, recipe.base_disk_faults, Random(f"base disk {recipe.seed}")),
        *_gateway_faults(deployment, recipe.gateway_faults, Random(f"gateway faults {recipe.seed}")),
    ]
    return tuple(sorted(map(with_random_back, faults), key=lambda fault: fault.start_ms))


def with_random_back(fault: Fault) -> Fault:
    """A rollback of any length. The fault is its own seed, so no other draw is disturbed."""
    if fault.kind != "rollback":
        return fault
    return replace(fault, back_ms=_length_ms(LONGEST_BACK_S, Random(f"back {fault.start_ms} {fault.nodes}")))


def _last_start_ms(settings: Settings) -> int:
    return max(settings.finish_ms - CATCH_UP_MS, (settings.warmup_ms + settings.duration_ms) // 2)


def _after_warmup_ms(settings: Settings, dice: Random) -> int:
    return dice.randint(settings.warmup_ms, _last_start_ms(settings))


def _mass_failures(deployment: Deployment, count: int, dice: Random) -> Iterator[Fault]:
    nodes = [station.node for station in deployment.stations[1:]]
    least, most = math.ceil(MASS_SHARES[0] * len(nodes)), math.floor(MASS_SHARES[1] * len(nodes))
    for _ in range(count):
        victims = tuple(sorted(dice.sample(nodes, dice.randint(least, max(least, most)))))
        start_ms, kind = _after_warmup_ms(deployment.settings, dice), dice.choice(("crash", "sleep", "pause"))
        yield Fault(start_ms, start_ms + _length_ms(LONGEST_S, dice), kind, victims)


def _late_joiners(deployment: Deployment, share: float, dice: Random) -> Iterator[Fault]:
    """A node that is not yet switched on is one that has crashed at time 0."""
    nodes = [station.node for station in deployment.stations[1:]]
    for node in dice.sample(nodes, math.ceil(share * len(nodes))):
        yield Fault(0, _after_warmup_ms(deployment.settings, dice), "crash", (node,))


def _base_disk_faults(settings: Settings, count: int, dice: Random) -> Iterator[Fault]:
    for _ in range(count):
        start_ms, kind = _after_warmup_ms(settings, dice), dice.choice(("wipe", "rollback"))
        yield Fault(start_ms, start_ms + _length_ms(LONGEST_BASE_OUTAGE_S, dice), kind, (BASE,))


def _gateway_faults(deployment: Deployment, count: int, dice: Random) -> Iterator[Fault]:
    """Node 0 is among them for the kinds that touch only its radio."""
    settings, gateways = deployment.settings, deployment.registry.nodes_at(deployment.gateways)
    first = dice.randrange(len(_GATEWAY_TURNS))
    for turn in range(first, first + count):
        kind = _GATEWAY_TURNS[turn % len(_GATEWAY_TURNS)]
        is_for_good, is_early, is_wide = (dice.random() < GATEWAY_ODDITY_SHARE for _ in range(3))
        among = gateways if kind in ("sleep", "partition") else gateways[1:]
        victims = dice.sample(among, dice.randint(1, len(among)) if is_wide else 1)
        start_ms = dice.randint(0, settings.warmup_ms // 8) if is_early else _after_warmup_ms(settings, dice)
        is_for_good &= kind not in ("wipe", "rollback")
        end_ms = None if is_for_good else start_ms + _length_ms(LONGEST_S, dice)
        yield Fault(start_ms, end_ms, kind, tuple(sorted(victims)))


def _ordinary(deployment: Deployment, count: int, dice: Random) -> Iterator[Fault]:
    settings = deployment.settings
    first = dice.randrange(len(_TURNS))
    for turn in range(first, first + count):
        kind = _TURNS[turn % len(_TURNS)]
        if kind == "base" and turn > 3 * len(_TURNS):
            kind = "crash"  # while the base is down nothing else is being tested
        start_ms = dice.randint(settings.warmup_ms // 4, _last_start_ms(settings))
        yield draw_fault(deployment, kind, start_ms, dice)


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
