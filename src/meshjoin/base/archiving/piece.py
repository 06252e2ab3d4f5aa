"""One span of one table, while its readings are being fetched: as for a question that needs them all."""

from collections.abc import Mapping

import numpy as np

from meshjoin.base.archiving.coverage import Coverage, without
from meshjoin.base.evidence.views import Spans, outside
from meshjoin.base.past.recall import IntakeFor, Recall
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.deployment import Deployment
from meshjoin.query.boxes import Readings
from meshjoin.store.store import Store

ASKED_AT_ONCE = 16  # a source that has waited for long would be served before live windows
PATIENCE = 40  # turns, of two seconds or more, in which a source that is asked sends nothing new


class Piece:
    def __init__(
        self,
        deployment: Deployment,
        store: Store,
        span: tuple[int, int],
        gaps: Mapping[int, Spans],
        intake_for: IntakeFor,
    ) -> None:
        """`gaps` are by index, and lie within the span."""
        self.span, self._gaps, self._deployment = span, gaps, deployment
        sources = np.isin(np.arange(len(deployment.stations)), [*gaps])
        self.recall = Recall(deployment, store, span, sources, intake_for)
        self._ledger = self.recall.evidence.ledger
        self._waiting = dict.fromkeys(sorted(gaps), (tuple[tuple[int, int], ...](), 0))
        """By index: what it lacked at its last turn, and for how many turns it has."""
        self.given_up = list[int]()

    def needs(self, may_ask: np.ndarray) -> Needs:
        """Of the next few sources. With none, the piece is as whole as it can be for now."""
        needs: Needs = {}
        for index, (before, turns) in [*self._waiting.items()]:
            if len(needs) == ASKED_AT_ONCE:
                break
            lacking = tuple(next(filter(None, (self._unseen(index, [gap]) for gap in self._gaps[index])), ()))
            self._waiting[index] = lacking, (turns := turns + 1 if lacking == before else 0)
            if lacking and may_ask[index] and turns < PATIENCE:
                needs[index] = Need(lacking[0][0], lacking[-1][1], frozenset())
            else:
                del self._waiting[index]
                self.given_up += [index] * bool(lacking and may_ask[index])
        return needs

    def harvest(self) -> tuple[Readings, Coverage]:
        """All that is known within the gaps, even where more may come."""
        home, lost, left_out = {}, {}, {}
        for index, gaps in self._gaps.items():
            node, done = self._deployment.stations[index].node, without(gaps, self._unseen(index, gaps))
            lost[node] = self._unseen(index, done, is_lost=True)
            home[node] = without(done, lost[node])
            if others := without([self.span], gaps):
                left_out[index] = others
        readings = outside(self._ledger.readings(*self.span, sorted(self._gaps)), left_out)
        return readings, Coverage().joined(Coverage(home, lost))

    def _unseen(self, index: int, spans: Spans, is_lost: bool = False) -> Spans:
        unseen = (each for span in spans for each in self._ledger.unseen(index, *span))
        return [each[:2] for each in unseen if each.lost == is_lost]
