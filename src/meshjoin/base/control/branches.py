"""What came out of each of the base's branches, for `explain`. Nothing is steered or proved by it.

A branch is all of the tree that lies behind one of the base's neighbours. No node reports what passes through
it, which would cost frames. So the base can measure a branch only by the batches that leave it: which sources
they cover, and which readings, digests and results they still hold.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.evidence.rounds import Coverage, Ran
from meshjoin.deployment import BASE, Deployment
from meshjoin.wire.plan import NO_WINDOW

SPARE_ROUNDS = 2  # for which a round is kept after the next like it was due


class Delivery(NamedTuple):
    """One batch that came unasked."""

    neighbour: int  # the station that handed it over, or BASE if it was put aside while the base started
    coverage: Coverage


class Branches:
    def __init__(self) -> None:
        self._rounds: dict[int, list[Delivery]] = {}  # by their ends
        self._kept_until_ms: dict[int, int] = {}

    def note(self, neighbour: int, coverage: Coverage) -> None:
        """A round is kept until each window that ended in it has ended again."""
        end_ms, round_ms = coverage.end_ms, coverage.end_ms - coverage.start_ms
        if end_ms not in self._rounds:
            due = (ran.window for ran in set(coverage.blocks.values()) if _is_due(ran, coverage))
            advance_ms = max((window.advance_ms for window in due), default=0)
            self._kept_until_ms[end_ms] = end_ms + advance_ms + SPARE_ROUNDS * round_ms
            for old_ms in [at_ms for at_ms, until_ms in self._kept_until_ms.items() if until_ms < end_ms]:
                del self._rounds[old_ms], self._kept_until_ms[old_ms]
        self._rounds.setdefault(end_ms, []).append(Delivery(neighbour, coverage))

    def latest(self, query_id: int, until_ms: int) -> tuple[Delivery, ...]:
        """Of the last round, up to that end, in which the mesh had all the query's blocks to work on."""
        for end_ms in sorted((at_ms for at_ms in self._rounds if at_ms <= until_ms), reverse=True):
            if found := tuple(each for each in self._rounds[end_ms] if _serves(each.coverage, query_id)):
                return found
        return ()


def describe_branches(
    deployment: Deployment, deliveries: Sequence[Delivery], query_id: int, is_source: np.ndarray
) -> list[dict[str, Any]]:
    """The busiest first. A source that a detour has brought through two branches counts in both."""
    sources, described = set(np.flatnonzero(is_source).tolist()), list[dict[str, Any]]()
    for neighbour in sorted({each.neighbour for each in deliveries}):
        covered, readings, digests, results = set[int](), set[int](), set[int](), 0
        for batch in (each.coverage for each in deliveries if each.neighbour == neighbour):
            covered |= sources.intersection(batch.covered)
            readings |= sources.intersection(batch.covered).difference(batch.quiet)
            digests.update(*(own for (key, _), own in batch.bounds.items() if key[0] == query_id))
            results += sum(len(rows) for (key, _), rows in batch.results.items() if key[0] == query_id)
        if covered:
            node = None if neighbour == BASE else deployment.stations[neighbour].node
            counts = {"covered": len(covered), "readings": len(readings), "digests": len(digests)}
            described.append({"node": node, **counts, "results": results})
    return sorted(described, key=lambda branch: -branch["covered"])


def _serves(coverage: Coverage, query_id: int) -> bool:
    own = [ran for key, ran in coverage.blocks.items() if key[0] == query_id]
    return bool(own) and all(_is_due(ran, coverage) for ran in own)


def _is_due(ran: Ran, coverage: Coverage) -> bool:
    round_ms = coverage.end_ms - coverage.start_ms
    return ran.window == NO_WINDOW or bool(ran.window.due(round_ms, coverage.end_ms))
