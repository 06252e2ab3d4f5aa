"""Chooses where each group of queries is joined: at the base behind bands, or on sites.

Every place is priced with the same objective. Moving costs orders, so whatever runs now stays until
another place is clearly better. Among sites, a joule costs more at a node that has worked harder than
the rest, so a site wears out its welcome and moves on. A site takes time, which can halve the round
for every query, so places are compared by the millisecond, each at the round that it allows.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import numpy as np

from meshjoin.planner.admission import has_air_for_a_failed_site
from meshjoin.planner.demand import Demand, with_bounds
from meshjoin.planner.duties import fits
from meshjoin.planner.energy import full_bits, score
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.operands import Cell, Operands, grouped, round_mj
from meshjoin.planner.sites import FEWEST_HOLDERS, Siter, backlog_ms, likely_score, timed
from meshjoin.planner.strategy import Shape
from meshjoin.query.join import Join
from meshjoin.wire.cadence import Cadence

SITE_IF_CHEAPER = 0.95  # a move costs about three rounds, and should repay that within an hour
LEAVE_IF_CHEAPER = 0.88
UNEVEN_SPREAD = 1.2  # routes to the base are never rotated as finely as the model has it, and rounds run late
RESITE_IF_CHEAPER = 0.85  # a new site needs a new duty at every source, and leaves a few rounds to repair
WASTE_WORTH_A_LOOK = 2.0  # a site cannot win unless the base is sent this many times what matches
MOST_SHARE_LEFT = 0.85  # of the objective, if a group cost nothing: with more, no site for it can pay
POLISHED_SHARE = 0.35  # of a sketch's hottest node: about the best that planning with care can do
WEAR_ROUNDS = 720  # a node that has been the hottest for this long costs twice as much
LONGEST_BACKLOG_SHARE = 0.4  # of the time for sites, before running ones must be timed afresh
TIMING_SLACK = 0.95  # measured sizes waver, and a timetable is not redrawn for that
LONGEST_SITE_SHARE = 0.6  # of a tick


@dataclass(frozen=True)
class Situation:
    longest_round_ms: int
    time_for_sites_ms: Callable[
        [int, float], float
    ]  # by the round's length, and the time to fetch their sources
    forced: Shape | None = None
    running: Sequence[Cell] = ()
    spent_mj: np.ndarray | float = 0.0  # by station, so far
    shunned: Collection[int] = ()


def place(mesh: Mesh, demands: Sequence[Demand], situation: Situation) -> list[Cell]:
    """The cells to run. A query that is in none is joined at the base."""
    short_ms = Cadence.of(mesh.deployment.settings).short_round_ms
    runs_short = any(cell.timing.round_ms == short_ms for cell in situation.running)
    if situation.forced and runs_short:
        return _Plan(mesh, demands, situation, short_ms).cells  # they have been short of time before
    plan = _Plan(mesh, demands, situation, situation.longest_round_ms)
    if not (plan.tries_shorter or runs_short) or situation.longest_round_ms == short_ms:
        return plan.cells
    shorter = _Plan(mesh, demands, situation, short_ms)
    if situation.forced and shorter.sited != plan.sited:
        return max(shorter, plan, key=lambda option: len(option.sited)).cells
    return min(plan, shorter, key=_Plan.cost).cells


def _worth_moving(present: Sequence[Cell], best: Sequence[Cell]) -> float:
    """How many times as much as the present layout a new one may cost, and still replace it."""
    if any(cell.overflows for cell in present) and not any(cell.overflows for cell in best):
        return np.inf
    now, then = (max(len(cell.holders) for cell in layout) for layout in (present, best))
    return 1 if then < now else RESITE_IF_CHEAPER


class _Plan:
    """The best places for one length of round, chosen a group at a time."""

    def __init__(self, mesh: Mesh, demands: Sequence[Demand], situation: Situation, round_ms: int) -> None:
        self.cells: list[Cell] = []
        self.tries_shorter = False  # a shorter round has smaller operands, and more time after it
        self._mesh, self._demands, self._situation, self._round_ms = mesh, demands, situation, round_ms
        self._short_ms = Cadence.of(mesh.deployment.settings).short_round_ms
        self._bits = full_bits(mesh.deployment, round_ms)
        self._price = self._wear_price()
        for group in grouped(demands, round_ms):
            if situation.forced or (self._is_wasteful(group) and has_air_for_a_failed_site(mesh, group)):
                self._consider(group)

    @property
    def sited(self) -> set[Join]:
        return {join for cell in self.cells for join in cell.joins}

    def cost(self, more: Sequence[Cell] = ()) -> float:
        """The objective for each millisecond, marked up for every move between the base and a site."""
        cells = [*self.cells, *more]
        now, then = (
            {(cell.joins[0], cell.timing.round_ms) for cell in layout}
            for layout in (self._situation.running, cells)
        )
        inertia = SITE_IF_CHEAPER ** len(then - now) * LEAVE_IF_CHEAPER ** len(now - then)
        return score(self._round_mj(cells)) / self._round_ms / inertia

    def _round_mj(self, cells: Sequence[Cell], leaving: Sequence[Join] = ()) -> np.ndarray:
        sited = {*leaving, *(join for cell in cells for join in cell.joins)}
        at_base = [demand for demand in self._demands if demand.join not in sited]
        return round_mj(self._mesh, cells, with_bounds(at_base, UNEVEN_SPREAD * self._bits))

    def _wear_price(self) -> np.ndarray:
        """Only the last WEAR_ROUNDS of difference count, or a long run would never let a site rest."""
        deployment, situation = self._mesh.deployment, self._situation
        battery_j = np.array([deployment.battery_j(station) for station in deployment.stations])
        weakness = np.median(battery_j) / battery_j
        span_mj = WEAR_ROUNDS * max((cell.inside_mj.max() for cell in situation.running), default=0)
        if not span_mj:
            return weakness
        worn_mj = weakness * situation.spent_mj
        floor_mj = max(worn_mj.min(), worn_mj.max() - span_mj)
        return weakness * (1 + np.maximum(worn_mj - floor_mj, 0) / span_mj)

    def _is_wasteful(self, group: Sequence[Demand]) -> bool:
        bits = group[0].sizes.scaled(self._bits)
        sent = np.maximum.reduce([demand.sends for demand in group]) @ bits
        matched = np.maximum.reduce([demand.matches for demand in group]) @ bits
        return bool(sent > WASTE_WORTH_A_LOOK * matched + bits.max())

    def _worn_score(self, cells: list[Cell]) -> float:
        return likely_score(self._price * self._round_mj([*self.cells, *cells]))

    def _consider(self, group: Sequence[Demand]) -> None:
        joins = tuple(demand.join for demand in group)
        running = [cell for cell in self._situation.running if cell.joins == joins]
        kept = Operands(self._mesh, group, self._round_ms, running[0].stored_sides if running else None)
        best = present = self._present_layout(kept, running)
        if not present or any(self._has_cause_to_move(kept, cell) for cell in present):
            operands = Operands(self._mesh, group, self._round_ms) if running else kept
            best = self._new_layout(operands) or present
            if present and self._worn_score(best) > _worth_moving(present, best) * self._worn_score(present):
                best = present
        if best and (self._situation.forced or self.cost(best) < self.cost()):
            self.cells += best

    def _has_cause_to_move(self, operands: Operands, cell: Cell) -> bool:
        needed = operands.holders_needed(cell.shape, cell.sources[0])
        spare = len(cell.holders) - max(needed, FEWEST_HOLDERS if self._situation.forced else 1)
        prices = self._price[[*cell.toward_site, *cell.holders]]
        return cell.overflows or spare > 0 or prices.min() < RESITE_IF_CHEAPER * prices.max()

    def _present_layout(self, operands: Operands, running: Sequence[Cell]) -> list[Cell]:
        """The group's running cells at today's sizes, if they can go on."""
        shunned = self._situation.shunned
        if not running or any(
            cell.timing.round_ms != self._round_ms
            or not {*cell.holders, *cell.toward_site.values()}.isdisjoint(shunned)
            for cell in running
        ):
            return []
        cells, (latest_ms, makes_do) = [operands.priced(cell) for cell in running], self._time_for(operands)
        for cell in cells:
            needed_ms = min(sum(operands.needed_ms(cell, [*self.cells, *cells])), latest_ms)
            if not TIMING_SLACK * needed_ms <= cell.timing.close_ms <= latest_ms / TIMING_SLACK:
                return []
        if not makes_do and backlog_ms(self._mesh, cells) > LONGEST_BACKLOG_SHARE * latest_ms:
            return []
        can_go_on = not any(map(operands.swamps, cells)) and fits(
            self._mesh.deployment, [*self.cells, *cells]
        )
        return cells if can_go_on else []

    def _new_layout(self, operands: Operands) -> list[Cell]:
        """The cheapest that has the time and the memory it needs, if any has. A single node is the cheapest
        site for as long as the stored operand fits it."""
        forced, siter = self._situation.forced, Siter(operands, self._price, self._situation.shunned)
        if not forced and not self._spares_the_base(operands):
            return []
        stored = operands.partners(operands.routed)
        is_cramped = not forced and operands.holders_needed(Shape.CENTROID, stored) > 1
        self.tries_shorter |= is_cramped
        if not forced and not self._is_promising(operands, siter):
            return []
        shapes = list(Shape) if is_cramped else [forced or Shape.CENTROID]
        layouts = [cells for shape in shapes for cells in siter.layouts(shape, self.cells)]
        layouts = [cells for cells in layouts if not any(map(operands.hoards, cells))]
        options = []
        for cells in sorted(layouts, key=self._worn_score):
            in_time = self._timed(operands, cells)
            self.tries_shorter |= not in_time
            option = in_time or self._timed(operands, siter.hurried(cells, self.cells))
            if option and fits(self._mesh.deployment, [*self.cells, *option]):
                options.append(option)
                if in_time:
                    break  # the rest cost more
        return min(options, key=self._worn_score, default=[])

    def _spares_the_base(self, operands: Operands) -> bool:
        """It does not, if other queries want the same readings."""
        without_mj = self._round_mj(self.cells, leaving=operands.joins)
        return score(without_mj) <= MOST_SHARE_LEFT * score(self._round_mj(self.cells))

    def _is_promising(self, operands: Operands, siter: Siter) -> bool:
        """Planning with care takes seconds on a large mesh, so a sketch comes first."""
        now_score = score(self._round_mj(self.cells))
        without_mj = self._round_mj(self.cells, leaving=operands.joins)
        sketch = siter.sketch(Shape.CENTROID, self.cells)
        if any(cell.overflows for cell in sketch):
            sketch = siter.sketch(Shape.PATH, self.cells)
        spent_mj = self._round_mj([*self.cells, *sketch])
        return score(np.minimum(spent_mj, max(POLISHED_SHARE * spent_mj.max(), without_mj.max()))) < now_score

    def _timed(self, operands: Operands, cells: list[Cell]) -> list[Cell]:
        """Empty if they need more time than there is, or if an operand would come too fast for its head."""
        if any(map(operands.swamps, cells)):
            return []
        latest_ms, makes_do = self._time_for(operands)
        among = [*self.cells, *cells]
        needs_ms = [operands.needed_ms(cell, among) for cell in cells]
        latest_ms -= 0 if makes_do else backlog_ms(self._mesh, among)
        if not makes_do and any(sum(needed_ms) > latest_ms for needed_ms in needs_ms):
            return []
        return [timed(cell, needed_ms, latest_ms) for cell, needed_ms in zip(cells, needs_ms, strict=True)]

    def _time_for(self, operands: Operands) -> tuple[float, bool]:
        """When sites must close, and whether they make do with that even if they need more. A forced shape
        does at the shortest round, unless the deadline is so near that a failed site would miss it."""
        situation, longest_ms = self._situation, LONGEST_SITE_SHARE * self._short_ms
        allowed_ms = situation.time_for_sites_ms(self._round_ms, operands.fetch_ms())
        makes_do = bool(situation.forced) and self._round_ms == self._short_ms and allowed_ms >= longest_ms
        return min(longest_ms, allowed_ms), makes_do
