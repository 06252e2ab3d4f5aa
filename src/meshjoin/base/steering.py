"""Runs the planner after each round, and hands what it changes to the rollout.

In order: the length of a round, where each query is joined, the bands, and last the tree, which is
fitted to the traffic that those choices will make.
"""

import numpy as np

from meshjoin.base.batteries import Batteries
from meshjoin.base.catalogue import Catalogue
from meshjoin.base.muster import Muster
from meshjoin.base.reach import Reach
from meshjoin.base.rollout import Rollout
from meshjoin.base.siting import Siting
from meshjoin.base.store import Store
from meshjoin.base.usage import Usage
from meshjoin.deployment import BASE, Deployment
from meshjoin.planner import boxes as box
from meshjoin.planner.bounds import Bands, Bounds, filter_only, ship_all
from meshjoin.planner.demand import expected_demands, with_bounds
from meshjoin.planner.energy import QUIET_BITS, Traffic, carried_by, full_bits, tree_mj
from meshjoin.planner.mesh import DOUBTFUL, Mesh, depths, route
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.placement import Situation, place
from meshjoin.planner.rounds import better_not_ask, collect_ms, is_harsh, longest_round_ms
from meshjoin.planner.routes import Tree, number_slots
from meshjoin.planner.season import choose_leads
from meshjoin.planner.strategy import Strategy
from meshjoin.query.join import Join
from meshjoin.wire.band import NOTHING
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Hello

REPLACE_ROUNDS = 8  # how often the places of joins are reconsidered
CROWDED_ROUNDS = 2  # so long must the air be too full before rounds are shortened
ROOM_TO_LENGTHEN = 1.5
REPAIR_FRAMES_PER_HOP = 5  # to ask, find a relay dead, and ask again
MOST_CHASED = 25  # in a round. When more are silent, lost orders are not the reason
SITE_FAILURES = 3
SITE_FAILURES_FORGIVEN = 0.5  # by each round without one
RETREAT_ROUNDS = 30
SITE_TO_BASE_MS = 3_000


class Steering:
    def __init__(
        self, deployment: Deployment, store: Store, catalogue: Catalogue, strategy: Strategy
    ) -> None:
        self.strategy = strategy
        self.rollout = Rollout(deployment, store)
        self.mesh = Mesh.surveyed(deployment, self.rollout.hellos)
        self.reach = Reach(self.mesh)
        self.batteries = Batteries(deployment, store)
        self.siting = Siting(deployment, self.rollout)
        self.usage = Usage(deployment)
        self.outlook = Outlook(catalogue.season.typical, catalogue.season.has_typical)
        self.price = np.ones(self.mesh.size)
        self.collect_ms = 0  # that the next round is expected to take
        self.sent_bits = np.zeros(self.mesh.size)  # by station, in the latest round that it spoke in
        self._deployment = deployment
        self._catalogue = catalogue
        self._joins: list[Join] | None = None
        self._banded: list[Join] | None = None
        self._bounds: Bounds | None = None
        self._links_changed = False
        self._poor_links = 0
        self._rounds = 0
        self._crowded_rounds = 0
        self._site_failures = 0.0
        self._retreats = self._no_sites_until = 0
        self._recent: list[Muster] = []
        self._bits = np.zeros(self.mesh.size)  # that the tree was planned for
        self._shunned = np.zeros(self.mesh.size, bool)
        self._was_silent = np.zeros(self.mesh.size, bool)

    def on_hello(self, now_ms: int, station: int, hello: Hello) -> None:
        rollout = self.rollout
        self._links_changed |= rollout.add_hello(station, hello)
        if rollout.commissioned and not hello.placed:
            self.reach.troubled_ms[station] = now_ms
            rollout.repeat_place(station)
            rollout.repeat_duty(station)
            if rollout.bands[station] is not None:
                rollout.repeat_watch(station)

    def commission(self, now_ms: int) -> None:
        """The first plan. Every source sends one round in full, so that bands start from real values."""
        self._refresh_mesh()
        self._follow_catalogue()
        joins = self._joins or []
        round_ms = longest_round_ms(self._deployment.settings, [join.query for join in joins])
        usual = with_bounds(list(self.usage.expected.values()), full_bits(self._deployment, round_ms))
        if self.strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY):
            sending = np.array([band is not None for band in ship_all(self._deployment, joins)])
            usual = Traffic(sending * full_bits(self._deployment, round_ms), sending)
        shortest = self.mesh.tree(BASE, self.mesh.tries)[1].tolist()
        tree = Tree(
            self.mesh, shortest, usual.bits * (usual.speaks > 0.5), self.batteries.spent_mj(now_ms), ()
        )
        tree.grow()
        self.rollout.commission(number_slots(self.mesh, tree.parent))
        self.collect_ms = collect_ms(self.mesh, np.array(tree.parent), full_bits(self._deployment, round_ms))
        self.rollout.set_parents(tree.parent)
        self.rollout.set_bands(now_ms, ship_all(self._deployment, joins), round_ms)
        self._joins = None

    def revise(self, now_ms: int, muster: Muster) -> None:
        rollout = self.rollout
        self._rounds += 1
        self.sent_bits = np.where(muster.spoke, muster.bits, self.sent_bits)
        traffic = Traffic(*np.add((muster.bits, muster.spoke), self.siting.sifted))
        self.batteries.charge(now_ms, self.siting.inside_mj)
        self.batteries.charge(now_ms, tree_mj(self.mesh, np.array(rollout.parent), traffic))
        self._refresh_mesh()
        self._chase(muster)
        changed = self._follow_catalogue()
        self.usage.note_round(muster, self.siting.sited)
        changed |= self.siting.count_round(self.usage) or self.siting.depends_on(self.reach.down)
        if self._sites_keep_failing(muster):
            self.siting.run([])
        elif self._rounds >= self._no_sites_until and (changed or self._rounds % REPLACE_ROUNDS == 0):
            self._place(now_ms)
        round_ms = min(self._choose_round_ms(), self._round_with(self.siting.close_ms))
        rollout.set_bands(now_ms, self._choose_bands(muster), round_ms)
        self._choose_parents(now_ms, muster)
        self.batteries.save()

    def _sites_keep_failing(self, muster: Muster) -> bool:
        """Sites keep to a timetable, which harsh air can defeat round after round. The slow path then
        carries their whole load as well, so even a forced strategy falls back on bands for a while."""
        failed = self.siting.awaited_ms(muster.end_ms, self.reach.doubted) > 0
        self._site_failures = max(0.0, self._site_failures + (1 if failed else -SITE_FAILURES_FORGIVEN))
        if self._site_failures < SITE_FAILURES:
            return False
        self._site_failures, self._retreats = 0, self._retreats + 1
        self._no_sites_until = self._rounds + RETREAT_ROUNDS * 2 ** min(self._retreats - 1, 6)
        return True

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
            & ~self.reach.doubted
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

    def _follow_catalogue(self) -> bool:
        joins = [entry.join for entry in self._catalogue.owing]
        if joins == self._joins:
            return False
        self._joins = joins
        self.usage.follow(
            expected_demands([entry.profile for entry in self._catalogue.owing], self.mesh.size)
        )
        return True

    def _choose_round_ms(self) -> int:
        settings, queries = self._deployment.settings, [join.query for join in self._joins or ()]
        # A relay that dies holding a round loses its branch, which then has to cross the mesh again.
        carried = carried_by(np.array(self.rollout.parent), self._bits)
        share = (1 + carried[1:].max() / max(carried[BASE], 1)) * self.collect_ms / self.rollout.round_ms
        present_ms, repair_ms = self.rollout.round_ms, self._repair_ms()
        fitting_ms = longest_round_ms(settings, queries, share, repair_ms)
        self._crowded_rounds = self._crowded_rounds + 1 if fitting_ms < present_ms else 0
        if self._crowded_rounds < CROWDED_ROUNDS and present_ms <= self._round_with(0):
            return max(present_ms, longest_round_ms(settings, queries, ROOM_TO_LENGTHEN * share, repair_ms))
        return fitting_ms

    def _repair_ms(self) -> int:
        hops = depths(self.mesh.tree(BASE, self.mesh.tries)[1]).max()
        return REPAIR_FRAMES_PER_HOP * Cadence.of(self._deployment.settings).frame_ms * hops

    def _round_with(self, close_ms: int) -> int:
        """The longest round, if sites close this long after its end. They work while it is collected."""
        busy_ms = self._repair_ms() + (close_ms and close_ms + SITE_TO_BASE_MS)
        return longest_round_ms(
            self._deployment.settings, [join.query for join in self._joins or ()], 0, busy_ms
        )

    def _place(self, now_ms: int) -> None:
        if is_harsh(self._deployment.settings.radio) or not (
            self.strategy == Strategy.AUTO or self.strategy.shape
        ):
            return
        situation = Situation(
            self._round_with,
            self.strategy.shape,
            list(self.siting.cells.values()),
            self.batteries.spent_mj(now_ms),
            self.reach.down,
        )
        self.siting.run(place(self.mesh, list(self.usage.measured.values()), situation))

    def _choose_bands(self, muster: Muster) -> Bands:
        deployment, season = self._deployment, self._catalogue.season
        entries = [entry for entry in self._catalogue.owing if entry.join not in self.siting.sited]
        joins = [entry.join for entry in entries]
        changed, self._banded = joins != self._banded, joins
        if self.strategy == Strategy.SHIP_ALL or better_not_ask(self.mesh, np.array(self.rollout.parent)):
            return ship_all(deployment, joins)
        typical = np.where(
            season.has_typical[:, None], season.typical, np.rint(self.outlook.level).astype(int)
        )
        if self.strategy == Strategy.FILTER_ONLY:
            return filter_only(deployment, joins, typical) if changed else self.rollout.bands
        if changed or self._bounds is None:
            leads = choose_leads([entry.profile for entry in entries], self.mesh.size)
            self._bounds = Bounds(deployment, joins, leads, typical)
        return self._bounds.revise(self.rollout.bands, self.outlook, muster.end_ms)

    def _choose_parents(self, now_ms: int, muster: Muster) -> None:
        rollout = self.rollout
        speaks = np.array([band is not None for band in rollout.bands]) & ~self.reach.doubted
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
        # The model knows nothing of roads that share their air. One slow round, though, may be a fault.
        self._recent = [*self._recent[-2:], muster]
        measured_ms = min(earlier.took_ms for earlier in self._recent[:2])
        self.collect_ms = max(collect_ms(self.mesh, np.array(tree.parent), bits), measured_ms)
        rollout.set_parents(tree.parent)

    def mend_tree(self, now_ms: int) -> None:
        """Finds new parents for the children of nodes that have failed since the tree was planned."""
        if (self.reach.doubted & ~self._shunned).any():
            self.rollout.set_parents(self._mended_tree(now_ms).parent)

    def _mended_tree(self, now_ms: int) -> Tree:
        self._shunned = self.reach.doubted.copy()
        shunned = np.flatnonzero(self._shunned).tolist()
        return Tree(self.mesh, self.rollout.parent, self._bits, self.batteries.spent_mj(now_ms), shunned)
