"""Nodes that are added, moved and retired while a mesh runs, in virtual time."""

from dataclasses import replace

import duckdb
import pyarrow as pa
import pytest

from meshjoin.alarms.records import open_alarms
from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.base.evidence.heirs import Heirs
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.base.fleet_change import propose
from meshjoin.base.past.questions import Asked
from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Table
from meshjoin.emulator.board import MESHJOIN
from meshjoin.node.program import Node
from meshjoin.planner.placement import keyed_blocks
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.fleet_edits import Edits
from meshjoin.wire.plan import Mode
from tests.support.fleet import FIRST, WHOLE, change
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, Mesh, summary
from tests.support.wired import Wired

BESIDE = summary("beside", "SELECT r.node, r.ts, n.node AS other FROM rain r JOIN nodes n ON n.x >= r.x")
COUNT = summary(
    "counted", "SELECT n.node, count(s.ts) FROM nodes n LEFT JOIN soil s USING (node) GROUP BY ALL"
)
ROLLING = summary(
    "rolling",
    "SELECT node, count(*) FROM soil GROUP BY node",
    "HOPPING (SIZE 3 MINUTES, ADVANCE BY 1 MINUTE)",
)
LONG = "HOPPING (SIZE 6 MINUTES, ADVANCE BY 2 MINUTES)"
PANES = summary("panes", "SELECT count(*), sum(saturation + x) FROM soil", LONG)
WET = summary(
    "wet",
    "SELECT DISTINCT r.node, s.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) "
    "WHERE r.mm > 8 AND s.saturation >= 95",
    LONG,
)
PAIRS = """FROM rain r JOIN soil s ON (r.x - s.x) ** 2 + (r.y - s.y) ** 2 <= 200 ** 2
WHERE r.mm > 8 AND s.saturation >= 95"""
TRUTHS = {
    "flash_flood": f"SELECT r.node, r.ts, r.mm, s.node, s.ts {PAIRS}",
    "flags": f"SELECT DISTINCT r.node {PAIRS}",
    "total": f"SELECT count(*), sum(r.mm + s.saturation) {PAIRS}",
    "beside": "SELECT r.node, r.ts, n.node FROM rain r JOIN nodes n ON n.x >= r.x",
    "counted": "SELECT n.node, count(s.ts) FROM nodes n LEFT JOIN soil s USING (node) GROUP BY ALL",
    "panes": "SELECT count(*), sum(saturation + x) FROM soil",
    "wet": f"SELECT DISTINCT r.node, s.node {PAIRS}",
    "rolling": "SELECT node, count(*) FROM soil GROUP BY node",
}


def truth(mesh, report, stations, left_ms):
    db = duckdb.connect()
    db.register("nodes", pa.Table.from_pylist([{"node": s.node, "x": s.x, "y": s.y} for s in stations]))
    for kind, column in ("rain", "mm"), ("soil", "saturation"):
        traces = {
            s.node: mesh.simulation.world.motes[s.node].sensor.trace for s in stations if s.kind == kind
        }
        rows = [
            {"node": node, "ts": int(ts), "v": int(value)}
            for node, trace in traces.items()
            for ts, [value] in zip(trace.ts, trace.values, strict=True)
            if report.window_start <= ts < left_ms.get(node, report.window_end)
        ]
        db.register(f"raw_{kind}", pa.Table.from_pylist(rows))
        db.sql(f"CREATE VIEW {kind} AS SELECT *, v * 0.1 AS {column} FROM raw_{kind} JOIN nodes USING (node)")
    return sorted(db.sql(TRUTHS[report.query]).fetchall())


@pytest.mark.parametrize(
    ("strategy", "queries", "is_rough"),
    [
        ("auto", (FLASH_FLOOD, FLAGS, TOTAL, BESIDE, COUNT, ROLLING), True),
        ("auto", (FLAGS, TOTAL, PANES), False),
        ("auto", (FLAGS, WET), True),
        ("at-base", (FLASH_FLOOD, WET), False),
    ],
)
def test_each_window_is_of_the_fleet_that_there_was_for_it(strategy, queries, is_rough):
    mesh = Mesh(WHOLE).noisy(3).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.running(*queries, strategy=strategy).measure(**STORM)
    added, far, home = WHOLE.stations[:5:-1], replace(WHOLE.stations[5], x=900), WHOLE.stations[5]
    changes = {
        400: (
            lambda fleet: [fleet.add(s.node, s.kind, (s.x, s.y)) for s in added],
            {s.node: s for s in added},
        ),
        700: (lambda fleet: fleet.retire(4), {4: None}),
        731: (lambda fleet: fleet.move(5, (far.x, far.y)), {5: far}),
        1_112: (lambda fleet: fleet.move(5, (home.x, home.y)), {5: home}),
    }
    for at_s, (how, _) in changes.items():
        if is_rough and at_s > 1_000:
            mesh.run_to(830).fault("crash", 4)
        change(mesh.run_to(at_s), how)
        if is_rough:
            mesh.base.kill_base()
            mesh.base.start_base(1000 * at_s)
    archive = Published(mesh.simulation.store_path, mesh.run_to(1_800).base.base.deployment)
    reports = archive.reports(limit=1 << 30)
    for entry in mesh.base.base.catalog.running:
        ends_ms = [report.window_end for report in reports if report.query == entry.record.name]
        assert ends_ms == list(range(ends_ms[0], 1_740_001, entry.query.advance_ms))
    for report in reports:
        fleet = {station.node: station for station in FIRST.stations}
        for at_s, (_, changed) in changes.items():
            fleet |= changed if report.window_end >= 1000 * (at_s + 120) else {}
        table = archive.rows(report, whole_window=True)
        rows = [tuple(v for k, v in row.items() if k != "provisional") for row in table.to_pylist()]
        left_ms = {}
        if report.query != "beside" and report.window_start < 700_000 and not fleet[4]:
            fleet[4], left_ms = FIRST.stations[4], {4: 700_000}
        assert not (report.missing or report.excluded or report.gaps or report.provisional_rows), report
        assert report.status == "complete" and report.final, report
        assert report.reported_at - report.window_end <= 60_000, report
        assert sorted(rows) == truth(mesh, report, list(filter(None, fleet.values())), left_ms), report
    assert not mesh.base.base.store.read(open_alarms)
    assert 4 not in [node["node"] for node in mesh.base.base.catalog_api.status(1_800_000)["nodes"]]


def test_a_change_adds_a_few_bytes_to_the_plan_and_leaves_other_queries_alone():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.running(FLAGS, TOTAL, PANES).measure(**STORM)
    before, rain = mesh.run_to(400).base.base.controller.log, WHOLE.stations[7]
    changed = change(mesh, lambda fleet: fleet.add(rain.node, rain.kind, (rain.x, rain.y)))
    assert changed.first_windows_ms == {"flags": 510_000, "total": 510_000}
    after = mesh.run_to(600).base.base.controller.log
    assert after.startswith(before) and 0 < len(after) - len(before) < 50


def test_an_id_is_never_used_again_and_a_column_keeps_its_type():
    deployment = replace(
        FIRST, stations=tuple(replace(each, static={"height": 5}) for each in FIRST.stations)
    )
    (fleet := Edits(deployment, 9)).retire(5)
    for node, kind, cells in (
        (5, "soil", {}),
        (6, "snow", {}),
        (6, "soil", {"height": "5.5"}),
        (6, "soil", {"z": "1"}),
    ):
        with pytest.raises(ScenarioError):
            fleet.add(node, kind, (0, 0), cells)
    with pytest.raises(ScenarioError, match="from any other"):
        fleet.move(4, (0, 90_000))
    fleet.add(6, "soil", (1, 2), {"height": "7"})
    changed = with_changes(deployment, [(1, FLEET, 9, fleet.lookup)])
    assert changed.stations[5:] == tuple(fleet.stations.values()) and changed.stations[6].static == {
        "height": 7
    }
    (again := Edits(changed, 10)).add(6, "soil", (1, 2), {"height": "7"})
    again.retire(5)
    assert not again.stations


def rows_by_end(mesh, name):
    archive = Published(mesh.simulation.store_path, mesh.base.base.deployment)
    reports = [report for report in archive.reports(limit=1 << 30) if report.query == name]
    assert all(report.status == "complete" for report in reports)
    tables = {report.window_end // 1000: archive.rows(report, whole_window=True) for report in reports}
    return {end_s: [next(iter(row.values())) for row in table.to_pylist()] for end_s, table in tables.items()}


def test_a_gauge_that_is_installed_in_mid_window_and_then_carried_elsewhere_leaves_none_incomplete():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.switched_on_late(7, at_s=600).running(
        summary("taken", "SELECT count(*) FROM rain WHERE node = 7", LONG)
    )
    change(mesh.run_to(620), lambda fleet: fleet.add(7, "rain", (540, 10)))
    mesh.run_to(900)
    for other in range(7):
        for link in (7, other), (other, 7):
            mesh.set_link(*link, 0.85 * (other == 0))
    change(mesh, lambda fleet: fleet.move(7, (-180, 0)))
    counts = rows_by_end(mesh.run_to(1_230), "taken")
    assert counts == {600: [0], 720: [0], 840: [24], 960: [36], 1_080: [36], 1_200: [36]}
    assert mesh.base.base.controller.parent[-1] == 0


def test_a_question_is_about_the_fleet_of_its_time():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing")).running(FLAGS)
    change(mesh.run_to(400), lambda fleet: fleet.retire(4))
    past = mesh.run_to(600).base.base.past
    ids = [
        past.ask(600_000, Asked("SELECT DISTINCT node FROM soil", ms - 30_000, ms)).id
        for ms in (510_000, 520_000)
    ]
    mesh.run_to(700)
    assert [(past.get(each).state, past.get(each).rows) for each in ids] == [("complete", 2), ("complete", 1)]


def test_a_new_battery_is_full_and_stays_on_record_through_a_restart():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing")).running(FLAGS)
    used_j = mesh.run_to(400).base.base.batteries.used_j(400_000)
    assert not change(mesh, lambda fleet: fleet.fit_battery(3, 30_000)).first_windows_ms
    mesh.base.kill_base()
    mesh.base.start_base(400_000)
    assert used_j[3] > 0.1
    assert mesh.base.base.batteries.used_j(400_000) == pytest.approx([*used_j[:3], 0, *used_j[4:]], abs=0.001)
    assert mesh.base.base.catalog_api.status(400_000)["nodes"][2]["battery_j"] == 30_000


def without_soil(settings):
    return replace(settings, tables={"rain": settings.tables["rain"]})


class OldFirmware(Node):
    def __init__(self, station, settings, *arguments):
        super().__init__(station, settings if station.kind == "soil" else without_soil(settings), *arguments)


class OnlyRain(Wired):
    def __init__(self, _, *arguments, **options):
        first = replace(WHOLE, settings=without_soil(WHOLE.settings), stations=WHOLE.stations[:4])
        super().__init__(first, *arguments, **options)


def test_nodes_join_a_table_that_they_were_not_made_for_and_a_wider_one_changes_no_stored_reading():
    software = replace(MESHJOIN, node=f"{__name__}:OldFirmware", base=f"{__name__}:OnlyRain")
    mesh = Mesh(WHOLE).noisy(3).with_software(software)
    mesh.running(
        summary("pairs", "SELECT a.mm, a.node, a.ts, b.node, b.ts FROM rain a JOIN rain b ON a.mm < b.mm")
    )
    mesh.measure(**STORM)
    before = rows_by_end(mesh.run_to(400), "pairs")
    wind = Table("wind", 60_000, 1, (Column("speed", 4, 1), Column("bearing", 3, 0)))

    def add_tables(fleet):
        fleet.add_table(wind)
        fleet.add_table(WHOLE.settings.tables["soil"])
        fleet.add(4, "soil", (360, 10))

    change(mesh, add_tables)
    assert mesh.base.submit(400_000, TOTAL).admitted
    totals, after = rows_by_end(mesh.run_to(680), "total"), rows_by_end(mesh, "pairs")
    assert totals == {570: [9], 600: [9], 630: [9], 660: [9]} and mesh.node(3)._source._plan.nodes == [3, 4]
    assert (
        any(before.values())
        and {end_s: after[end_s] for end_s in before} == before
        and len(after) > len(before)
    )


def test_only_a_sources_own_word_under_the_same_predicate_is_inherited():
    sql = "SELECT r.node, s.node FROM rain r JOIN soil s ON s.y = r.y + 10 WHERE s.saturation > s.x"
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.wired:Wired"))
    mesh.running(summary("own", sql, LONG))  # 3 pairs with 4, and 7 with 5
    change(mesh.run_to(700), lambda fleet: [fleet.move(4, (90, 10)), fleet.move(3, (360, -10))])
    old, _ = texts = mesh.base.base.catalog.owing
    [key] = keyed_blocks(old.plan_id, old.query)

    def inherited(*ran):
        batch = Coverage(0, 30_000, {key: ran}, (3, 4, 5, 6, 7), (), {}, {}, {})
        return [heir.covered for heir in Heirs(texts).of(batch)]

    assert inherited(Mode.FILTER, 0) == [(3, 5, 7)], "4 has another threshold, and 6 had no cause to speak"
    assert not inherited(Mode.MATCHES, 30_000)


def test_a_change_that_a_running_query_could_not_survive_is_refused():
    mesh = Mesh(
        replace(FIRST, stations=tuple(replace(each, static={"code": "07"}) for each in FIRST.stations))
    )
    mesh.running(summary("coded", "WITH level AS (FROM rain) SELECT node, code::INT AS n FROM level"))

    def objection(code):
        (fleet := Edits(mesh.deployment, 0)).add(9, "rain", (0, 9), {"code": code})
        fleet.add_table(Table("level", 10_000, 1, (Column("n", 5, 1),)))
        return propose(mesh.base, mesh.simulation.now_ms, fleet.lookup).objection()

    assert objection("12") is None and "coded could not run" in objection("twelve")


def test_no_change_puts_off_the_deadline_of_a_window_that_is_waiting():
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing")).running(FLAGS)
    mesh.measure(**STORM)
    mesh.run_to(385).fault("sleep", 3)
    for at_s in range(395, 460, 5):
        change(mesh.run_to(at_s), lambda fleet: fleet.fit_battery(1))
    first = mesh.run_to(540).reports(360)[0]
    assert first.missing and first.reported_at <= 450_000
