"""What lending could spare, and what it would add: the operands that await a lender, and their sizes."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from meshjoin.node.lendable import smaller_operand
from meshjoin.planner.digest_sizes import digest_bits
from meshjoin.planner.load import Observed, full_bits, leads_of, rows_of
from meshjoin.planner.ways import BlockKey, Placement
from meshjoin.planner.workload import Workload
from meshjoin.query.boxes import Boxes
from meshjoin.wire.plan import Mode

MOST_STATIONS = 2_000  # the search for loans keeps a number for every two


class Operands(NamedTuple):
    """One kind, such as tuples or one join's digests: each is held until it has met all its partners."""

    holder: np.ndarray  # by pair, like the next
    partner: np.ndarray
    bits: np.ndarray  # by station, in the mean round


@dataclass(frozen=True)
class Offer:
    """What lending could spare, and what it adds. Arrays are by station."""

    may_lend: np.ndarray
    operands: list[Operands]
    lent_bits: np.ndarray  # in the mean round
    rows: list[tuple[np.ndarray, float]]  # the lenders of one partial aggregate, and its bits
    frequency: float  # the share of rounds in which loans are sent


def offer_of(
    workload: Workload, placed: Mapping[BlockKey, Placement], round_ms: int, observed: Observed
) -> Offer | None:
    """None if nobody can lend."""
    names, size = list(workload.deployment.settings.tables), len(observed.spoke)
    in_mesh = [each for each in dict.fromkeys(placed.values()) if each.mode >= Mode.MATCHES]
    tables = ([names.index(name) for name in each.block.tables] for each in in_mesh)
    table = smaller_operand(tables, [len(each) for each in workload.directory])
    if table is None or size > MOST_STATIONS:
        return None
    name = names[table]
    if any(each.hold or (each.mode == Mode.BAND and name in each.block.tables) for each in placed.values()):
        return None
    sums_ms = [p.hop_ms for p in in_mesh if p.mode == Mode.TOTALS and set(p.block.tables) == {name}]
    joins = [each for each in in_mesh if len(each.block.tables) == 2]
    served = [
        each
        for each in joins
        if each.block.tables.count(name) == 1 and all(ms > round_ms and each.hop_ms % ms for ms in sums_ms)
    ]
    if not served:
        return None
    is_active = observed.spoke | leads_of(workload, placed)
    may_lend = is_active & np.isin(np.arange(size), workload.directory[table])
    series_bits = np.where(
        np.isnan(observed.series_bits), full_bits(workload.deployment, round_ms), observed.series_bits
    )
    free_bits = series_bits * (observed.shipped_bits < series_bits / 2)  # or they go all the way in any case
    lent_bits, held, tupled, operands = np.zeros(size), np.zeros(size), [], []
    for each in joins:
        join, hop_rounds = workload.join(each.block), each.hop_ms / round_ms
        for side, ends in enumerate(((join.left, join.right), (join.right, join.left))):
            chance = _chance_to_pass(workload, each, side, observed) * is_active
            if not each.advance_ms:
                held = np.maximum(held, chance)
                tupled.append((*ends, chance))
                continue
            bits = chance * digest_bits(workload, each.block, side, each.window_ms, hop_rounds) / hop_rounds
            lent_bits += bits
            if each in served and each.block.tables[side] != name:
                operands.append(Operands(*ends, bits))
    if any(not each.advance_ms for each in served):
        usual = (
            np.column_stack([own, other])[(2 * chance >= held)[own] & ~may_lend[own]]
            for own, other, chance in tupled
        )
        holder, partner = np.unique(np.concatenate(list(usual)), axis=0).T
        operands.append(Operands(holder, partner, held * free_bits))
    frequency = min(round_ms / min(each.hop_ms for each in served), 1)
    # Beside its tuple, most of a source's digests can be worked out.
    lent_bits = np.maximum.reduce([lent_bits, held * series_bits, observed.shipped_bits])
    return Offer(may_lend, operands, lent_bits, list(_rows(workload, served, name, round_ms)), frequency)


def _chance_to_pass(workload: Workload, each: Placement, side: int, observed: Observed) -> np.ndarray:
    """By station. The base sees few values, so it is at least what history shows while its partners pass."""
    join, profile = workload.join(each.block), workload.profile(each.block)
    passes, woken, chance = profile.passes[side], profile.woken[side], np.zeros(len(observed.spoke))
    usual = (passes & woken).sum() / max(woken.sum(), 1)
    passes_now = join.may_pass(side, Boxes(observed.values, observed.values), join.stations)
    chance[join.stations] = np.maximum(passes_now, usual) * profile.members[side]
    return chance


def _rows(
    workload: Workload, served: list[Placement], name: str, round_ms: int
) -> Iterator[tuple[np.ndarray, float]]:
    """A lender's group gets a row in the host's branch too."""
    for each in served:
        if each.mode >= Mode.FLAGS and each.block.tables[getattr(each.block.result, "side", 0) % 2] == name:
            rows = rows_of(workload, each)
            for group in (*rows.groups, *rows.apart[:, None]):
                yield group, rows.bits * round_ms / each.hop_ms
