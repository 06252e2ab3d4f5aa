"""How large a source's digest of one window is. The figures were fitted to runs: see
journal/decisions/digests.md."""

import math
from functools import lru_cache

import numpy as np

from meshjoin.deployment import NARROW_BITS
from meshjoin.digest import SUM
from meshjoin.net.pools import Budget
from meshjoin.node.source import answer_bytes
from meshjoin.planner.season import MARGIN, Profile
from meshjoin.planner.slices import eager_tables
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block, Pairs
from meshjoin.wire.digest_code import REMEMBERED_ROUNDS

PRESENCE_BITS, COUNT_BITS = 0.5, 1.5
RECENT_VALUE_BITS, FRESH_VALUE_BITS = 3.0, 7.0  # beside the window before's, or only a neighbour's
STEP_BITS, ROW_COUNT_BITS = 2.0, 2.2  # for each row of a bag
FRESH_RESULT_BITS, FRESH_PAIR_BITS = 4.0, 7.0  # of a source, and for each partner that a result may name
USUAL_VALUES = 600  # that a column takes in a season, where these figures hold
BITS_PER_HELD_BYTE = 2.2
BURST_MS, BAG_MARGIN = 900_000, 2
DISTINCT_TIMES, DISTINCT_POWER = (
    1.3,
    0.65,
)  # n readings of one column have about 1.3 n ** 0.65 distinct values


def digest_bits(workload: Workload, block: Block, side: int, window_ms: int, hop_rounds: float) -> float:
    """On a link. `hop_rounds` is how many rounds lie between two windows' ends."""
    form, rows = workload.join(block).forms[side], _rows(workload, block, side, window_ms)
    finer_bits = math.log2(_fineness(workload, block.tables[side]))
    value_bits = finer_bits + (RECENT_VALUE_BITS if hop_rounds <= REMEMBERED_ROUNDS else FRESH_VALUE_BITS)
    sum_bits = math.log2(_readings(workload, block, side, window_ms) / rows)
    folded_bits = sum(value_bits + sum_bits * (fold == SUM) for _, fold in form.folded)
    if not form.keys:
        return PRESENCE_BITS + COUNT_BITS * form.is_counted + folded_bits
    keys_bits = STEP_BITS + FRESH_VALUE_BITS * (len(form.keys) - 1) + finer_bits * len(form.keys)
    row_bits = keys_bits + ROW_COUNT_BITS * form.is_counted + folded_bits
    return PRESENCE_BITS + RECENT_VALUE_BITS + value_bits + rows * row_bits


def slices_bits(workload: Workload, profile: Profile, slice_ms: int, round_ms: int) -> np.ndarray:
    """By [snapshot, station]: those that go all the way to the base, in the mean round."""
    block, bits, rounds = profile.join.block, np.zeros(profile.matches.shape), slice_ms / round_ms
    for side, table in enumerate(block.tables if slice_ms else ()):
        is_sliced = profile.passes[side] & (profile.matches | (table in eager_tables(block)))
        bits = np.maximum(bits, is_sliced * digest_bits(workload, block, side, slice_ms, rounds) / rounds)
    return bits


def fresh_result_bits(profile: Profile) -> np.ndarray:
    """By [snapshot, station]: what one window's results take on the way to the base, if every link has
    forgotten the window before. Otherwise only their changes are sent."""
    join, bits = profile.join, FRESH_RESULT_BITS * np.logical_or(*profile.passes)
    if isinstance(join.block.result, Pairs):
        partners = np.bincount(join.left, minlength=len(join.sources))[join.indexes]
        bits += FRESH_PAIR_BITS * partners * profile.sends
    return bits


def digests_fit(workload: Workload, block: Block, window_ms: int) -> bool:
    """Whether a source's fits an answer even in a burst, and a relay can hold those of a source's
    partners."""
    join, settings = workload.join(block), workload.deployment.settings
    budget, held_bytes = Budget.of(settings.hardware.ram_bytes), 0.0
    for side, others in enumerate((join.right, join.left) if join.has_bags else ()):
        bursting_ms = window_ms + min(window_ms, BURST_MS) * (settings.tables[block.tables[side]].burst - 1)
        most_bits = 8 * answer_bytes(budget.queue_bytes, settings.radio.frame_bytes)
        if BAG_MARGIN * digest_bits(workload, block, side, bursting_ms, math.inf) > most_bits:
            return False
        each_bytes = digest_bits(workload, block, side, window_ms, math.inf) / BITS_PER_HELD_BYTE
        held_bytes += each_bytes * np.bincount(others).max(initial=0)
    return bool(held_bytes <= budget.tuples_bytes)


def _rows(workload: Workload, block: Block, side: int, window_ms: int) -> float:
    keys, readings = len(workload.join(block).forms[side].keys), _readings(workload, block, side, window_ms)
    distinct = DISTINCT_TIMES * readings**DISTINCT_POWER * _fineness(workload, block.tables[side])
    return min(readings, distinct**keys)


def _readings(workload: Workload, block: Block, side: int, window_ms: int) -> float:
    return max(window_ms / workload.deployment.settings.tables[block.tables[side]].period_ms, 1)


@lru_cache(maxsize=64)
def _fineness(workload: Workload, name: str) -> float:
    """How many times more values than USUAL_VALUES a table's widest column takes."""
    tables = workload.deployment.settings.tables
    if name not in workload.deployment.history:
        return 2.0 ** (max(column.bits for column in tables[name].columns) - NARROW_BITS)
    margin = workload.season.margin[workload.directory[list(tables).index(name)]].max(initial=0)
    return max(float(margin) / MARGIN / USUAL_VALUES, 1)
