"""Turns cells into what each node must be told: routes, filters, and the sites' predicate code."""

from collections.abc import Mapping, Sequence

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.node.cells import ROLE_BYTES
from meshjoin.node.pools import Budget
from meshjoin.planner.operands import Cell
from meshjoin.planner.strategy import Shape
from meshjoin.query.algebra import conjunction, disjunction, on_left
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.model import TRUE, Expr
from meshjoin.wire.duty import Feed, Hold, Match, Role, encode_duty

LARGE_CELL_ID = 1_000


def duties_of(
    deployment: Deployment, cells: Mapping[int, Cell], slots: Sequence[int]
) -> dict[int, list[Role]]:
    """By station index."""
    duties: dict[int, list[Role]] = {}
    for number, cell in cells.items():
        feeds, holds = _feeds(cell), _holds(deployment, cell, slots)
        for station in sorted({*cell.toward_site, *feeds, *holds}):
            onward = cell.toward_site.get(station)
            toward_site = None if onward is None else deployment.stations[onward].node
            role = Role(number, cell.timing, toward_site, feeds.get(station, ()), holds.get(station))
            duties.setdefault(station, []).append(role)
    return duties


def fits(deployment: Deployment, cells: Sequence[Cell]) -> bool:
    """Whether every node has room for its duty, whatever ids and slots are given out."""
    size, room_bytes = len(deployment.stations), Budget.of(deployment.settings.hardware.ram_bytes).duty_bytes
    duties = duties_of(deployment, dict(enumerate(cells, start=LARGE_CELL_ID)), range(size, 2 * size))
    return all(len(encode_duty(roles)) + len(roles) * ROLE_BYTES <= room_bytes for roles in duties.values())


def _feeds(cell: Cell) -> dict[int, tuple[Feed, ...]]:
    feeds: dict[int, tuple[Feed, ...]] = {}
    for operand, sources in enumerate(cell.sources):
        sided = zip(cell.joins, cell.stored_sides, strict=True)
        wanted = disjunction(*(on_left(join.query.own[side ^ operand]) for join, side in sided))
        columns = static_columns_of(wanted)
        code = compile_predicate(wanted, columns)
        for station in sources:
            feed = Feed(operand, code, cell.joins[0].static_row(station, columns))
            feeds[station] = (*feeds.get(station, ()), feed)
    return feeds


def _predicate(join: Join, stored_side: int, cell: Cell) -> Expr:
    """Where every pair of the cell passes the static part, the site needs neither it nor its columns."""
    stored, routed = cell.sources
    ends = (join.left, join.right)[:: 1 - 2 * stored_side]
    pairs = (np.isin(ends[0], stored) & np.isin(ends[1], routed)).sum()
    static = TRUE if pairs == len(stored) * len(routed) else join.query.static
    return conjunction(*join.query.own, join.query.joint, static)


def _holds(deployment: Deployment, cell: Cell, slots: Sequence[int]) -> dict[int, Hold]:
    relevant = [
        (join.query, _predicate(join, side, cell), side)
        for join, side in zip(cell.joins, cell.stored_sides, strict=True)
        if cell.serves(join)
    ]
    columns = static_columns_of(*(predicate for _, predicate, _ in relevant))
    matches = tuple(
        Match(compile_predicate(predicate, columns), side == 0, query.size_ms, query.advance_ms)
        for query, predicate, side in relevant
    )
    sources = sorted({*cell.sources[0], *cell.sources[1]})
    statics = {slots[station]: cell.joins[0].static_row(station, columns) for station in sources}
    share_bytes = Budget.of(deployment.settings.hardware.ram_bytes).tuples_bytes
    hold = Hold(matches, statics, len(cell.sources[1]), share_bytes)
    nodes = [deployment.stations[station].node for station in cell.holders]
    if cell.shape == Shape.REGION:
        hub = hold._replace(members=tuple(nodes[1:]))
        return {cell.holders[0]: hub} | {station: hold._replace(hub=nodes[0]) for station in cell.holders[1:]}
    successors = [*nodes[1:], None]
    return {station: hold._replace(successor=s) for station, s in zip(cell.holders, successors, strict=True)}
