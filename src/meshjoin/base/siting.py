"""The cells that are joined inside the mesh: installing them, and keeping what their sites have proved.

A query leaves the care of bands only once every node of its cells has confirmed its duty. A site's
word covers exactly the sources that it has sent a SIFTED claim for. All other pairs stay unsettled,
and go the slow way.
"""

from collections.abc import Iterator

import numpy as np

from meshjoin.base.proof import Joined
from meshjoin.base.rollout import Rollout
from meshjoin.deployment import Deployment
from meshjoin.planner.duties import duties_of
from meshjoin.planner.sites import Cell
from meshjoin.query.join import Join
from meshjoin.wire.duty import encode_duty
from meshjoin.wire.messages import Claim

KEPT_MS = 900_000  # after this, a window that is still open is settled from the sources' logs instead


class Siting:
    def __init__(self, deployment: Deployment, rollout: Rollout) -> None:
        self.cells: dict[int, Cell] = {}
        self.sited: set[Join] = set()
        self._deployment = deployment
        self._rollout = rollout
        self._retired: dict[int, Cell] = {}  # whose claims may still be on their way
        self._sifted: dict[
            tuple[int, int], tuple[Cell, np.ndarray]
        ] = {}  # by cell and round: [side, station]

    def run(self, cells: list[Cell]) -> None:
        """A cell that has not changed keeps its id, so its nodes need not be told again."""
        old = self.cells
        self.cells = {
            next((number for number, kept in old.items() if kept == cell), 0)
            or self._rollout.next_serial(): cell
            for cell in cells
        }
        self._retired = {number: cell for number, cell in old.items() if number not in self.cells}
        self.sited &= {join for cell in cells for join in cell.joins}
        duties = duties_of(self._deployment, self.cells, self._rollout.slots)
        for station in sorted({*duties, *self._rollout.duties}):
            self._rollout.set_duty(station, encode_duty(duties.get(station, [])))

    def begin_round(self, end_ms: int, doubted: np.ndarray) -> None:
        self._sifted = {key: value for key, value in self._sifted.items() if key[1] > end_ms - KEPT_MS}
        if all(doubted[station] for station in self._rollout.uninstalled):
            self.sited = {join for cell in self.cells.values() for join in cell.joins}

    def depends_on(self, stations: list[int]) -> bool:
        """Whether a site, or a route to one, runs through any of these stations."""
        return any(
            not {*c.holders, *c.toward_site.values()}.isdisjoint(stations) for c in self.cells.values()
        )

    def record(self, claim: Claim, station: int) -> tuple[int, int] | None:
        """Returns the span that the claim's readings are from, or None if the cell is unknown."""
        topic = claim.topic
        cell = self.cells.get(topic.cell) or self._retired.get(topic.cell)
        span = cell.timing.span(topic.end_ms) if cell else None
        if cell and span:
            nobody = np.zeros((2, len(self._deployment.stations)), bool)
            self._sifted.setdefault((topic.cell, topic.end_ms), (cell, nobody))[1][topic.side, station] = True
        return span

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

    def awaited_ms(self, end_ms: int, doubted: np.ndarray) -> int:
        """How long after the round's end the last site that has yet to report will close, or 0."""
        waits = [0]
        for number, cell in self.cells.items():
            if (
                cell.joins[0] in self.sited
                and end_ms % cell.timing.round_ms == 0
                and cell.timing.span(end_ms)
            ):
                _, sifted = self._sifted.get((number, end_ms), (cell, np.zeros((2, len(doubted)), bool)))
                if not all(
                    (sifted[side] | doubted)[list(members)].all() for side, members in enumerate(cell.sources)
                ):
                    waits.append(cell.timing.close_ms)
        return max(waits)
