"""The cells that are joined inside the mesh: installing them, and keeping what their sites have proved.

A query leaves the care of bands only once every node of its cells has confirmed its duty, or is in
doubt. A site's word covers exactly the sources that it has sent a SIFTED claim for. All other pairs
stay unsettled, and go the slow way.

A site hides from the base the very sizes that made it the best place. So now and then, and at once when
a source bursts, the base takes a *look*: for a few rounds the query is behind bands as well, and is
measured. The sites go on working meanwhile, so a look that changes nothing costs no duties.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from meshjoin.base.proof import Joined
from meshjoin.base.rollout import Rollout
from meshjoin.base.usage import Usage
from meshjoin.deployment import Deployment
from meshjoin.node.ports import NEVER
from meshjoin.planner.bounds import sources_of
from meshjoin.planner.duties import duties_of
from meshjoin.planner.operands import SIFTED_CLAIM_BITS, Cell, traffic_of
from meshjoin.query.join import Join
from meshjoin.wire.duty import encode_duty
from meshjoin.wire.messages import Claim, Topic

KEPT_MS = 900_000  # after this, a window that is still open is settled from the sources' logs instead
REPLACE_ROUNDS = 8  # how often the places of joins are reconsidered
RAREST_REPLACE_ROUNDS = 32
GROWN_LOAD = 1.15
LOOK_ROUNDS = 5
ROUNDS_BETWEEN_LOOKS = 180
BURST_ROUNDS_BETWEEN_LOOKS = 25  # the end of a burst cannot be seen without one
TIMED_ROUNDS = 6
SLOW_ROUND = 1.1  # times the slowest of those
STALL_MS = 1_200  # for a train that waits to have its gaps filled
SITE_FAILURES = 3
SITE_FAILURES_FORGIVEN = 0.5  # by each round without one
RETREAT_ROUNDS = 30  # doubled at each further retreat


class Siting:
    def __init__(self, deployment: Deployment, rollout: Rollout) -> None:
        self.cells: dict[int, Cell] = {}
        self.inside_mj, self.sifted = traffic_of([], len(deployment.stations))  # expected of each round
        self._end_ms = 0  # of the latest round
        self._serving: set[Join] = set()
        self._rounds_unseen = self._look_rounds_left = 0
        self._rounds_unplaced, self._search_gap, self._placed_for_bits = 0, REPLACE_ROUNDS, 0.0
        self._failures = 0.0
        self._retreats = self._retreat_rounds_left = 0
        self._deployment = deployment
        self._rollout = rollout
        self._retired: dict[int, Cell] = {}  # whose claims may still be on their way
        self._took_ms: dict[int, int] = {}  # by round of the present cells: until its last claim came
        # By cell and round: which sources have been sifted, as [side, station].
        self._sifted: dict[tuple[int, int], tuple[Cell, np.ndarray]] = {}
        self._sent_bits = Counter[tuple[int, int]]()  # by cell and round, as they came to the base

    @property
    def sited(self) -> set[Join]:
        """The queries that need no bands."""
        return set() if self._look_rounds_left else self._serving

    @property
    def close_ms(self) -> int:
        return max((cell.timing.close_ms for cell in self.cells.values()), default=0)

    @property
    def in_retreat(self) -> bool:
        return self._retreat_rounds_left > 0

    def retreat_if_failing(self, end_ms: int, doubted: np.ndarray) -> None:
        """Once a round. Sites keep to a timetable, which harsh air can defeat round after round. The slow
        path then carries their whole load as well, so even a forced strategy falls back on bands a while."""
        self._retreat_rounds_left = max(0, self._retreat_rounds_left - 1)
        if self.cells and all(end_ms % cell.timing.round_ms for cell in self.cells.values()):
            return  # the rest of the mesh is speaking at every tick, which says nothing for the sites
        failed = self.awaited_ms(end_ms, doubted) > 0
        self._failures = max(0.0, self._failures + (1 if failed else -SITE_FAILURES_FORGIVEN))
        if self._failures >= SITE_FAILURES:
            self._retreat_rounds_left = RETREAT_ROUNDS * 2 ** min(self._retreats, 6)
            self._failures, self._retreats = 0, self._retreats + 1
            self.run([])

    def is_time_to_place(self, usage: Usage, changed: bool) -> bool:
        """Once a round. Weighing sites takes seconds, so a search that keeps finding none is made more
        rarely, unless the load has grown since. Duties are bulky, so no first site is set up in a rush."""
        changed |= self._count_round(usage)
        changed &= bool(self.cells) or not np.isnan(usage.sizes.bulk).all()  # nor before any size is known
        self._rounds_unplaced += 1
        has_grown = usage.load_bits > GROWN_LOAD * self._placed_for_bits and not self._look_rounds_left
        gap = REPLACE_ROUNDS if self.cells else self._search_gap
        is_due = (has_grown or self._rounds_unplaced >= gap) and bool(self.cells or usage.is_steady)
        if self.in_retreat or not (changed or is_due):
            return False
        is_news = self.cells or changed or has_grown
        self._search_gap = REPLACE_ROUNDS if is_news else min(2 * gap, RAREST_REPLACE_ROUNDS)
        self._rounds_unplaced, self._placed_for_bits = 0, usage.load_bits
        return True

    def _count_round(self, usage: Usage) -> bool:
        """Starts a look if one is due. True if one has just ended, so that there is news to plan with."""
        sources = sources_of(list(self._serving), len(self._deployment.stations))
        surged = usage.take_surges()[sources].any()
        if self._look_rounds_left:
            self._look_rounds_left -= 1
            return not self._look_rounds_left
        self._rounds_unseen = self._rounds_unseen + 1 if self._serving else 0
        between = BURST_ROUNDS_BETWEEN_LOOKS if usage.is_bursting(sources) else ROUNDS_BETWEEN_LOOKS
        if surged or self._rounds_unseen >= between:
            self._rounds_unseen, self._look_rounds_left = 0, LOOK_ROUNDS
        return False

    def run(self, cells: list[Cell]) -> None:
        """A cell that has not changed keeps its id, so its nodes need not be told again."""
        old = self.cells
        self.cells = {
            next((number for number, kept in old.items() if kept == cell), 0)
            or self._rollout.next_serial(): cell
            for cell in cells
        }
        self._expect(self._rollout.round_ms)
        # Duties of version 0 are left from before the base restarted, and have to be replaced.
        if self.cells == old and all(version for version, _ in self._rollout.duties.values()):
            return
        self._retired = {number: cell for number, cell in old.items() if number not in self.cells}
        self._took_ms = {}
        self._serving &= {join for cell in cells for join in cell.joins}
        duties = duties_of(self._deployment, self.cells, self._rollout.slots)
        for station in sorted({*duties, *self._rollout.duties}):
            self._rollout.set_duty(station, encode_duty(duties.get(station, [])))

    def begin_round(self, end_ms: int, doubted: np.ndarray) -> None:
        self._sifted = {key: value for key, value in self._sifted.items() if key[1] > end_ms - KEPT_MS}
        self._sent_bits = Counter({key: bits for key, bits in self._sent_bits.items() if key in self._sifted})
        round_ms, self._end_ms = end_ms - self._end_ms, end_ms
        self._expect(round_ms)
        self._took_ms = {
            round_ms: self._took_ms[round_ms] for round_ms in sorted(self._took_ms)[-TIMED_ROUNDS:]
        }
        if all(doubted[station] for station in self._rollout.uninstalled):
            self._serving = {join for cell in self.cells.values() for join in cell.joins}

    def _expect(self, round_ms: int) -> None:
        """No battery news comes with a site's claims, so the tree is only as well balanced as this is right.
        The rest of the mesh may have shorter rounds than the sites."""
        cells = []
        for number, cell in self.cells.items():
            sent = [
                bits
                for (of, end_ms), bits in self._sent_bits.items()
                if of == number and end_ms < self._end_ms
            ]
            share = min(1, round_ms / cell.timing.round_ms)
            bits = np.mean(sent) * cell.firings if sent else cell.outbound_bits
            cells.append(replace(cell, inside_mj=share * cell.inside_mj, outbound_bits=share * float(bits)))
        self.inside_mj, self.sifted = traffic_of(cells, len(self._deployment.stations))

    def depends_on(self, stations: list[int]) -> bool:
        """Whether a site, or a route to one, runs through any of these stations."""
        return any(
            not {*c.holders, *c.toward_site.values()}.isdisjoint(stations) for c in self.cells.values()
        )

    def span_of(self, topic: Topic) -> tuple[int, int] | None:
        """That a sifted claim's readings are from, or None if the cell is unknown."""
        cell = self.cells.get(topic.cell) or self._retired.get(topic.cell)
        return cell.timing.span(topic.end_ms) if cell else None

    def record(self, now_ms: int, claim: Claim, station: int) -> None:
        """This settles the source's pairs, so its readings must be in the ledger by now."""
        topic = claim.topic
        cell = self.cells.get(topic.cell) or self._retired[topic.cell]
        self._took_ms[topic.end_ms] = now_ms - topic.end_ms
        self._sent_bits[topic.cell, topic.end_ms] += SIFTED_CLAIM_BITS + (
            claim.series.length if claim.series else 0
        )
        nobody = np.zeros((2, len(self._deployment.stations)), bool)
        self._sifted.setdefault((topic.cell, topic.end_ms), (cell, nobody))[1][topic.side, station] = True

    def latest_round_ms(self, join: Join, end_ms: int) -> int:
        """Sites keep to their own rounds, even while the rest of the mesh speaks at every tick."""
        rounds_ms = [
            cell.timing.round_ms for cell in self.cells.values() if join in self.sited and join in cell.joins
        ]
        return end_ms - end_ms % rounds_ms[0] if rounds_ms else end_ms

    def joined(self, join: Join, end_ms: int) -> Iterator[Joined]:
        for (_, round_end_ms), (cell, sifted) in self._sifted.items():
            if 0 <= round_end_ms - end_ms < cell.timing.round_ms and join in cell.joins:
                stored_side = cell.stored_sides[cell.joins.index(join)]
                yield sifted[stored_side], sifted[1 - stored_side]

    def overdue_ms(self, end_ms: int) -> int:
        """Sites mostly close early. Claims that are this late have probably died with a relay."""
        took_ms = [ms for round_ms, ms in self._took_ms.items() if round_ms < end_ms]
        return int(SLOW_ROUND * max(took_ms)) + STALL_MS if len(took_ms) > 1 else NEVER

    def awaited_ms(self, end_ms: int, doubted: np.ndarray) -> int:
        """How long after the round's end the last site that has yet to report will close, or 0."""
        waits = [0]
        for number, cell in self.cells.items():
            if (
                cell.joins[0] in self._serving
                and end_ms % cell.timing.round_ms == 0
                and cell.timing.span(end_ms)
            ):
                _, sifted = self._sifted.get((number, end_ms), (cell, np.zeros((2, len(doubted)), bool)))
                if not all(
                    (sifted[side] | doubted)[list(members)].all() for side, members in enumerate(cell.sources)
                ):
                    waits.append(cell.timing.close_ms)
        return max(waits)
