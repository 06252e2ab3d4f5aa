"""From a seed to a trial: a scenario's recipe and a strategy.

Every draw is within what the engine promises to handle, so any violation is a bug. In particular the
load stays inside what the air can carry: a small mesh can ship all that it measures, and a full-size
one gets only the operators' listings or a few flags and totals, and rain that covers part of it.

On top of that come surprises, of which no node and no base is told: links and air that are not as the map
and the data sheet say, failures of many nodes at once, late joiners, and the loss of the base's store.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import count
from random import Random

from meshjoin.deployment import Hardware, Radio
from meshjoin.scenario.generate.recipe import Past, Recipe, Shape, Weather, Workload
from meshjoin.scenario.model import Air, Fault, Scenario

FULL_SIZE_NODES = 900
FULL_SIZE_WARMUP_S = 600
LEAST_WARMUP_S = 240
AUTO_SHARE = 0.7
FIXED_STRATEGIES = ("ship-all", "filter-only", "at-base", "path", "centroid", "region")
NODES_PER_KM_OF_ROAD = 24  # enough for a road's relays to leave most nodes as sensors
NEIGHBOURS_SHARE, EVERYDAY_SHARE = 0.5, 0.25  # of trials; the others have only listings of pairs
FULL_SIZE_SHAPED_QUERIES = 5  # at most, since one of them may need every reading of a table
SHORTEST_GALE_MS, LONGEST_GALE_MS = 120_000, 1_200_000
SMALL_RAM_BYTES = 8_192
SMALL_RAM_QUERIES = 5  # at most, so that admission has no cause to refuse one
ODD_NODES, ODD_QUERIES = 20, 2  # at most, since an odd trial is longer, and is given more queries
LONG_ODD_S = 1_800, 3_600
FIRST_ROLLING_SEED = 1_000_000  # from here on, each even seed has rolling joins and ragged sensors
FIRST_ZONED_SEED = 5_000_000  # from here on, a mesh that is given gateways is divided into small zones
DRIFTS_PPM = 10, 20, 40, 40, 40, 100, 100, 500
POWER_CUT_SHARE, POWER_CUT_MS = 0.3, (1_000, 90_000)
HARD_LATE_SHARE, HARD_LOSS = 0.1, 0.2


@dataclass(frozen=True)
class Trial:
    """`aimed_faults` come on top of the recipe's random ones.

    With `has_tally`, a sum of the rain joins its queries, and relays are stalled as they carry it.
    With `is_odd`, it is given what `oddities` draws.
    """

    recipe: Recipe
    strategy: str
    aimed_faults: int
    has_tally: bool = False
    is_odd: bool = False
    clock_faults: int = 0


def draw_trial(seed: int, full_size: bool = False) -> Trial:
    dice = Random(f"trial {seed}")
    # A trial is a quarter of an hour of storms and faults. No battery could last a season of nothing else.
    recipe = Recipe(name=f"swarm-{seed}", seed=seed, must_last_season=False)
    recipe = _with_rough_sensors(_with_radio(recipe, dice), dice)
    surprises = Random(f"surprises {seed}")
    if full_size:
        recipe = _with_surprises(_with_shaped_queries(_full_size(recipe, dice)), surprises, worst_loss=0.22)
        return Trial(recipe, "auto", aimed_faults=dice.randint(4, 12))
    strategy = "auto" if dice.random() < AUTO_SHARE else dice.choice(FIXED_STRATEGIES)
    recipe = _with_surprises(_with_shaped_queries(_small(recipe, dice)), surprises, worst_loss=0.3)
    aimed_faults = dice.choice((0, 2, 3, 5, 8))
    return Trial(recipe, strategy, aimed_faults, has_tally=bool(recipe.faults or aimed_faults))


def hard_seeds(first: int) -> Iterator[int]:
    """Those whose full-size trial is most likely to be late, from `first` on."""
    return (seed for seed in count(first) if _is_hard(draw_trial(seed, full_size=True).recipe))


def _is_hard(recipe: Recipe) -> bool:
    damage = [recipe.patchy, recipe.mass_failures > 0]
    strains = [recipe.late_share >= HARD_LATE_SHARE, recipe.mast, (recipe.air.loss or 0) > HARD_LOSS]
    return any(damage) and sum(damage + strains) >= 2


def draw_odd_trial(seed: int) -> Trial:
    """The seed's small trial, cut down to make room. The workload is one that has lookup tables."""
    trial, dice = draw_trial(seed), Random(f"odd trial {seed}")
    recipe = trial.recipe
    shrunk = min(ODD_NODES / recipe.nodes, 1)
    recipe = replace(
        recipe,
        nodes=min(recipe.nodes, ODD_NODES),
        distance_m=min(recipe.distance_m, 1000 * ODD_NODES // NODES_PER_KM_OF_ROAD),
        separation_m=int(recipe.separation_m * shrunk),
        duration_s=dice.choice((recipe.duration_s, recipe.warmup_s + dice.randint(*LONG_ODD_S))),
        hardware=Hardware(),
        queries=min(recipe.queries, ODD_QUERIES),
        workload=dice.choice((Workload.NEIGHBOURS, Workload.EVERYDAY)),
    )
    return replace(trial, recipe=recipe, is_odd=True)


def with_gateways(trial: Trial) -> Trial:
    dice = Random(f"gateways {trial.recipe.seed}")
    gateways, faults = dice.choice((1, 1, 2, 3, 4)), dice.choice((1, 2, 4, 6, 9))
    recipe = replace(trial.recipe, gateways=gateways, gateway_faults=faults)
    if recipe.seed >= FIRST_ZONED_SEED:
        recipe = replace(recipe, zone_nodes=recipe.nodes * dice.choice((1, 1, 2, 3)) // 4)
    return replace(trial, recipe=recipe)


def on_sampled_radio(trial: Trial) -> Trial:
    return replace(trial, recipe=trial.recipe.on_sampled_radio())


def with_drift(trial: Trial) -> Trial:
    """A trial is short, so some have crystals far worse than real ones, to bring stamps into doubt."""
    dice = Random(f"drift {trial.recipe.seed}")
    air = replace(trial.recipe.air, drift_ppm=dice.choice(DRIFTS_PPM))
    return replace(trial, recipe=replace(trial.recipe, air=air), clock_faults=dice.choice((0, 1, 1, 2)))


def clock_faults(scenario: Scenario, count: int) -> list[Fault]:
    """Each cuts the power of the whole mesh, or cuts a district off for long and reboots some of it."""
    dice, deployment, faults = Random(f"clock faults {scenario.seed}"), scenario.deployment, []
    settings, stations = deployment.settings, [deployment.stations[at] for at in deployment.on_battery]
    for _ in range(count):
        start_ms = dice.randrange(settings.warmup_ms // 2, settings.duration_ms - POWER_CUT_MS[1])
        if dice.random() < POWER_CUT_SHARE:
            nodes = tuple(station.node for station in stations)
            faults.append(Fault(start_ms, start_ms + dice.randint(*POWER_CUT_MS), "crash", nodes))
            continue
        centre, end_ms = dice.choice(stations), dice.randrange(start_ms + 1, settings.duration_ms)
        nearest = sorted(stations, key=lambda each: math.hypot(each.x - centre.x, each.y - centre.y))
        district = [station.node for station in nearest[: dice.randint(1, len(nearest) // 3 + 1)]]
        faults.append(Fault(start_ms, end_ms, "partition", tuple(district)))
        for _ in range(dice.randint(0, 3)):
            at_ms, kind = (
                dice.randrange(start_ms, end_ms),
                dice.choice(("crash", "crash", "wipe", "rollback")),
            )
            some = dice.choice((district, dice.sample(district, dice.randint(1, len(district)))))
            faults.append(Fault(at_ms, at_ms + dice.randint(*POWER_CUT_MS), kind, tuple(some)))
    return faults


def _sometimes(dice: Random, share: float, *values: float) -> float:
    return dice.choice(values) if dice.random() < share else 0


def _with_radio(recipe: Recipe, dice: Random) -> Recipe:
    radio = Radio(
        loss=dice.choice((0, 0.05, 0.15, 0.15, 0.15, 0.15, 0.25, 0.3)),
        hop_latency_ms=dice.choice((10, 50, 50, 50, 80)),
    )
    air = Air(burst_ms=int(_sometimes(dice, 0.15, 100, 300, 1000)))
    return replace(recipe, radio=radio, air=air, patchy=dice.random() < 0.2)


def _with_rough_sensors(recipe: Recipe, dice: Random) -> Recipe:
    return replace(
        recipe,
        history=dice.choice((Past.TYPICAL, Past.TYPICAL, Past.MISLEADING, Past.NONE)),
        noise=dice.choice((0, 1, 1, 1, 5)),
        jitter_ms=int(_sometimes(dice, 0.3, 5, 300, 2500)),
        skip_share=_sometimes(dice, 0.3, 0.01, 0.1, 0.4),
        battery_spread=_sometimes(dice, 0.2, 0.5),
        scheduled_share=_sometimes(dice, 0.5, 0.2, 0.5),
    )


def _small(recipe: Recipe, dice: Random) -> Recipe:
    nodes, warmup_s = round(8 * 10 ** dice.random()), LEAST_WARMUP_S + dice.choice((0, 0, 25, 60, 120))
    road_m = min(1000 * nodes // NODES_PER_KM_OF_ROAD, 2400)
    return replace(
        recipe,
        nodes=nodes,
        shape=dice.choice((Shape.BASIN, Shape.BASIN, Shape.BASIN, Shape.GORGE, Shape.GORGE, Shape.REGIONS)),
        distance_m=dice.randint(road_m // 2, road_m),
        separation_m=dice.randint(road_m // 5, road_m // 2),
        gauge_share=dice.choice((0.15, 1 / 3, 1 / 3, 0.6)),
        stream_share=_sometimes(dice, 0.3, 0.15),
        sparse_ids=dice.random() < 0.1,
        hardware=Hardware(ram_bytes=dice.choice((32_768, 32_768, 32_768, 16_384))),
        warmup_s=warmup_s,
        duration_s=warmup_s + dice.randint(600, 1500),
        weather=dice.choice((*Weather, Weather.STORM, Weather.STORM)),
        busy_share=_sometimes(dice, 0.2, 0.04),
        burst=dice.choice((3, 5, 10)),
        queries=dice.randint(1, 7),
        workload=dice.choice((*[Workload.VARIED] * 3, Workload.FLOOD, Workload.CROSSCHECK, Workload.VARIED)),
        repeated_rows=dice.random() < 0.15,
        faults=dice.choice((0, 1, 3, 6, 11)),
    )


def _full_size(recipe: Recipe, dice: Random) -> Recipe:
    return replace(
        recipe,
        nodes=FULL_SIZE_NODES,
        radio=replace(recipe.radio, loss=min(recipe.radio.loss, Radio.loss)),
        warmup_s=FULL_SIZE_WARMUP_S,
        duration_s=FULL_SIZE_WARMUP_S + dice.randint(900, 1500),
        weather=dice.choice((Weather.DRY, Weather.STORM, Weather.STORM, Weather.CLOUDBURST, Weather.ONSET)),
        burst=10,
        queries=dice.choice((5, 15, 40)),
        faults=dice.randint(10, 40),
    )


def _with_shaped_queries(recipe: Recipe) -> Recipe:
    """Flags and totals over neighbours come most often, because they are what the mesh itself joins."""
    luck, is_full_size = Random(f"workload {recipe.seed}").random(), recipe.nodes == FULL_SIZE_NODES
    queries = min(recipe.queries, FULL_SIZE_SHAPED_QUERIES) if is_full_size else recipe.queries
    if recipe.seed >= FIRST_ROLLING_SEED and recipe.seed % 2 == 0:
        recipe = replace(recipe, jitter_ms=recipe.jitter_ms or 300, skip_share=recipe.skip_share or 0.02)
        return replace(recipe, workload=Workload.ROLLING, queries=queries)
    if luck < NEIGHBOURS_SHARE:
        return replace(recipe, workload=Workload.NEIGHBOURS, queries=queries)
    if luck < NEIGHBOURS_SHARE + EVERYDAY_SHARE and not is_full_size:
        return replace(recipe, workload=Workload.EVERYDAY)
    return recipe


def _with_surprises(recipe: Recipe, dice: Random, worst_loss: float) -> Recipe:
    """Each is drawn on its own, so some trials have none, and some have several at once."""
    recipe = replace(
        recipe,
        air=_surprising_air(recipe, dice, worst_loss),
        misleading_share=_sometimes(dice, 0.2, 0.1, 0.3, 0.6),
        mast=dice.random() < 0.12,
        mass_failures=int(_sometimes(dice, 0.2, 1, 1, 3)),
        late_share=_sometimes(dice, 0.2, 0.02, 0.1),
        base_disk_faults=int(_sometimes(dice, 0.15, 1, 1, 2)),
    )
    return _with_small_ram_and_bursting_sensors(recipe) if dice.random() < 0.12 else recipe


def _surprising_air(recipe: Recipe, dice: Random, worst_loss: float) -> Air:
    """The loss may be better than the data sheet's, too. A gale is a stretch of the run with bursts."""
    air = recipe.air
    if dice.random() < 0.25:
        air = replace(air, loss=dice.choice((0.02, 0.1, worst_loss, worst_loss)))
    if dice.random() < 0.15:
        from_ms = dice.randint(0, 1000 * recipe.duration_s - SHORTEST_GALE_MS)
        until_ms = from_ms + dice.randint(SHORTEST_GALE_MS, LONGEST_GALE_MS)
        air = Air(air.loss, dice.choice((100, 500, 1000)), from_ms, until_ms)
    return air


def _with_small_ram_and_bursting_sensors(recipe: Recipe) -> Recipe:
    return replace(
        recipe,
        hardware=replace(recipe.hardware, ram_bytes=SMALL_RAM_BYTES),
        weather=Weather.CLOUDBURST,
        burst=20,
        queries=min(recipe.queries, SMALL_RAM_QUERIES),
    )
