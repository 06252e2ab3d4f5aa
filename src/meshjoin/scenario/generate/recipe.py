"""What to generate. The same recipe always gives the same scenario."""

import math
from dataclasses import dataclass, replace
from enum import StrEnum
from itertools import chain

from meshjoin.deployment import MOST_DRIFT_PPM, MOST_GATEWAYS, MOST_NODES, Hardware, MacKind, Radio, Settings
from meshjoin.scenario.model import LARGEST_SETTING, LEAST_RAM_BYTES, Air, ScenarioError

MIN_NODES = 5
MOST_DRAWN = 100_000  # queries, or faults of one kind
MOST_NODE_SECONDS = 10**10  # 900 nodes for four months. All their readings are made in memory


class Shape(StrEnum):
    BASIN = "basin"  # gauges and probes mixed over an oval, with the base inside it
    GORGE = "gorge"  # a long strip with relays down its middle, and the base at its mouth
    REGIONS = "regions"  # gauges in one patch and probes in another, joined to the base by relays


class Weather(StrEnum):
    DRY = "dry"
    STORM = "storm"  # one moving cell, already raining when the warm-up ends
    FRONT = "front"  # a band that sweeps the whole basin
    STEADY = "steady"  # moderate rain everywhere
    CLOUDBURST = "cloudburst"  # a cell that sits on one gauge cluster, whose gauges then sample in bursts
    ONSET = "onset"  # dry, then a downpour from one moment to the next


class Past(StrEnum):
    TYPICAL = "typical"  # dry spells, and weather of the recipe's kind in other places
    MISLEADING = "misleading"  # rain everywhere on soil that stays dry: every selectivity is wrong
    NONE = "none"


class Workload(StrEnum):
    FLOOD = "flood"  # what flood operators ask: rain against soil, near each other
    CROSSCHECK = "crosscheck"  # self-joins that no single-table filter helps
    VARIED = "varied"  # listings of pairs, with every kind of condition, and odd windows
    NEIGHBOURS = "neighbours"  # mostly flags and totals over neighbouring pairs, in short tumbling windows
    EVERYDAY = "everyday"  # queries of every shape, with lookup tables
    ROLLING = "rolling"  # flags, totals and listings over neighbouring pairs, in long and hopping windows


@dataclass(frozen=True)
class Recipe:
    name: str = "generated"
    seed: int = 1

    nodes: int = 900  # not counting the base
    gateways: int = 0  # besides the base, and not counted among the nodes either
    zone_nodes: int = Settings.zone_nodes
    shape: Shape = Shape.BASIN
    distance_m: int = 1500  # from the base to the head of the gorge, or to where the regions' roads part
    separation_m: int = 1000  # between the centres of the two regions
    gauge_share: float = 1 / 3
    stream_share: float = 0  # of sensors that belong to a third table, with three columns and its own period
    # These three gain odd maps, on which bugs showed: a mast failed seed 1227. What the others gain was not
    # measured. Off, so that a plain recipe gives a plain mesh. Turn them on to test routing, as the swarm
    # sometimes does. See journal/decisions/swarm.md.
    sparse_ids: bool = False
    patchy: bool = False  # links.csv, with asymmetric links of every quality
    misleading_share: float = 0  # of links that work only one way, or contradict the map
    mast: bool = False  # one node, often the base, is heard by everyone, but hears only its neighbours
    battery_spread: float = 0  # batteries hold between 1 - spread and 1 times the usual
    hardware: Hardware = Hardware()  # noqa: RUF009 (frozen)
    radio: Radio = Radio()  # noqa: RUF009 (frozen)
    air: Air = Air()  # noqa: RUF009 (frozen)

    warmup_s: int = 900
    duration_s: int = 4500
    deadline_s: int = Settings.deadline_ms // 1000
    must_last_season: bool = Settings.must_last_season

    weather: Weather = Weather.STORM
    history: Past = Past.TYPICAL
    noise: float = 1  # times that of real sensors, where a probe has a standard deviation of 0.25 to 1
    jitter_ms: int = 0
    skip_share: float = 0  # of samples that are never taken
    busy_share: float = 0  # of sensors that always sample in bursts
    burst: int = 20  # how many times faster a sensor samples in a burst

    queries: int = 40
    workload: Workload = Workload.FLOOD
    # This and `repeated_rows` gain further kinds of query. The gain was not measured. Off, so that the usual
    # workload stays as it was measured. Turn them on to test flags, or the counting of equal rows. See
    # journal/decisions/path-join.md and journal/decisions/swarm.md.
    flag_where: bool = False  # the first query of a flood workload asks only which probes are at risk
    scheduled_share: float = 0  # of queries that come late or are dropped early
    repeated_rows: bool = False  # also ask queries whose results hold the same row many times
    # Gains names, a time of day and an alarm. Off, so that the usual workload stays as it was measured.
    # Turn it on to show the console. See journal/decisions/alarms.md.
    showcase: bool = False

    faults: int = 0
    mass_failures: int = 0  # each takes down 10 to 25% of the nodes at once, scattered over the map
    late_share: float = 0  # of nodes that are first switched on after the warm-up
    base_disk_faults: int = 0  # the base comes back with an empty store, or an old one
    gateway_faults: int = 0  # of their wires, their power and their radios

    def __post_init__(self) -> None:
        limits = {
            "nodes": (MIN_NODES, MOST_NODES),
            "duration_s": (self.warmup_s + 1, min(LARGEST_SETTING, MOST_NODE_SECONDS // max(1, self.nodes))),
            **dict.fromkeys(("queries", "faults", "mass_failures", "base_disk_faults"), (0, MOST_DRAWN)),
            "gateways": (0, min(MOST_GATEWAYS, self.nodes)),
            "gateway_faults": (0, MOST_DRAWN * bool(self.gateways)),
            "zone_nodes": (1, LARGEST_SETTING),
            "jitter_ms": (0, 4000),
            "burst": (1, 100),
            "drift_ppm": (0, MOST_DRIFT_PPM),
            "deadline_s": (1, LARGEST_SETTING),
            "battery_spread": (0, 0.99),
            "loss": (0, 0.99),
            "ram_bytes": (LEAST_RAM_BYTES, LARGEST_SETTING),
            "battery_j": (0.001, LARGEST_SETTING),
            "seed": (0, math.inf),
        }
        for name, value in chain(
            *(vars(part).items() for part in (self, self.radio, self.air, self.hardware))
        ):
            least, most = limits.get(name, (0, 1 if name.endswith("_share") else LARGEST_SETTING))
            if isinstance(value, int | float) and not least <= value <= most:
                raise ScenarioError(f"{name} must be between {least} and {most}, not {value}")

    def on_sampled_radio(self) -> "Recipe":
        """Listening is then billed as it happens, and no longer as part of the idle power."""
        radio = replace(self.radio, mac=MacKind.SAMPLED)
        return replace(self, radio=radio, hardware=self.hardware.for_radio(radio))


_RECIPES = {
    "demo": Recipe(warmup_s=360, duration_s=900, flag_where=True, showcase=True),
    "small": Recipe(nodes=60, queries=5, warmup_s=300, duration_s=1200),
    "storm": Recipe(duration_s=8100),
    "dry": Recipe(weather=Weather.DRY),
    "front": Recipe(weather=Weather.FRONT, duration_s=3300),
    "cloudburst": Recipe(weather=Weather.CLOUDBURST, queries=5, duration_s=3900),
    "onset": Recipe(weather=Weather.ONSET, history=Past.MISLEADING, duration_s=2700),
    "patchy": Recipe(patchy=True),
    "ragged": Recipe(jitter_ms=400, skip_share=0.02, busy_share=0.01, burst=10, battery_spread=0.3),
    "gorge": Recipe(shape=Shape.GORGE, nodes=80, distance_m=3000, queries=8),
    "regions": Recipe(shape=Shape.REGIONS, nodes=70, queries=4, weather=Weather.STEADY),
    "crosscheck": Recipe(workload=Workload.CROSSCHECK, queries=4),
    "varied": Recipe(nodes=120, workload=Workload.VARIED, queries=24, stream_share=0.1, duration_s=2100),
    "chaos": Recipe(faults=80, scheduled_share=0.1, duration_s=5100),
    "gateways": Recipe(gateways=3, gateway_faults=6),
}
PRESETS = {name: replace(recipe, name=name) for name, recipe in _RECIPES.items()}
