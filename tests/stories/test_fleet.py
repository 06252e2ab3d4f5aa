"""Nodes are added, moved, retired and replaced while the mesh runs, in a storm."""

from dataclasses import replace

import pytest

from meshjoin.base.history.history import History
from meshjoin.base.past.questions import Asked
from meshjoin.base.store import Edit
from meshjoin.scenario.model import Fault
from tests.stories.fleets import Depot
from tests.stories.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, complete, deployment_of, query, summary

SITES = summary(
    "sites",
    "SELECT n.site, count(*) AS n, max(r.mm) AS most FROM nodes n LEFT JOIN rain r USING (node) GROUP BY 1",
)
WEST = query("west", select="r.site, count(*) AS pairs", where="r.mm > 8 AND s.site < 'p' GROUP BY r.site")
SLIDING = summary(
    "sliding",
    "SELECT r.node AS gauge, r.ts AS rain_ts, s.x, s.node AS probe, s.ts AS soil_ts FROM rain r JOIN soil s "
    "ON ST_DWithin(r.pos, s.pos, 200) WHERE r.mm > 8 AND s.saturation >= 95",
    "HOPPING (SIZE 3 MINUTES, ADVANCE BY 1 MINUTE)",
)
EVERY_KIND = FLASH_FLOOD, FLAGS, TOTAL, SITES, WEST, SLIDING
GAUGE, PROBE, FAR_GAUGE, FAR_PROBE, SPARE_GAUGE, SPARE_PROBE = 3, 4, 5, 6, 7, 8
"""Each gauge is within 200 m of each probe."""


def valley(*spares, seconds=600):
    deployment = deployment_of("base", "relay relay", "rain soil", "rain soil rain soil", seconds=seconds)
    existing = (s for s in deployment.stations if s.node <= FAR_PROBE or s.node in spares)
    stations = (replace(s, static={"site": "mnop"[s.node % 4]}) for s in existing)
    return Depot(replace(deployment, stations=tuple(stations)), spares).noisy(9)


def stormy(mesh, *queries, **options):
    mesh.running(*queries, **options).measure(**STORM)
    return mesh.run_to(310)


def pairs(mesh, window_s):
    """Of a gauge and a probe, in the last word on that window of the flash flood query."""
    last = [report for report in mesh.reports(window_s) if report.query == "flash_flood"][-1]
    return {(row["gauge"], row["probe"]) for row in mesh.archive.rows(last, whole_window=True).to_pylist()}


def test_a_dead_node_makes_windows_incomplete_until_it_is_retired():
    mesh = stormy(valley(), FLASH_FLOOD)
    mesh.fault("crash", FAR_PROBE)
    change = mesh.run_to(400).edit("retire", FAR_PROBE)
    mesh.run_to(640)
    assert change.from_ms == 520_000
    assert mesh.story_of(510) == [(18, {FAR_PROBE: "unreachable"})]
    assert mesh.story_of(540) == [complete(rows=18)]
    assert FAR_PROBE not in [node["node"] for node in mesh.status()["nodes"]]
    mesh.keeps_every_promise()


@pytest.mark.slow
def test_an_earlier_window_is_revised_with_the_fleet_that_it_had():
    mesh = stormy(valley(), FLASH_FLOOD)
    mesh.fault("sleep", FAR_PROBE, for_s=300)
    mesh.run_to(400).edit("move", GAUGE, x=330, y=0)
    mesh.edit("retire", FAR_PROBE)
    mesh.run_to(560).fault("crash", 0, for_s=5)
    mesh.run_to(800)
    assert [missing for _, missing in mesh.story_of(360)] == [{FAR_PROBE: "unreachable"}, {}]
    assert pairs(mesh, 360) == {
        (gauge, probe) for gauge in (GAUGE, FAR_GAUGE) for probe in (PROBE, FAR_PROBE)
    }
    assert pairs(mesh, 660) == {(GAUGE, PROBE), (FAR_GAUGE, PROBE)}
    mesh.keeps_every_promise()


def test_a_node_that_is_added_joins_from_the_stated_window_and_in_the_mesh():
    mesh = stormy(valley(SPARE_PROBE), FLASH_FLOOD)
    mesh.switch_on(SPARE_PROBE)
    mesh.edit("add", SPARE_PROBE, kind="soil", x=540, y=30)
    mesh.run_to(600)
    assert pairs(mesh, 450) - pairs(mesh, 420) == {(GAUGE, SPARE_PROBE), (FAR_GAUGE, SPARE_PROBE)}
    assert {report.status for report in mesh.reports()} == {"complete"}
    assert mesh.node(SPARE_PROBE).collection.parent is not None
    assert mesh.archive.joining_in_mesh() >= {mesh.base.catalog.latest("flash_flood").id}
    mesh.keeps_every_promise()


@pytest.mark.slow
@pytest.mark.parametrize("node", [GAUGE, PROBE, FAR_GAUGE, FAR_PROBE])
def test_a_retired_node_that_still_runs_is_in_no_total_and_stands_for_none(node):
    mesh = stormy(valley(), TOTAL, strategy="path")
    mesh.edit("retire", node)
    mesh.run_to(600)
    assert [mesh.answers(window_s)[0][0][0][0] for window_s in (420, 450, 540)] == [36, 18, 18]
    assert not mesh.has_reached_base(node, 480, 570)
    mesh.keeps_every_promise()


def test_a_node_that_is_carried_elsewhere_finds_new_partners_and_a_new_way_home():
    relay, rain, probe, far_rain = 1, 2, 3, 5
    deployment = deployment_of("base", "relay", "rain soil", "relay", "rain", seconds=720)
    mesh = Depot(deployment).with_links({(probe, far_rain): 0.85, (far_rain, probe): 0.85})
    mesh.running(FLASH_FLOOD, until_s=0)

    def link(neighbour, delivers):
        mesh.set_link(probe, neighbour, delivers)
        mesh.set_link(neighbour, probe, delivers)

    link(far_rain, 0)
    mesh.run_to(240).measure(**STORM)
    mesh.run_to(310).fault("crash", probe, for_s=60)
    for neighbour in (relay, rain, 4):
        link(neighbour, 0)
    link(far_rain, 0.85)
    mesh.run_to(370).edit("move", probe, x=900, y=0)
    mesh.run_to(700)
    assert (pairs(mesh, 270), pairs(mesh, 510)) == ({(rain, probe)}, {(far_rain, probe)})
    assert (mesh.story_of(600), mesh.parent_of(probe)) == ([complete(rows=9)], far_rain)


@pytest.mark.slow
@pytest.mark.parametrize("strategy", ["auto", "path", "at-base", "ship-all"])
@pytest.mark.parametrize("fault", [None, "crash", "rollback", "wipe"])
def test_every_kind_of_query_is_exact_through_a_day_in_the_field(strategy, fault):
    """The spares come out of order, and the base is struck between two changes, before either applies."""
    mesh = stormy(valley(SPARE_GAUGE, SPARE_PROBE, seconds=900), *EVERY_KIND, strategy=strategy)
    mesh.switch_on(SPARE_PROBE)
    mesh.edit("replace", PROBE, by=SPARE_PROBE)
    mesh.run_to(347).edit("move", FAR_GAUGE, x=600, static={"site": "a new name"})
    if fault:
        mesh.simulation.inject(Fault(349_000, 360_000, fault, (0,), back_ms=30_000))
    mesh.run_to(455).switch_on(SPARE_GAUGE)
    mesh.base.edit_fleet(455_000, [Edit("add", SPARE_GAUGE, "rain", x=540, y=20), Edit("retire", 1)])
    mesh.run_to(661).edit("add", PROBE, kind="soil", x=360, y=10, static={"site": "o"})
    mesh.run_to(700).edit("retire", GAUGE)
    mesh.keeps_every_promise()
    assert len(mesh.archive.fleet_changes()) == 5
    assert pairs(mesh, 900) == {(FAR_GAUGE, FAR_PROBE)} | {
        (SPARE_GAUGE, p) for p in (PROBE, FAR_PROBE, SPARE_PROBE)
    }


def test_a_question_about_the_past_has_the_fleet_of_its_start():
    mesh = stormy(valley(SPARE_GAUGE), FLAGS)
    mesh.switch_on(SPARE_GAUGE)
    mesh.edit("replace", GAUGE, by=SPARE_GAUGE)
    mesh.run_to(520)
    spans_ms = (360_000, 420_000), (400_000, 460_000), (430_000, 490_000)
    asked = [mesh.base.past.ask(520_000, Asked("SELECT DISTINCT node FROM rain", *span)) for span in spans_ms]
    mesh.run_to(720)
    answers = [sorted(mesh.archive.answer_to(question.id)["node"].to_pylist()) for question in asked]
    assert answers == [[GAUGE, FAR_GAUGE], [GAUGE, FAR_GAUGE], [FAR_GAUGE, SPARE_GAUGE]]
    assert [bool(question.warning) for question in asked] == [False, True, False]


def test_what_a_quiet_gauge_measured_is_bounded_by_the_threshold_that_it_then_had():
    deployment = deployment_of("base", "rain")
    stations = tuple(replace(station, static={"most": 8}) for station in deployment.stations)
    over = summary("over", "SELECT node, ts FROM rain WHERE mm > most")
    mesh = Depot(replace(deployment, stations=stations)).running(over, strategy="filter-only")
    mesh.run_to(310).edit("move", 1, static={"most": 3})
    history = History(mesh.run_to(600).archive)
    bands = [history.spans([1], start_ms, start_ms + 30_000)[1][0].unseen for start_ms in (270_000, 540_000)]
    assert [high for ((_, high),) in bands] == [80, 30]


def test_a_new_battery_is_full_from_then_on_and_touches_no_query():
    mesh = stormy(valley(), FLASH_FLOOD)

    def left_j(node):
        return next(each["battery_j"] for each in mesh.status()["nodes"] if each["node"] == node)

    mesh.run_to(600)
    before = left_j(1), left_j(2)
    mesh.edit("battery", 1)
    assert before[0] < left_j(1) == 21_600 and left_j(2) == before[1]
    mesh.edit("battery", GAUGE, battery_j=40_000)
    mesh.fault("crash", 0, for_s=1)
    mesh.run_to(610)
    assert (left_j(GAUGE), len(mesh.archive.queries())) == (40_000, 1)
    mesh.keeps_every_promise()
