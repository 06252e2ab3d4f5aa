"""Chooses where each group of queries is joined: at the base behind bands, or on a site."""

from collections.abc import Collection, Sequence

import numpy as np

from meshjoin.planner.demand import Demand, with_bounds
from meshjoin.planner.duties import duties_of, fits
from meshjoin.planner.energy import full_bits, score, spread_mj
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.sites import Cell, Siter, grouped
from meshjoin.planner.strategy import Shape
from meshjoin.query.join import Join

MOVE_IF_CHEAPER = 0.9  # moving costs orders, so the other place has to be clearly better
WASTE_WORTH_A_LOOK = 2.0  # a site cannot win unless the base is sent this many times what matches


def place(
    mesh: Mesh,
    demands: Sequence[Demand],
    round_ms: int,
    price: np.ndarray,
    forced: Shape | None,
    sited: Collection[Join] = (),
    shunned: Collection[int] = (),
) -> list[Cell]:
    """The cells to run. A query that is in none is joined at the base. `sited` are in cells now."""
    deployment, bits = mesh.deployment, full_bits(mesh.deployment, round_ms)
    cells: list[Cell] = []
    at_base, taken = list(demands), set[int]()
    for group in grouped(demands, round_ms):
        others = [demand for demand in at_base if not any(demand is member for member in group)]
        sent = np.maximum.reduce([demand.sends for demand in group]) @ bits
        matched = np.maximum.reduce([demand.matches for demand in group]) @ bits
        if not forced and sent <= WASTE_WORTH_A_LOOK * matched + bits.max():
            continue
        siter = Siter(mesh, group, round_ms, price, shunned)
        sitings = [siter.plan(shape, set(taken)) for shape in ([forced] if forced else Shape)]
        best = sitings[0]
        if not forced:
            scores = [score(siting.spent_mj(mesh, with_bounds(others, bits))) for siting in sitings]
            best = sitings[int(np.argmin(scores))]
            inertia = 1 / MOVE_IF_CHEAPER if group[0].join in sited else MOVE_IF_CHEAPER
            if min(scores) > inertia * score(spread_mj(mesh, with_bounds(at_base, bits))):
                continue
        trial = dict(enumerate([*cells, *best.cells], start=1_000))
        if best.cells and fits(deployment, duties_of(deployment, trial, range(mesh.size, 2 * mesh.size))):
            cells += best.cells
            at_base = others
            taken.update(holder for cell in best.cells for holder in cell.holders)
    return cells
