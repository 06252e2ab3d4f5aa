"""What a set of queries asks of each source, as shares of the time, and what that costs at the base."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from meshjoin.planner.energy import QUIET_BITS, Traffic
from meshjoin.planner.season import Profile, choose_leads, share_of_time
from meshjoin.query.join import Join


@dataclass(frozen=True)
class Demand:
    """One query. By station: the share of its readings that pass each side's own predicates, that
    match, and that bands cannot keep at home; and the share of rounds in which it has to speak."""

    join: Join
    passes: tuple[np.ndarray, np.ndarray]
    matches: np.ndarray
    sends: np.ndarray
    speaks: np.ndarray


def expected_demands(profiles: Sequence[Profile], stations: int) -> list[Demand]:
    leads = choose_leads(profiles, stations)
    return [
        Demand(
            profile.join,
            (profile.passes[0].mean(axis=0), profile.passes[1].mean(axis=0)),
            profile.matches.mean(axis=0),
            profile.sends.mean(axis=0),
            np.maximum(leads & profile.join.sources, share_of_time([*profile.woken, profile.sends])),
        )
        for profile in profiles
    ]


def with_bounds(demands: Sequence[Demand], full_bits: np.ndarray) -> Traffic:
    """Joining at the base. Queries share readings, and tend to want them at the same time."""
    sends = np.maximum.reduce([np.zeros(len(full_bits)), *(demand.sends for demand in demands)])
    speaks = np.maximum.reduce([sends, *(demand.speaks for demand in demands)])
    return Traffic(sends * full_bits + speaks * QUIET_BITS, speaks)


def without_bounds(demand: Demand, full_bits: np.ndarray, filtered: bool) -> Traffic:
    sources = demand.join.sources.astype(float)
    return Traffic(
        (np.maximum(*demand.passes) if filtered else sources) * full_bits + sources * QUIET_BITS, sources
    )
