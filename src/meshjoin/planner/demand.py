"""What some queries would ask of the mesh together, if all that history cannot show were at its worst."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Table
from meshjoin.planner import rounds
from meshjoin.planner.forecast import Traffic, senders_of
from meshjoin.planner.load import VALUE_BITS, leads_of
from meshjoin.planner.mesh import Mesh, depths, route, within_range
from meshjoin.planner.placement import BlockKey, Placement, longest_tuple_ms, place
from meshjoin.planner.sizes import Sizer
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.wire.plan import NO_LEAD, Mode

FETCH_SURCHARGE = 0.75
"""A follower that is woken must fetch the earlier part of its window, at 2.5 times the price of sending it.
It then stays awake for a window, so in showers up to half of its readings come that way."""


class Cluster(NamedTuple):
    table: Table
    route: list[int]  # from its centre to the last node before the base
    members: np.ndarray
    burst_bits: float  # of one of them, in the round in which its tuple is longest


class Demand:
    def __init__(
        self,
        workload: Workload,
        mesh: Mesh,
        queries: Sequence[Query],
        strategy: Strategy,
        is_bursty: bool = False,
    ) -> None:
        numbered, settings = dict(enumerate(queries)), workload.deployment.settings
        self.round_ms = round_ms = rounds.round_ms(settings, queries)
        self.left_ms = rounds.time_left_ms(settings, queries, round_ms)
        """From the end of a round to its first deadline."""
        self.placed = placed = place(workload, numbered, strategy, round_ms, is_bursty)
        self.has_no_history = not all(workload.season.shows(workload.join(p.block)) for p in placed.values())
        self._senders = senders_of(workload, placed, round_ms, workload.cautious_profile)
        self._sizer = Sizer(workload, numbered, placed, round_ms)
        self._fetched = _fetched_shares(workload, queries, placed, round_ms)
        self.due = self._senders.traffic(self._sizer.cautious(is_due=True))
        """The season's rounds, if every window ended in each."""
        self.clusters = list(_worst_clusters(mesh, self.due, placed))

    def steady(self) -> Traffic:
        """Its mean rounds, with no burst."""
        return self._senders.traffic(self._sizer.cautious(is_due=False))

    def season(self) -> Traffic:
        """Its rounds, if the clusters were in a burst whenever they sent, and the rain came in showers."""
        bursting = [index for cluster in self.clusters for index in cluster.members.tolist()]
        sent = self._senders.traffic(self._sizer.cautious(is_due=False, bursting=bursting, for_energy=True))
        return replace(sent, shipped_bits=sent.shipped_bits * (1 + FETCH_SURCHARGE * self._fetched[:, None]))


def _fetched_shares(
    workload: Workload, queries: Sequence[Query], placed: Mapping[BlockKey, Placement], round_ms: int
) -> np.ndarray:
    """By index: how much of a window it may have slept through, and then owe in readings."""
    shares = np.zeros(len(workload.deployment.stations))
    for (number, *_), each in placed.items():
        if each.mode <= Mode.MATCHES and each.lead != NO_LEAD:
            join = workload.join(each.block)
            followers = join.left if each.lead else join.right
            shares[followers] = np.maximum(shares[followers], 1 - round_ms / queries[number].size_ms)
    return shares * ~leads_of(workload, placed)


def _worst_clusters(mesh: Mesh, season: Traffic, placed: Mapping[BlockKey, Placement]) -> Iterator[Cluster]:
    """For each table that can burst: the sources in range of one of them that have most to carry home."""
    deployment, settings = mesh.deployment, mesh.deployment.settings
    for table in (table for table in settings.tables.values() if table.burst > 1):
        hops = depths(np.array(mesh.shortest))
        senders = (season.shipped_bits + season.held_bits).any(axis=1) & (hops > 0)
        members = np.flatnonzero(senders & [station.kind == table.name for station in deployment.stations])
        if len(members):
            near = within_range(deployment)[members][:, members]
            worst = int((np.diff(near.indptr) * hops[members]).argmax())
            readings = table.burst * longest_tuple_ms(placed, table.name, season.round_ms) / table.period_ms
            way = route(mesh.shortest, int(members[worst]))[:-1]
            around = np.sort(members[near[worst].indices])
            yield Cluster(table, way, around, VALUE_BITS * len(table.columns) * readings)
