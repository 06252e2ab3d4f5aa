"""How large a source's digest of one window is. The figures were fitted to runs: see
journal/decisions/digests.md."""

import math

import numpy as np

from meshjoin.digest import SUM
from meshjoin.net.pools import Budget
from meshjoin.node.digests import own_digests_bytes
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block
from meshjoin.wire.digest_code import REMEMBERED_ROUNDS

PRESENCE_BITS, COUNT_BITS = 0.5, 1.5
RECENT_VALUE_BITS, FRESH_VALUE_BITS = 3.0, 7.0  # beside the window before's, or only a neighbour's
STEP_BITS, ROW_COUNT_BITS = 2.0, 2.2  # for each row of a bag
DISTINCT_TIMES, DISTINCT_POWER = (
    1.3,
    0.65,
)  # n readings of one column have about 1.3 n ** 0.65 distinct values


def digest_rows(workload: Workload, block: Block, side: int, window_ms: int) -> float:
    keys, readings = len(workload.join(block).forms[side].keys), _readings(workload, block, side, window_ms)
    return min(readings, (DISTINCT_TIMES * readings**DISTINCT_POWER) ** keys)


def digest_bits(workload: Workload, block: Block, side: int, window_ms: int, hop_rounds: float) -> float:
    """On a link. `hop_rounds` is how many rounds lie between two windows' ends."""
    form, rows = workload.join(block).forms[side], digest_rows(workload, block, side, window_ms)
    value_bits = RECENT_VALUE_BITS if hop_rounds <= REMEMBERED_ROUNDS else FRESH_VALUE_BITS
    sum_bits = math.log2(_readings(workload, block, side, window_ms) / rows)
    folded_bits = sum(value_bits + sum_bits * (fold == SUM) for _, fold in form.folded)
    if not form.keys:
        return PRESENCE_BITS + COUNT_BITS * form.is_counted + folded_bits
    row_bits = STEP_BITS + FRESH_VALUE_BITS * (len(form.keys) - 1) + ROW_COUNT_BITS * form.is_counted
    return PRESENCE_BITS + RECENT_VALUE_BITS + value_bits + rows * (row_bits + folded_bits)


def digests_fit(workload: Workload, block: Block, window_ms: int) -> bool:
    """Whether a node has room for two such digests of its own, and a relay for those of a source's
    partners."""
    join, pool_bytes = (
        workload.join(block),
        Budget.of(workload.deployment.settings.hardware.ram_bytes).tuples_bytes,
    )
    sizes = [
        2 + form.width * (1 + digest_rows(workload, block, side, window_ms))
        for side, form in enumerate(join.forms)
    ]
    partners = [np.bincount(stations).max(initial=0) for stations in (join.right, join.left)]
    return not join.has_bags or bool(
        2 * max(sizes) <= own_digests_bytes(pool_bytes) and np.dot(sizes, partners) <= pool_bytes
    )


def _readings(workload: Workload, block: Block, side: int, window_ms: int) -> float:
    return max(window_ms / workload.deployment.settings.tables[block.tables[side]].period_ms, 1)
