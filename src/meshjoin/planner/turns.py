"""Relays that take turns: a few heavy branches at a time, in place of many that share the load evenly.

Where joins end in totals, most bits near the base can be operands whose partners lie in another branch.
Fewer branches part fewer pairs, but their relays would soon be the first to die. So a tree is priced as if it
stood for only one *turn*. Its relays may then be hot, as long as they are relieved once they have worn.

A change of relay costs orders, and unequal wear costs up to a turn's energy. So turns grow with the root of
the time over which both are spread. The journal's `turns.md` has the measurements.
"""

import math
from dataclasses import replace
from random import Random
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Settings
from meshjoin.net.pools import Budget
from meshjoin.planner.energy import frame_bits
from meshjoin.planner.load import Load
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths
from meshjoin.planner.tree import USABLE_ETX, Tree

TURN_ROUNDS = 8, 40  # at first, and at most
TURN_SOFTNESS = 0.6
ORDER_MJ = 24.0  # that a move must gain in a turn
REPAID_SHARE = 0.75  # of a turn, within which the moves together must repay their dispatch
FORESEEN_ROUNDS = 20  # of wear, that are taken to be on their way until they have been seen
LEAST_FRAMES = 2  # of tuples that reach the base unmet in a round. With fewer, turns cost more than they save
HEAVY_WAVE_FRAMES = 16  # that a relay must be able to take in whole
DEAREST = 16  # relays, for which a way out is sought after each round
HANDOVER_SHARE = 0.4  # of an order's price: a stand-in's few neighbours share one dispatch


class Turn(NamedTuple):
    rounds: float
    burden_mj: np.ndarray  # by index: its wear, for each round of the turn

    @property
    def least_gain_mj(self) -> float:
        return ORDER_MJ / self.rounds

    @property
    def repaid_rounds(self) -> float:
        return REPAID_SHARE * self.rounds


def turns_pay(load: Load, settings: Settings) -> bool:
    radio, budget = settings.radio, Budget.of(settings.hardware.ram_bytes)
    return (
        load.unmet_bits >= LEAST_FRAMES * frame_bits(radio)
        and budget.reassembly_bytes // 3 >= HEAVY_WAVE_FRAMES * radio.payload_bytes
    )


def all_held(load: Load) -> Load:
    """The base sees the values of only those tuples that reach it, so at first it takes the rest for dry."""
    holding = sum(1 << index for index, partners in enumerate(load.partners) if partners)
    return replace(load, holding=holding, tuple_bits=max(load.tuple_bits, load.wet_tuple_bits))


def next_turn(mesh: Mesh, energy_mj: np.ndarray, spent_mj: np.ndarray) -> Turn:
    """Until there is wear to go by, the nodes at each distance from the base are taken to share what those
    spend now. Otherwise nothing would show that the base's few neighbours are scarce."""
    hops = depths(np.array(mesh.shortest)).clip(0, None)
    counts = np.bincount(hops).clip(1, None)
    shared_mj, worn_mj = (np.bincount(hops, each) / counts for each in (energy_mj, spent_mj))
    seen_rounds = worn_mj.max() / max(shared_mj.max(), 1e-9)
    rounds = float(np.clip(math.sqrt(seen_rounds), *TURN_ROUNDS))
    return Turn(rounds, (spent_mj + max(FORESEEN_ROUNDS - seen_rounds, 0) * shared_mj[hops]) / rounds)


def relieve(tree: Tree, mesh: Mesh, least_gain_mj: float, random: Random) -> float:
    """Takes load off the dearest relays, however far out. Returns how much the objective has fallen."""
    dearest = np.argsort(-tree.price, kind="stable")[:DEAREST].tolist()
    gain_mj = sum(_hand_over(tree, mesh, node, HANDOVER_SHARE * least_gain_mj) for node in dearest)
    below = [child for node in dearest for child in tree.children(node)]
    gain_mj += tree.improve([*below, *dearest], least_gain_mj)
    return gain_mj + tree.reroute(random.sample(below, min(len(below), DEAREST)), least_gain_mj)


def _hand_over(tree: Tree, mesh: Mesh, relay: int, order_mj: float) -> float:
    """Gives its heaviest branch to the best stand-in beside it, if any gains. Its other children, and the
    relay itself, may follow. So the same partners still meet, which no single move would achieve."""
    if not (children := tree.children(relay)) or (above := tree.parent[relay]) == NO_PARENT:
        return 0.0
    near, allowed, best_mj, best = mesh.usable(USABLE_ETX), tree.allowed_depth, 0.0, list[tuple[int, int]]()
    for stand_in in (each for each in near[children[0]] if each != relay and tree.may_relay(each)):
        for onward in (each for each in (above, tree.parent[above]) if each in near[stand_in]):
            undo = list[tuple[int, int]]()
            rise_mj = tree.shift(stand_in, onward, order_mj, undo)
            rise_mj += tree.shift(children[0], stand_in, order_mj, undo)
            for each in (*tree.children(relay), relay) if rise_mj < math.inf else ():
                if stand_in in near[each]:
                    rise_mj += min(tree.shift(each, stand_in, HANDOVER_SHARE * order_mj, undo, most_mj=0), 0)
            if rise_mj < best_mj and tree.depth <= allowed:
                best_mj, best = rise_mj, [(each, tree.parent[each]) for each, _ in undo]
            tree.force(undo[::-1])
    tree.force(best)
    return len(best) * order_mj - best_mj
