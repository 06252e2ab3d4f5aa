"""Asks relays to replay the batches that never reached the base, before their sources are asked one by one.

For each round that is lacking, it takes the tree as it then was, and finds the highest relays of whose
subtrees nothing came. A relay that has nothing to give, or does not answer, is passed over for those below
it. Whatever is still lacking in the end is left to ordinary requests.
"""

from collections import Counter
from collections.abc import Callable, Mapping

import numpy as np

from meshjoin.base.backfill.needs import Needs
from meshjoin.deployment import BASE
from meshjoin.node.recorder import FEWEST_SOURCES, KEPT_ROUNDS
from meshjoin.planner.mesh import NO_PARENT, depths
from meshjoin.wire.messages import Order

MOST_TRIES = 2  # for one relay and round
SLACK_ROUNDS = 4  # that a replay may take to begin, before the oldest batch is overwritten
MOSTLY = 4  # times as many of a subtree's sources must be lacking as have come


class Replays:
    def __init__(self, covered: Callable[[int], set[int]], restored: list[int] | None) -> None:
        """`covered` gives the stations in the batches of the round that ended then. The tree that was
        `restored` stands for the rounds before this life."""
        self._covered, self._restored = covered, restored
        self._trees: dict[int, list[int]] = {}  # by the end of each round
        self._tries = Counter[tuple[int, int]]()  # by relay, and the end of a round
        self._asked: dict[int, range] = {}  # by relay: the ends of the rounds that it was last asked for
        self._round_ms = self._end_ms = 0

    def begin_round(self, end_ms: int, round_ms: int, parent: list[int] | None) -> None:
        self._end_ms, self._round_ms, oldest_ms = end_ms, round_ms, end_ms - KEPT_ROUNDS * round_ms
        self._trees = {ms: tree for ms, tree in self._trees.items() if ms > oldest_ms}
        self._tries = Counter({key: count for key, count in self._tries.items() if key[1] > oldest_ms})
        if parent:
            self._trees[end_ms] = parent

    def plan(self, needs: Needs, reachable: np.ndarray) -> tuple[dict[int, Order], set[int]]:
        """The orders, and the sources that should wait for what those will bring."""
        round_ms, oldest_ms = self._round_ms, self._end_ms - (KEPT_ROUNDS - SLACK_ROUNDS) * self._round_ms
        recent = {s: need for s, need in needs.items() if reachable[s] and need.start_ms >= oldest_ms}
        spans, waiting = dict[int, tuple[int, int]](), set[int]()
        for end_ms in (
            range(oldest_ms + round_ms, self._end_ms, round_ms) if len(recent) >= FEWEST_SOURCES else ()
        ):
            lacking = {s for s, need in recent.items() if need.start_ms < end_ms <= need.end_ms}
            for relay, sources in self._relays(end_ms, lacking, reachable).items():
                first_ms, last_ms = spans.get(relay, (end_ms - round_ms,) * 2)
                spans[relay] = first_ms, end_ms if last_ms == end_ms - round_ms else last_ms
                waiting |= sources
        return {relay: Order(replay=span) for relay, span in spans.items()}, waiting

    def note_sent(self, orders: Mapping[int, Order]) -> None:
        for relay, order in orders.items():
            if order.replay:
                self._asked[relay] = range(order.replay[0], order.replay[1] + 1, self._round_ms)[1:]
                self._tries.update((relay, end_ms) for end_ms in self._asked[relay])

    def note_replayed(self, relay: int, end_ms: int) -> None:
        """It has none of the earlier rounds that are still lacking, and the later ones may not have
        fitted."""
        for asked_ms in self._asked.get(relay, ()):
            self._tries[relay, asked_ms] = MOST_TRIES * (asked_ms <= end_ms)

    def note_nothing(self, relay: int) -> None:
        for asked_ms in self._asked.pop(relay, ()):
            self._tries[relay, asked_ms] = MOST_TRIES

    def _relays(self, end_ms: int, lacking: set[int], reachable: np.ndarray) -> dict[int, set[int]]:
        """Each with the lacking sources of its subtree."""
        parent = self._trees.get(end_ms, self._restored)
        if parent is None or len(lacking) < FEWEST_SOURCES:
            return {}
        covered = self._covered(end_ms)
        if len(lacking := lacking - covered) < FEWEST_SOURCES:
            return {}
        counts = np.zeros((len(parent), 2), int)
        counts[list(lacking), 0] = counts[list(covered), 1] = 1
        outward = [
            s for s in np.argsort(depths(np.array(parent)), kind="stable").tolist() if parent[s] != NO_PARENT
        ]
        for station in reversed(outward):
            counts[parent[station]] += counts[station]
        is_worth_it = reachable & (counts[:, 0] >= np.maximum(FEWEST_SOURCES, MOSTLY * counts[:, 1]))
        relay_of, found = dict[int, int](), dict[int, set[int]]()
        for station in outward:
            if parent[station] in relay_of:
                relay_of[station] = relay_of[parent[station]]
            elif is_worth_it[station] and station != BASE and self._tries[station, end_ms] < MOST_TRIES:
                relay_of[station], found[station] = station, set()
        for station in lacking & relay_of.keys():
            found[relay_of[station]].add(station)
        return found
