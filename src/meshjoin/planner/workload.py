"""What can be known of a query's blocks before they run.

All of it follows from the deployment, and is only remembered here.
"""

from functools import cached_property, lru_cache

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.bounds import Bounds, FailingBands
from meshjoin.planner.season import Profile, Season, worst_profile
from meshjoin.planner.stations import coordinates
from meshjoin.planner.zones import Zones
from meshjoin.query.join import Join
from meshjoin.query.logical import Block

REMEMBERED_BLOCKS = 2_048  # a change of the fleet doubles the blocks for a while
REMEMBERED_SETS = 1_024  # of joins. After wide damage, nearly every source is lacking in a set of its own
REMEMBERED_FLEETS = 16
CURVE_BITS = 12


class Workload:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.season = Season(deployment)
        self.as_of = lru_cache(REMEMBERED_FLEETS)(deployment.as_of)
        self.toggled = lru_cache(REMEMBERED_BLOCKS)(self._toggled)
        self.zones_of = lru_cache(REMEMBERED_BLOCKS)(self._zones_of)
        self.join = lru_cache(REMEMBERED_BLOCKS)(self._join)
        self.profile = lru_cache(REMEMBERED_BLOCKS)(self._profile)
        self.pair_lengths_m = lru_cache(REMEMBERED_BLOCKS)(self._pair_lengths_m)
        self.farthest_m = lru_cache(REMEMBERED_BLOCKS)(self._farthest_m)
        self.failing_bands = lru_cache(REMEMBERED_SETS)(self._failing_bands)
        self.bounds = lru_cache(2)(self._bounds)

    @cached_property
    def directory(self) -> list[list[int]]:
        """For each table, its stations along a Hilbert curve, so that near sources have near numbers.
        Those that were added follow, and no change of the fleet moves any."""
        places = np.array([(each.x, each.y) for each in self.deployment.fleet.first], np.int64)
        places = places - places.min(axis=0)
        x, y = (places * ((1 << CURVE_BITS) - 1) // max(places.max(), 1)).T
        distance = np.zeros(len(x), np.int64)
        for bit in reversed(range(CURVE_BITS)):
            right, up, last = x >> bit & 1, y >> bit & 1, (1 << CURVE_BITS) - 1
            distance = distance << 2 | (3 * right) ^ up
            x, y = np.where(right > up, last - x, x), np.where(right > up, last - y, y)
            x, y = np.where(up, x, y), np.where(up, y, x)
        stations, order = self.deployment.stations, np.argsort(distance, kind="stable").tolist()
        order += range(len(order), len(stations))
        return [[i for i in order if stations[i].kind == table] for table in self.deployment.settings.tables]

    @cached_property
    def places(self) -> np.ndarray:
        return coordinates(self.deployment)

    @cached_property
    def index_by_number(self) -> np.ndarray:
        """All the sources, in the order in which each zone's directory numbers its own."""
        first = len(self.deployment.fleet.first)
        indexes = [index for table in self.directory for index in table]
        return np.array(sorted(indexes, key=lambda index: max(index, first - 1)), int)

    @cached_property
    def zones(self) -> Zones:
        return Zones(self.deployment, self.index_by_number)

    def _zones_of(self, block: Block) -> frozenset[int]:
        """Those whose plans must have it."""
        return frozenset(self.zones.of[self.join(block).sources].tolist() if self.zones.are_several else [0])

    def _toggled(self, fleet: int, zone: int) -> int:
        """The sources by which that version differs from the first, as in `Fragment.toggled`."""
        if not fleet:
            return 0
        stations, first = self.as_of(fleet).stations, len(self.deployment.fleet.first)
        numbered = enumerate(self.zones.by_number[zone].index_by_number.tolist())
        return sum(1 << source for source, index in numbered if stations[index].is_absent == (index < first))

    def cautious_profile(self, block: Block) -> Profile:
        """The past season's, or with no history the worst."""
        return self.profile(block) if self.season.shows(join := self.join(block)) else worst_profile(join)

    def _pair_lengths_m(self, block: Block) -> np.ndarray:
        join = self.join(block)
        return np.hypot(*(self.places[join.left] - self.places[join.right]).T)

    def _farthest_m(self, block: Block) -> np.ndarray:
        """By source: to any of its partners."""
        join, farthest_m = self.join(block), np.zeros(len(self.places))
        for side in (join.left, join.right):
            np.maximum.at(farthest_m, side, self.pair_lengths_m(block))
        return farthest_m[join.indexes]

    def _join(self, block: Block) -> Join:
        return Join(block, self.as_of(block.fleet))

    def _profile(self, block: Block) -> Profile:
        return self.season.profile(self.join(block))

    def _failing_bands(self, joins: frozenset[Join]) -> FailingBands:
        return FailingBands(self.deployment, list(joins), self.season.typical)

    def _bounds(self, joins: tuple[Join, ...], leads: tuple[bool, ...]) -> Bounds:
        return Bounds(self.deployment, joins, np.array(leads), self.season.typical)
