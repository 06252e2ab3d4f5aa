"""What the base measures of its branches, as `explain` shows it."""

from meshjoin.base.control.branches import Branches
from meshjoin.base.evidence.rounds import Coverage, Ran
from meshjoin.wire.plan import Mode, Window
from tests.stories.mesh import FLAGS, STORM, columns_of, line_of, query


def measured(mesh, name="flags"):
    return mesh.base.desk.begin_explaining(mesh.simulation.now_ms, name)()["measured"]


def branch(node, covered, readings=0, digests=0, results=0):
    return {"node": node, "covered": covered, "readings": readings, "digests": digests, "results": results}


def in_a_storm(mesh, until_s=410):
    mesh.measure(**STORM)
    return mesh.run_to(until_s)


def test_of_partners_that_meet_in_a_branch_only_the_result_comes_out():
    mesh = line_of("base", "relay", "rain", "soil").running(FLAGS, strategy="path")
    assert measured(mesh)["branches"] == [branch(1, covered=1)], "one of the two is dormant"
    heard = measured(in_a_storm(mesh))
    assert (heard["round_end_ms"], heard["branches"]) == (390_000, [branch(1, covered=2, results=1)])


def test_partners_in_two_branches_come_out_as_digests():
    mesh = columns_of("base", "rain soil").with_links({(1, 2): 0, (2, 1): 0}).running(FLAGS, strategy="path")
    assert measured(in_a_storm(mesh))["branches"] == [branch(1, 1, digests=1), branch(2, 1, digests=1)]


def test_a_join_at_the_base_brings_out_digests_or_readings_and_no_result():
    for strategy, out in (("at-base", {"digests": 2}), ("filter-only", {"readings": 2})):
        mesh = line_of("base", "relay", "rain", "soil").running(FLAGS, strategy=strategy)
        assert measured(in_a_storm(mesh))["branches"] == [branch(1, covered=2, **out)]


def test_a_source_that_has_crashed_is_in_the_estimate_but_is_not_measured():
    mesh = line_of("base", "relay", "rain", "soil").running(FLAGS, strategy="filter-only")
    mesh.fault("crash", 3)
    plan = in_a_storm(mesh).base.desk.begin_explaining(410_000, "flags")()
    assert plan["measured"]["branches"] == [branch(1, covered=1, readings=1)]
    assert sum(len(operand["sources"]) for operand in plan["operands"]) == 2


def test_another_querys_sources_and_results_are_not_counted():
    near, far = (
        query(name, select="DISTINCT r.node", where=f"r.mm > 8 AND r.x {where}")
        for name, where in (("near", "< 500"), ("far", "> 500"))
    )
    mesh = line_of("base", "rain", "soil", *["relay"] * 3, "rain", "soil").running(near, far, strategy="path")
    assert measured(in_a_storm(mesh), "far")["branches"] == [branch(1, covered=2, results=1)]


def test_a_long_window_is_measured_in_the_round_in_which_it_ended():
    long = query("flags", select="DISTINCT r.node", size_s=180)
    mesh = line_of("base", "relay", "rain", "soil").running(long, strategy="path")
    heard = measured(in_a_storm(mesh, until_s=710))
    assert (heard["round_end_ms"], heard["branches"]) == (540_000, [branch(1, covered=2, results=1)])


def test_a_round_is_not_shown_while_its_wave_is_still_coming():
    mesh = in_a_storm(columns_of("base", "rain soil").with_links({(1, 2): 0, (2, 1): 0}).running(FLAGS))
    mesh.run_until(lambda: mesh.base.controller.statistics.spoke_ms.max() == 420_000)
    assert measured(mesh)["round_end_ms"] == 390_000


def test_only_the_rounds_that_some_query_may_ask_for_are_kept():
    branches = Branches()
    blocks = {(1, 0): Ran(Mode.FILTER), (2, 0): Ran(Mode.FLAGS, Window(3_600_000, 3_600_000))}
    for end_ms in range(30_000, 10_000_000, 30_000):
        branches.note(1, Coverage(end_ms - 30_000, end_ms, blocks, (1,), (), {}, {}))
    assert [each.coverage.end_ms for each in branches.latest(2, 10_000_000)] == [7_200_000]
    assert [each.coverage.end_ms for each in branches.latest(1, 9_900_000)] == [7_200_000]
