"""Runs the planner after each round, and hands what it changes to the rollout.

In order: where each query is joined, the length of a round, the bands, and last the tree, which is
fitted to the traffic that those choices will make.
"""

from functools import partial

import numpy as np

from meshjoin.base.banding import Banding
from meshjoin.base.batteries import Batteries
from meshjoin.base.catalog import Catalog
from meshjoin.base.muster import Muster
from meshjoin.base.pacing import Pacing, round_with_sites, time_for_sites_ms
from meshjoin.base.profiles import Profiles
from meshjoin.base.reach import Reach
from meshjoin.base.rollout import Rollout
from meshjoin.base.siting import Siting
from meshjoin.base.store import Store
from meshjoin.base.usage import Usage
from meshjoin.deployment import BASE, Deployment
from meshjoin.planner import boxes as box
from meshjoin.planner.admission import safe_round_ms
from meshjoin.planner.bounds import ship_all
from meshjoin.planner.demand import expected_demands, with_bounds
from meshjoin.planner.energy import QUIET_BITS, Traffic, full_bits, tree_mj
from meshjoin.planner.mesh import DOUBTFUL, Mesh, route, sums_to_root
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.placement import Situation, place
from meshjoin.planner.rounds import collect_ms, is_harsh
from meshjoin.planner.routes import Tree, number_slots
from meshjoin.planner.strategy import Strategy
from meshjoin.query.join import Join
from meshjoin.query.model import Query
from meshjoin.wire.band import NOTHING
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Hello

MOST_CHASED = 25  # in a round. When more are silent, lost orders are not the reason


class Steering:
    def __init__(
        self, deployment: Deployment, store: Store, catalog: Catalog, strategy: Strategy, rollout: Rollout
    ) -> None:
        self.strategy = strategy
        self.rollout = rollout
        self.mesh = Mesh.surveyed(deployment, self.rollout.hellos)
        self.reach = Reach(self.mesh)
        self.batteries = Batteries(deployment, store)
        self.siting = Siting(deployment, self.rollout)
        self.usage = Usage(deployment)
        self.profiles = profiles = Profiles(deployment)
        self.outlook = Outlook(profiles.season.typical, profiles.season.has_typical)
        self.price = np.ones(self.mesh.size)
        self.sent_bits = np.zeros(self.mesh.size)  # by station, in the latest round that it spoke in
        self._deployment = deployment
        self._catalog = catalog
        self._joins: list[Join] | None = None
        self._banding = Banding(strategy, profiles, self.outlook)
        self._pacing = Pacing()
        self._links_changed = False
        self._poor_links = 0
        self._safe_round_ms = 0
        self._bits = np.zeros(self.mesh.size)  # that the tree was planned for
        self._shunned = np.zeros(self.mesh.size, bool)
        self._was_silent = np.zeros(self.mesh.size, bool)

    @property
    def collect_ms(self) -> int:
        return self._pacing.collect_ms

    @property
    def behind_failures(self) -> np.ndarray:
        """By station: whether its planned route passes a node that has failed."""
        return sums_to_root(np.array(self.rollout.parent), self.reach.doubted.astype(int)) > 0

    @property
    def _queries(self) -> list[Query]:
        return [join.query for join in self._joins or ()]

    def on_hello(self, now_ms: int, station: int, hello: Hello) -> None:
        rollout = self.rollout
        self._links_changed |= rollout.add_hello(station, hello)
        if rollout.commissioned and not hello.placed:
            self.reach.troubled_ms[station] = now_ms
            rollout.unproven.add(station)
            rollout.repeat_place(station)
            rollout.repeat_duty(station)
            if rollout.bands[station] is not None:
                rollout.repeat_watch(station)

    def commission(self, now_ms: int) -> None:
        """The first plan. Every source sends one round in full, so that bands start from real values."""
        self._refresh_mesh()
        self._follow_catalog()
        joins = self._joins or []
        round_ms = self._safe_round_ms
        bands, round_bits = ship_all(self._deployment, joins), full_bits(self._deployment, round_ms)
        usual = with_bounds(list(self.usage.expected.values()), round_bits)
        if self.strategy.is_baseline:
            sending = np.array([band is not None for band in bands])
            usual = Traffic(sending * round_bits, sending)
        shortest = self.mesh.tree(BASE, self.mesh.tries)[1].tolist()
        tree = Tree(
            self.mesh, shortest, usual.bits * (usual.speaks > 0.5), self.batteries.spent_mj(now_ms), ()
        )
        tree.grow()
        self.rollout.commission(self._slots(tree.parent))
        self._pacing.collect_ms = collect_ms(self.mesh, np.array(tree.parent), round_bits)
        self.rollout.set_parents(tree.parent)
        self.rollout.set_bands(now_ms, bands, round_ms)
        self._joins = None

    def revise(self, now_ms: int, muster: Muster, is_cautious: bool) -> None:
        """While rounds are short anyway, for caution, their planned length is left alone."""
        rollout = self.rollout
        self.sent_bits = np.where(muster.spoke, muster.bits, self.sent_bits)
        traffic = Traffic(*np.add((muster.bits, muster.spoke), self.siting.sifted))
        self.batteries.charge(now_ms, self.siting.inside_mj)
        self.batteries.charge(now_ms, tree_mj(self.mesh, np.array(rollout.parent), traffic))
        self._refresh_mesh()
        self._chase(muster)
        changed = self._follow_catalog()
        self.usage.note_round(muster, self.siting.sited, self.reach.doubted)
        changed |= self.siting.depends_on(self.reach.down)
        self.siting.retreat_if_failing(muster.end_ms, self.reach.doubted)
        if self.siting.is_time_to_place(self.usage, changed):
            self._place(now_ms)
        round_ms = min(
            rollout.round_ms
            if is_cautious
            else self._pacing.next_round_ms(self.mesh, self._queries, rollout, self._bits),
            round_with_sites(self.mesh, self._queries, self.siting.close_ms),
            self._safe_round_ms,
        )
        at_base = [entry for entry in self._catalog.owing if entry.join not in self.siting.sited]
        rollout.set_bands(now_ms, self._banding.choose(self.mesh, at_base, rollout, muster.end_ms), round_ms)
        self._choose_parents(now_ms, muster)
        self.batteries.save()

    def mend_tree(self, now_ms: int) -> None:
        """Finds new parents for the children of nodes that have failed since the tree was planned."""
        if (self.reach.away & ~self._shunned).any():
            self.rollout.set_parents(self._mended_tree(now_ms).parent)

    def _slots(self, parent: list[int]) -> list[int]:
        """Nodes may still hold slots that a doubted store has lost. So its slots lie above those of the first
        life, and follow the map alone, which gives the same ones however often the store is lost."""
        if not self.rollout.is_store_doubted:
            return number_slots(self.mesh, parent)
        by_map = Mesh.surveyed(self._deployment, {})
        slots = number_slots(by_map, by_map.tree(BASE, by_map.tries)[1].tolist())
        return [by_map.size + slot for slot in slots]

    def _refresh_mesh(self) -> None:
        if self._links_changed or len(self.reach.poor_links) != self._poor_links:
            quality = Mesh.surveyed(self._deployment, self.rollout.hellos).quality
            for one, other in self.reach.poor_links:
                quality[one, other] = min(quality[one, other], DOUBTFUL)
            self.mesh = Mesh(self._deployment, quality)
            self.reach.use(self.mesh)
            self._links_changed, self._poor_links = False, len(self.reach.poor_links)

    def _chase(self, muster: Muster) -> None:
        """Orders are not acknowledged. A node that has missed one shows it by what it does next."""
        rollout = self.rollout
        told = rollout.watch_sent_ms < muster.end_ms
        missing = (
            muster.silent
            & self._was_silent
            & ~self.reach.away
            & (self.reach.heard_ms >= muster.end_ms - muster.round_ms)
        )
        for station in np.flatnonzero(missing).tolist()[:MOST_CHASED]:
            rollout.repeat_watch(station)
            for hop in route(rollout.parent, station)[:-1]:
                if self.reach.heard_ms[hop] < muster.end_ms:
                    rollout.repeat_place(hop)
        self._was_silent = muster.silent
        for station in np.flatnonzero(muster.claimed & told).tolist():
            if rollout.bands[station] is None or not rollout.watches[station].confirmed:
                rollout.repeat_watch(station)
        for station in list(rollout.uninstalled):
            rollout.repeat_duty(station)

    def _follow_catalog(self) -> bool:
        joins = [entry.join for entry in self._catalog.owing]
        if joins == self._joins:
            return False
        self._joins = joins
        self.profiles.keep_only(self._catalog.owing)
        profiles = [self.profiles.of(entry) for entry in self._catalog.owing]
        self._safe_round_ms = safe_round_ms(self.mesh, profiles)
        self.usage.follow(expected_demands(profiles, self.mesh.size))
        return True

    def _place(self, now_ms: int) -> None:
        settings, round_ms = self._deployment.settings, round_with_sites(self.mesh, self._queries, 0)
        if (
            self.strategy.is_baseline
            or self.strategy == Strategy.AT_BASE
            or is_harsh(settings.radio)
            or round_ms < Cadence.of(settings).short_round_ms
        ):
            return
        situation = Situation(
            round_ms,
            partial(time_for_sites_ms, self.mesh, self._queries),
            self.strategy.shape,
            list(self.siting.cells.values()),
            self.batteries.spent_mj(now_ms),
            self.reach.down,
        )
        self.siting.run(place(self.mesh, list(self.usage.measured.values()), situation))

    def _choose_parents(self, now_ms: int, muster: Muster) -> None:
        rollout = self.rollout
        speaks = np.array([band is not None for band in rollout.bands]) & ~self.reach.away
        held = box.of_bands(rollout.bands, self._deployment.width)
        sends = (self.outlook.seen_ms >= muster.end_ms) & ~box.within(self.outlook.latest, held)
        sends |= np.array([band == NOTHING for band in rollout.bands])
        series_bits = np.where(
            muster.bits > QUIET_BITS, muster.bits, full_bits(self._deployment, rollout.round_ms)
        )
        bits = speaks * np.where(sends, series_bits, QUIET_BITS) + self.siting.sifted.bits
        self._bits = bits
        tree = self._mended_tree(now_ms)
        tree.adjust(rollout.owed)
        self.price = tree.price
        self._pacing.expect(collect_ms(self.mesh, np.array(tree.parent), bits), muster)
        rollout.set_parents(tree.parent)

    def _mended_tree(self, now_ms: int) -> Tree:
        self._shunned = self.reach.away
        shunned = np.flatnonzero(self._shunned).tolist()
        spent_mj, busy_mj = self.batteries.spent_mj(now_ms), self.siting.inside_mj
        return Tree(self.mesh, self.rollout.parent, self._bits, spent_mj, shunned, busy_mj)
