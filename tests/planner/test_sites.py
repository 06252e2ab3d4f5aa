import numpy as np
import pytest

from meshjoin.deployment import BASE
from meshjoin.planner.duties import duties_of
from meshjoin.planner.energy import score
from meshjoin.planner.operands import Operands, round_mj
from meshjoin.planner.sites import Siter
from meshjoin.planner.strategy import Shape
from tests.planner.twins import ROUND_MS, measured, twins


def siter(join="two regions", gauge_pace=1.0, shunned=(), **point):
    mesh, demand = measured(twins(join, **point), gauge_pace)
    return mesh, demand, Siter(Operands(mesh, [demand], ROUND_MS), np.ones(mesh.size), shunned)


def kinds(mesh, stations):
    return {mesh.deployment.stations[station].kind for station in stations}


@pytest.mark.parametrize("join", ["two regions", "200 m"])
@pytest.mark.parametrize("shape", Shape)
def test_every_pair_meets_in_exactly_one_cell_and_has_a_route_to_its_site(join, shape):
    mesh, demand, planner = siter(join)
    for cells in planner.layouts(shape):
        for gauge, probe in zip(demand.join.left.tolist(), demand.join.right.tolist(), strict=True):
            assert sum(gauge in cell.sources[0] and probe in cell.sources[1] for cell in cells) == 1
        for cell in cells:
            for station in (*cell.sources[0], *cell.sources[1]):
                for _ in cell.toward_site:
                    onward = cell.toward_site.get(station, station)
                    assert onward == station or (onward != BASE and mesh.quality[station, onward])
                    station = onward
                assert station == cell.holders[0]


def test_the_smaller_operand_is_stored_and_the_roles_swap_when_it_bursts():
    for gauge_pace, stored in ((1, "rain"), (20, "soil")):
        mesh, _, planner = siter(gauge_pace=gauge_pace)
        assert all(kinds(mesh, cell.sources[0]) == {stored} for cell in planner.sketch(Shape.CENTROID))


def test_a_site_stands_with_the_larger_operand():
    mesh, _, planner = siter()
    [cell] = planner.sketch(Shape.CENTROID)
    to_stored, to_routed = (mesh.distances[cell.holders[0], list(side)].mean() for side in cell.sources)
    assert to_routed < to_stored / 2


def test_a_path_is_as_long_as_the_stored_operand_needs():
    def holders(gauge_pace):
        mesh, _, planner = siter(gauges=8, probes=90, ram_bytes=4096, gauge_pace=gauge_pace)
        path = planner.sketch(Shape.PATH)[0]
        assert not path.overflows and all(
            map(mesh.quality.__getitem__, zip(path.holders, path.holders[1:], strict=False))
        )
        return len(path.holders)

    assert (holders(1), holders(10)) == (2, 3)


def test_a_centroid_that_overflows_is_priced_for_sending_the_routed_operand_on():
    [roomy], [tight] = (
        siter(gauges=20, probes=28, times_faster=2, ram_bytes=ram)[2].sketch(Shape.CENTROID)[:1]
        for ram in (32_768, 4_608)
    )
    assert tight.overflows and not roomy.overflows
    assert tight.outbound_bits > 2 * roomy.outbound_bits


def test_a_cell_splits_when_a_burst_would_overflow_its_site():
    calm, burst = (
        siter("200 m", gauges=60, probes=120, ram_bytes=16_384, times_faster=times)[2].sketch(Shape.CENTROID)
        for times in (1, 10)
    )
    assert max(len(cell.sources[0]) for cell in burst) < max(len(cell.sources[0]) for cell in calm)


def test_routes_that_are_planned_with_care_spare_the_hottest_node():
    mesh, _, planner = siter()
    best = min(score(round_mj(mesh, cells)) for cells in planner.layouts(Shape.CENTROID))
    assert best < 0.8 * score(round_mj(mesh, planner.sketch(Shape.CENTROID)))


def test_cells_are_cut_to_hear_alike_however_their_partners_lie():
    cells = siter("200 m", gauges=24, probes=72)[2].layouts(Shape.CENTROID)[-1]
    heard = [len(cell.sources[0]) + len(cell.sources[1]) for cell in cells]
    assert len(heard) == 4 and max(heard) <= 1.1 * np.mean(heard)


def test_hurried_routes_take_less_time_to_the_same_sites():
    mesh, demand, planner = siter("200 m", gauges=8, probes=24)
    operands, cells = Operands(mesh, [demand], ROUND_MS), planner.layouts(Shape.CENTROID)[-1]
    hurried = planner.hurried(cells)
    slow_ms, quick_ms = (max(sum(operands.needed_ms(c, among)) for c in among) for among in (cells, hurried))
    assert quick_ms < slow_ms and [c.holders for c in hurried] == [c.holders for c in cells]


def test_a_shunned_node_neither_holds_nor_relays():
    [cell] = siter()[2].sketch(Shape.PATH)
    down = {*cell.holders, max(cell.toward_site.values())}
    for cells in siter(shunned=down)[2].layouts(Shape.PATH):
        assert all(down.isdisjoint({*cell.holders, *cell.toward_site.values()}) for cell in cells)


@pytest.mark.parametrize(("join", "columns"), [("two regions", 0), ("200 m", 2)])
def test_a_site_keeps_static_columns_only_where_some_of_its_sources_do_not_pair(join, columns):
    mesh, _, planner = siter(join)
    cell = planner.sketch(Shape.CENTROID)[0]
    [role] = duties_of(mesh.deployment, {1: cell}, range(mesh.size))[cell.holders[0]]
    assert {len(row) for row in role.hold.statics.values()} == {columns}
