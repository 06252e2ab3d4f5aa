"""What a set of queries asks of each source, as shares of the time, and what that costs at the base."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from meshjoin.planner.energy import QUIET_BITS, VALUE_BITS, Traffic
from meshjoin.planner.season import Profile, choose_leads, share_of_time
from meshjoin.query.join import Join

FRESH_SERIES_BITS = 28  # a series that is not anchored also carries a time and a first value
WINDOW_CHANCES = 3  # a snapshot has one reading of each partner, where a window has several to match


class Sizes(NamedTuple):
    """By station, as multiples of the usual: how fast it samples, and how many bits its series take.
    NaN until measured, since history shows neither."""

    pace: np.ndarray
    bulk: np.ndarray

    @classmethod
    def unknown(cls, stations: int) -> "Sizes":
        return cls(np.full(stations, np.nan), np.full(stations, np.nan))

    @property
    def noise(self) -> np.ndarray:
        """The bits of each reading, as a multiple of the usual."""
        return self.scaled(np.ones(len(self.bulk))) / np.fmax(self.pace, 1)

    @property
    def fresh_bits(self) -> np.ndarray:
        """What a series gains without an anchor. The noisier it is, the less its first value stands out."""
        return FRESH_SERIES_BITS - np.clip(VALUE_BITS * (self.noise - 1), 0, FRESH_SERIES_BITS / 2)

    def scaled(self, usual_bits: np.ndarray) -> np.ndarray:
        """A source that has never sent is taken to be as noisy as those that have."""
        known = ~np.isnan(self.bulk)
        noise = np.median(self.bulk[known] / np.fmax(self.pace[known], 1)) if known.any() else 1
        return usual_bits * np.where(known, self.bulk, max(noise, 1))


@dataclass(frozen=True, eq=False)
class Demand:
    """One query. By station: the share of its readings that pass each side's own predicates, that
    match, and that bands cannot keep at home; and the share of rounds in which it has to speak."""

    join: Join
    passes: tuple[np.ndarray, np.ndarray]
    matches: np.ndarray
    sends: np.ndarray
    speaks: np.ndarray
    sizes: Sizes  # the same for all queries


def expected_demands(profiles: Sequence[Profile], stations: int) -> list[Demand]:
    leads = choose_leads(profiles, stations)
    return [
        Demand(
            profile.join,
            (profile.passes[0].mean(axis=0), profile.passes[1].mean(axis=0)),
            np.minimum(WINDOW_CHANCES * profile.matches.mean(axis=0), profile.sends.mean(axis=0)),
            profile.sends.mean(axis=0),
            np.maximum(leads & profile.join.sources, share_of_time([*profile.woken, profile.sends])),
            Sizes.unknown(stations),
        )
        for profile in profiles
    ]


def with_bounds(demands: Sequence[Demand], full_bits: np.ndarray) -> Traffic:
    """Joining at the base. Queries share readings, and tend to want them at the same time."""
    nothing = np.zeros(len(full_bits))
    bits = np.maximum.reduce([nothing, *(d.sends * d.sizes.scaled(full_bits) for d in demands)])
    speaks = np.maximum.reduce([nothing, *(np.maximum(d.sends, d.speaks) for d in demands)])
    return Traffic(bits + speaks * QUIET_BITS, speaks)


def without_bounds(demand: Demand, full_bits: np.ndarray, filtered: bool) -> Traffic:
    sources = demand.join.sources.astype(float)
    sends = np.maximum(*demand.passes) if filtered else sources
    return Traffic(sends * demand.sizes.scaled(full_bits) + sources * QUIET_BITS, sources)
