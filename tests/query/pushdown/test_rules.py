"""What each rule pushes down, and the near misses that it must leave alone. Each case is also run."""

import json
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.deployment import Lookup, Station
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.code import Op
from meshjoin.query.join import Join
from meshjoin.query.logical import Block, Flags, Fold, Matches, Term, Totals
from meshjoin.query.model import TRUE, Constant, Measured, Operation
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.session import Sandbox
from tests.query.pushdown.basin import (
    DEPLOYMENT,
    STATIONS,
    checked,
    chosen,
    needed,
    plan,
    sources,
)

NEAR = "ST_DWithin(r.pos, s.pos, 5)"
PAIRS = f"FROM rain r JOIN soil s ON {NEAR}"


def sketch(block: Block) -> str:
    """Its tables, with * where one has a filter of its own, and ~ where the pair has one."""
    tables = [table + "*" * (own != TRUE) for table, own in zip(block.tables, block.own, strict=False)]
    return ("~" if block.joint != TRUE else "-").join(tables)


@pytest.mark.parametrize(
    ("body", "blocks"),
    [
        (f"{PAIRS} WHERE r.mm > 1 AND r.mm > s.temp", ["rain*~soil"]),
        (f"FROM rain r, soil s WHERE {NEAR} AND temp > 1", ["rain-soil*"]),
        ("FROM rain r JOIN soil s USING (zone) WHERE zone = 1 AND mm > 1", ["rain*-soil"]),
        (f"{PAIRS} WHERE r.mm / 2 > 1 AND NOT (s.temp / 2 > 1 OR s.temp < 0)", ["rain-soil*"]),
        (f"{PAIRS} WHERE r.mm > 1 OR r.mm / 2 < 0", ["rain-soil"]),
        (f"{PAIRS} JOIN river v ON s.zone = v.zone WHERE v.level > v.bank", ["rain-soil", "river*"]),
        (f"{PAIRS} JOIN river v ON s.temp > v.level", ["rain-soil", "soil~river"]),
        (f"FROM rain r LEFT JOIN soil s ON {NEAR} AND temp > 1 WHERE mm > 1", ["rain*", "rain*-soil*"]),
        (f"FROM rain r LEFT JOIN soil s ON {NEAR} AND mm > 1", ["rain", "rain*-soil"]),
        (f"FROM rain r LEFT JOIN soil s ON {NEAR} WHERE coalesce(temp, 9) > 5", ["rain", "rain-soil"]),
        (f"FROM rain r LEFT JOIN soil s ON {NEAR} WHERE temp IS NULL OR temp > 5", ["rain", "rain-soil"]),
        (f"FROM soil s RIGHT JOIN rain r ON {NEAR} AND temp > 1", ["rain", "rain-soil*"]),
        (f"FROM rain r ANTI JOIN soil s ON {NEAR} AND temp > mm", ["rain", "rain~soil"]),
        (f"FROM rain r FULL JOIN soil s ON {NEAR} WHERE mm > 1", ["rain", "soil"]),
        (
            "FROM rain r ASOF JOIN soil s ON r.ts >= s.ts AND s.node = r.node + 1 WHERE temp > 1",
            ["rain", "soil"],
        ),
        (
            f"FROM rain r WHERE mm > 1 AND NOT EXISTS (FROM soil s WHERE {NEAR} AND temp > mm)",
            ["rain*", "rain*~soil"],
        ),
        ("FROM rain r WHERE mm > 1 OR EXISTS (FROM soil s WHERE temp > mm)", ["rain", "rain~soil"]),
        ("FROM rain r WHERE EXISTS (FROM rain s WHERE mm > 1 AND s.x > r.x)", ["rain", "rain-rain*"]),
        ("FROM rain r WHERE EXISTS (SELECT temp AS mm FROM soil WHERE mm > 1)", ["rain", "soil"]),
        ("FROM (SELECT node, -mm AS mm FROM rain WHERE mm < 2) r WHERE mm > 0", ["rain*"]),
        ("FROM rain r(ts, node) WHERE r.ts > 5", ["rain"]),
        ("FROM rain r WHERE mm > (SELECT min(warn) FROM limits)", ["rain*"]),
        ("FROM rain r WHERE mm > (SELECT min(level) FROM river)", ["rain", "river"]),
        ("FROM rain r JOIN crews USING (zone) WHERE mm >= size", ["rain*"]),
        (
            f"FROM rain r LEFT JOIN soil s ON {NEAR} "
            "WHERE EXISTS (FROM river WHERE temp IS NULL OR level > temp)",
            ["rain", "rain-soil", "river"],
        ),
        ("FROM nodes r", []),
    ],
)
def test_the_blocks_of_a_listing(body, blocks):
    query = checked(f"SELECT r.* {body}")
    assert [sketch(block) for block in query.blocks] == blocks
    assert all(block.result == Matches() for block in query.blocks)


def test_a_table_that_is_redefined_is_not_taken_for_the_sensor_table():
    query = checked("WITH rain AS (SELECT node, -mm AS mm FROM rain) SELECT node FROM rain WHERE mm > 0")
    assert [sketch(block) for block in query.blocks] == ["rain"]
    assert any("No rule understands" in note for note in query.notes)


def test_a_threshold_is_compared_in_the_units_of_its_column():
    (block,) = checked("SELECT node, ts FROM rain WHERE mm > 8").blocks
    assert block == Block(
        ("rain",), TRUE, (Operation(Op.LT, (Constant(80), Measured(0, 0))), TRUE), TRUE, Matches()
    )


@pytest.mark.parametrize(
    ("rest", "nodes"),
    [
        ("WHERE name LIKE 'Weir%'", [2]),
        ("WHERE name NOT LIKE 'Weir%'", [12, 13, 22]),
        ("WHERE NOT zone IN (1, 2)", [7]),
        ("WHERE zone IS NULL", [13]),
        ("WHERE bank > '0.4'", [2, 22]),
        ("WHERE bank < 0.5", [7, 13]),
        ("WHERE sqrt(x * x + y * y) > 5", [12, 22]),
        ("WHERE zone IN (SELECT zone FROM limits WHERE district = 'South')", [2, 12]),
        ("WHERE zone NOT IN (SELECT zone FROM crews)", []),
        ("WHERE zone IN (SELECT zone FROM limits WHERE warn < mm)", [2, 7, 12, 13, 22]),
        ("JOIN limits USING (zone)", [2, 7, 12]),
        ("JOIN limits t ON t.zone = r.zone WHERE district = 'North'", [7]),
        ("LEFT JOIN limits t ON t.zone = r.zone WHERE district IS NULL", [13, 22]),
        ("JOIN crews c ON c.zone = r.zone AND c.size > 0", [2, 12]),
    ],
)
def test_static_conditions_and_lookups_choose_the_sources(rest, nodes):
    (block,) = checked(f"SELECT r.node, r.ts FROM rain r {rest}").blocks
    assert sources(block) == nodes


def test_a_decimal_column_is_compared_as_a_number():
    stations = (
        STATIONS[0],
        *(replace(s, static={"altitude": s.static["bank"] + 99}) for s in STATIONS[1::12]),
    )
    deployment = replace(DEPLOYMENT, stations=stations)
    sql = "CREATE QUERY q AS SELECT node FROM rain WHERE altitude > '100' WINDOW TUMBLING (SIZE 1 MINUTE)"
    assert sources(plan_query(sql, deployment).blocks[0], deployment) == [22]  # at 101, and not 2 at 99.5


def test_a_threshold_from_a_lookup_table_is_a_constant_of_each_station():
    (block,) = checked("SELECT node, ts FROM rain JOIN limits USING (zone) WHERE mm >= warn").blocks
    join = Join(block, replace(DEPLOYMENT))  # another object, which took no part in the planning
    warn = block.own[0].operands[0]
    assert join.static_array(warn.name)[join.left].tolist() == [100, 15, 100]


def test_a_polygon_chooses_the_sources_and_groups_their_totals():
    square = {"type": "Polygon", "coordinates": [[[-4, 1], [3, 1], [3, 6], [-4, 6], [-4, 1]]]}
    areas = Lookup(("area", "geometry"), (("west", json.dumps(square)),))
    deployment = replace(DEPLOYMENT, lookups={"areas": areas})
    select = "SELECT area, sum(mm) FROM rain JOIN areas ON ST_Within(pos, geometry) GROUP BY area"
    (block,) = plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 HOUR)", deployment).blocks
    assert sources(block, deployment) == [7, 13]  # 22 lies on the boundary
    assert block.result == Totals(0, ("x", "y"), (Term(Fold.SUM, Measured(0, 0)),))


@pytest.mark.parametrize(
    ("select", "side"),
    [
        (f"SELECT DISTINCT s.node {PAIRS} WHERE mm > temp ORDER BY node DESC", 1),
        (f"SELECT DISTINCT upper(r.name), r.x + r.y {PAIRS}", 0),
        (f"SELECT s.zone, count(DISTINCT s.node), max(s.name) {PAIRS} GROUP BY s.zone", 1),
        (f"SELECT count(DISTINCT r.node) {PAIRS} WHERE mm > 9", 0),
        ("SELECT DISTINCT district, zone FROM rain JOIN limits USING (zone) WHERE mm > warn", 0),
        ("SELECT node FROM nodes WHERE kind = 'river' AND node NOT IN (SELECT node FROM river)", 0),
    ],
)
def test_flags(select, side):
    assert [block.result for block in checked(select).blocks] == [Flags(side)]


@pytest.mark.parametrize(
    ("select", "side", "keys", "folds"),
    [
        ("SELECT count(*), sum(mm), avg(mm), min(mm) FROM rain WHERE mm > 9", 0, [], "SUM MIN"),
        (f"SELECT r.x, count(*), sum(mm * saturation) {PAIRS} WHERE mm > 0 GROUP BY 1", 0, ["x"], "SUM"),
        (f"SELECT s.y, max(mm - temp) AS m {PAIRS} GROUP BY ALL HAVING m > 0 ORDER BY m, 1", 1, ["y"], "MAX"),
        ("SELECT x, count(DISTINCT node), avg(mm) FROM rain GROUP BY x", 0, ["x", "node"], "SUM"),
        (
            "SELECT node, max(mm) AS mm FROM rain GROUP BY node ORDER BY mm DESC, node LIMIT 2",
            0,
            ["node"],
            "MAX",
        ),
        (
            "SELECT y, rank() OVER (ORDER BY sum(mm)), sum(sum(mm)) OVER () FROM rain GROUP BY y",
            0,
            ["y"],
            "SUM",
        ),
        (
            "SELECT count(*) FILTER (WHERE x > 0), round(100 * sum(mm) / count(*), 1) FROM rain",
            0,
            ["x"],
            "SUM",
        ),
        ("SELECT median(m) FROM (SELECT node, max(temp) AS m FROM soil GROUP BY node)", 0, ["node"], "MAX"),
        ("SELECT sum(mm - bank) FROM rain WHERE mm > bank", 0, [], "SUM"),
        ("SELECT crew, sum(level) FROM river JOIN crews USING (zone) GROUP BY crew", 0, ["zone"], "SUM"),
    ],
)
def test_totals(select, side, keys, folds):
    (block,) = checked(select).blocks
    assert (block.result.side, list(block.result.keys)) == (side, keys)
    assert " ".join(term.fold.name for term in block.result.terms) == folds


def test_null_and_zero_are_different_groups():
    (block,) = checked("SELECT zone, sum(mm) FROM rain GROUP BY zone").blocks
    join = Join(block, DEPLOYMENT)
    groups = {tuple(join.static_array(key)[index] for key in block.result.keys) for index in join.left}
    assert len(groups) == len({STATIONS[index].static["zone"] for index in join.left}) == 4


@pytest.mark.parametrize(
    ("select", "why"),
    [
        (f"SELECT DISTINCT r.node, s.node {PAIRS}", "a row for each match"),
        (f"SELECT r.zone, count(DISTINCT s.node) {PAIRS} GROUP BY r.zone", "static columns of one table"),
        (f"SELECT count(*) {PAIRS} WHERE r.ts < s.ts", "time of a reading"),
        (f"SELECT count(*) {PAIRS} WHERE mm / 2 > 1", "cannot test all the conditions"),
        (f"SELECT s.x, count(*) {PAIRS} JOIN crews c ON c.zone = r.zone GROUP BY s.x, crew", "of one table"),
        ("SELECT DISTINCT node, count(*) OVER () FROM rain", "a row for each match"),
        ("SELECT x AS mm, count(*) FROM rain GROUP BY x, mm", "static columns of one table"),
        ("SELECT max(ts) FROM rain", "MAX(ts)"),
        ("SELECT sum(DISTINCT mm) FROM rain", "SUM(DISTINCT mm)"),
        ("SELECT geomean(y + 1) FROM rain", "GEOMEAN(y + 1)"),
        ("SELECT max(mm, 2) FROM rain", "MAX(mm, 2)"),
        ("SELECT count(*) FILTER (WHERE mm > 1) FROM rain", "static columns of one table"),
        ("SELECT count(*) NOT IN (1) < TRUE FROM rain", "cannot be rewritten"),
        ("SELECT sum(mm) FROM rain AS partials", "cannot be rewritten"),
    ],
)
def test_what_is_not_summarised_and_why(select, why):
    query = checked(select)
    assert query.over_partials is None and [block.result for block in query.blocks] == [Matches()]
    assert why in query.notes[-1]


def test_the_notes_tell_what_was_pushed_down_and_what_was_not():
    assert plan(f"SELECT r.node {PAIRS} WHERE mm > 1 AND temp / 2 > mm").notes[:4] == (
        "The conditions on static columns are settled once, "
        "and choose the pairs of rain and soil stations that take part.",
        "Each rain source tests its own readings, and keeps at home those that fail.",
        "The base needs the readings of rain and of soil that match each other.",
        "The condition temp / 2 > mm is left to the base, "
        "because a node can test only exact sums, products and comparisons.",
    )


def test_what_could_overflow_on_a_node_is_left_to_the_base():
    huge = Station(30, "rain", 0, 0, {"zone": 2**62})
    deployment = replace(DEPLOYMENT, stations=(*STATIONS, huge))
    sql = (
        f"CREATE QUERY q AS SELECT 1 {PAIRS} WHERE mm > r.zone AND temp > s.zone WINDOW TUMBLING (SIZE 1 DAY)"
    )
    assert [sketch(block) for block in plan_query(sql, deployment).blocks] == ["rain-soil*"]


@pytest.mark.parametrize(
    "test", ["{} <= 5", "{} < 5", "5.0 >= ({})", "NOT {} > 4.999", "{} BETWEEN 2 AND 5", "{} = 5", "{} > 9.1"]
)
def test_a_comparison_with_a_distance_chooses_the_pairs_exactly(test):
    on = test.format("ST_Distance(r.pos, s.pos)")
    (block,) = checked(f"SELECT count(*), sum(mm) FROM rain r JOIN soil s ON {on}").blocks
    assert block.static != TRUE and isinstance(block.result, Totals)


@pytest.mark.parametrize("metres", ["-5", "s.bank", "5.00000000000000001"])
def test_a_distance_is_not_squared_where_that_could_change_the_comparison(metres):
    query = checked(f"SELECT count(*) FROM rain r JOIN soil s ON ST_Distance(r.pos, s.pos) < {metres}")
    assert any(f"< {metres} is left to the base" in note for note in query.notes)
    assert query.blocks[0].result == Matches()
    sandbox, near = Sandbox(DEPLOYMENT), f"ST_Distance(r.pos, s.pos) < {metres}"
    select = (
        f"SELECT r.node, s.node FROM nodes r, nodes s WHERE r.kind = 'rain' AND s.kind = 'soil' AND {near}"
    )
    true = sandbox.run(sandbox.prepare(select), sandbox.no_readings)
    assert {tuple(row.values()) for row in true.to_pylist()} <= pairs_of(f"rain r JOIN soil s ON {near}")


@pytest.mark.parametrize(
    "item",
    [
        "(SELECT 50 AS cap) t",
        "LATERAL (SELECT 50 AS cap) t",
        "(VALUES (50)) t(cap)",
        "unnest([50]) t(cap)",
        "range(50, 51) t(cap)",
        "limits t(a, b, cap)",
    ],
)
def test_no_condition_is_pushed_beneath_an_unpivot_of_the_whole_join(item):
    query = checked(
        f"SELECT count(*) FROM rain r CROSS JOIN {item} UNPIVOT (mm FOR what IN (mm, cap)) WHERE mm > 0.5"
    )
    assert [sketch(block) for block in query.blocks] == ["rain"]


def steady_rain(tenths: int) -> Readings:
    """Every gauge and probe measures the same, three times."""
    stations = np.array([i for i, s in enumerate(STATIONS) if s.kind in ("rain", "soil")]).repeat(3)
    return Readings(stations, np.arange(len(stations)) % 3, np.full((len(stations), 2), tenths))


@pytest.mark.parametrize(
    ("select", "is_folded"),
    [
        ("SELECT count(*) FROM rain WHERE zone = 1 HAVING avg(mm) > 12.7", True),
        ("SELECT avg(mm) AS mean FROM rain WHERE zone = 1 HAVING mean = 12.7", True),
        ("SELECT zone, count(*), avg(mm) FROM rain GROUP BY zone HAVING avg(mm) > 12.7", True),
        ("SELECT zone, count(*), avg(mm) FROM rain GROUP BY ALL ORDER BY 3, 1 LIMIT 2", True),
        ("SELECT avg(mm) <= 12.7 FROM rain WHERE zone = 1 GROUP BY ALL", False),
        ("SELECT zone, sum(mm), avg(mm) AS mean FROM rain GROUP BY zone HAVING mean > 12.7", False),
        ("FROM (SELECT zone, avg(mm) AS mean, count(*) FROM rain GROUP BY 1) WHERE mean > 12.7", False),
        ("SELECT zone, max(mm) FROM rain GROUP BY zone HAVING avg(mm) > 12.7", True),
        ("SELECT zone, avg(x) FROM rain GROUP BY zone HAVING avg(mm) > 12.7", False),
        ("SELECT zone, avg(mm) FROM rain GROUP BY zone HAVING avg(mm) > 12.7", True),
        ("SELECT zone, count(DISTINCT node) FROM rain GROUP BY 1 HAVING avg(mm) = 12.7", True),
        ("SELECT zone, count(*) FROM rain r GROUP BY GROUPING SETS ((zone), (r.zone, name))", False),
        ("SELECT r.zone, count(*) FROM rain r GROUP BY zone, ROLLUP (r.zone)", False),
        ("SELECT zone, count(*) FROM rain r GROUP BY GROUPING SETS ((zone), (zone, r.name))", True),
        ("SELECT DISTINCT s.x FROM rain r, soil s WHERE ST_DWithin(r.pos, s.pos, 3.605551275463989)", False),
    ],
)  # fmt: skip
def test_nothing_is_pushed_down_that_would_round_or_group_in_another_way(select, is_folded):
    query, readings = plan(select), steady_rain(127)
    answerer = Answerer(query, DEPLOYMENT)
    partials = answerer.joins[0].partials(readings) if query.over_partials else None
    given = answerer.answer(chosen(readings, needed(query, readings)), partials)
    assert sorted(map(repr, given.to_pylist())) == sorted(map(repr, answerer.answer(readings).to_pylist()))
    assert bool(query.over_partials) == is_folded


def pairs_of(body: str) -> set[tuple[int, int]]:
    join = Join(checked(f"SELECT r.node, s.node, s.temp FROM {body}").blocks[0], DEPLOYMENT)
    return {(STATIONS[a].node, STATIONS[b].node) for a, b in zip(join.left, join.right, strict=True)}


@pytest.mark.parametrize(
    ("untestable", "plain"),
    [
        ("ST_Distance(r.pos, s.pos) / 1000 <= 0.003", "ST_DWithin(r.pos, s.pos, 3)"),
        ("sqrt(pow(r.x - s.x, 2) + pow(r.y - s.y, 2)) <= 5", NEAR),
        ("lower(r.name) = lower(s.name)", "r.name = s.name"),
        ("lower(r.name) = lower(s.name) AND r.zone = s.zone", "r.name = s.name AND r.zone = s.zone"),
        ("r.zone IS NOT DISTINCT FROM s.zone", "r.zone = s.zone OR (r.zone IS NULL AND s.zone IS NULL)"),
        ("replace(r.name, 'a', 'o') = split_part(replace(s.name, 'a', 'o'), '/', 1)", "r.name = s.name"),
        ("r.name COLLATE NOCASE = upper(s.name)", "r.name = s.name"),
        ("sin(radians(ST_Distance(r.pos, s.pos))) <= sin(radians(5))", NEAR),
        ("r.name || s.name = 'nobody'", "r.node = s.node"),
    ],
)
def test_a_static_condition_that_no_node_can_test_still_chooses_the_pairs(untestable, plain):
    assert pairs_of(f"rain r JOIN soil s ON {untestable}") == pairs_of(f"rain r JOIN soil s ON {plain}")


def test_so_does_a_lookup_table_with_several_rows_for_a_station():
    body = "rain r JOIN crews c ON c.zone = r.zone JOIN soil s ON s.zone = c.size"
    assert {node for pair in pairs_of(body) for node in pair} == {2, 12, 22, 3, 8, 14, 15}


@pytest.mark.parametrize(
    ("item", "condition", "plain"),
    [
        ("ST_Distance(r.pos, s.pos) AS m", "m <= 2", "ST_DWithin(r.pos, s.pos, 2)"),
        ("r.x - s.x AS temp", "temp / 2 > 1", "TRUE"),
    ],
)
def test_so_does_a_condition_on_an_alias_unless_a_column_has_that_name(item, condition, plain):
    join = Join(checked(f"SELECT r.node, {item} FROM rain r, soil s WHERE {condition}").blocks[0], DEPLOYMENT)
    assert len(join.left) == len(pairs_of(f"rain r JOIN soil s ON {plain}"))


def test_so_does_a_condition_with_a_correlated_subquery():
    body = "rain r JOIN soil s ON (SELECT max(size) FROM crews c WHERE c.zone = r.zone) = s.zone"
    assert {node for pair in pairs_of(body) for node in pair} == {2, 12, 22, 8, 15}


CREW = "(SELECT max(size) FROM crews c WHERE c.zone = r.zone) = s.zone"
BY_CREW = f"FROM rain r JOIN soil s ON {CREW}"


@pytest.mark.parametrize(
    "select",
    [
        f"FROM (SELECT r.node {BY_CREW})",
        f"WITH pairs AS (SELECT r.node {BY_CREW}) FROM pairs",
        f"WITH one AS (SELECT 1) SELECT r.node, (FROM one) {BY_CREW}",
        f"SELECT node FROM nodes WHERE node IN (SELECT r.node {BY_CREW})",
        f"SELECT r.node {BY_CREW} UNION ALL SELECT 0",
        f"SELECT r.node {BY_CREW} LEFT JOIN nodes n ON n.node = r.node + s.node",
        f"SELECT r.node FROM nodes n, rain r JOIN soil s ON {CREW}",
        f"SELECT r.node FROM rain r SEMI JOIN soil s ON {CREW}, nodes n",
        f"SELECT r.node FROM rain r WHERE EXISTS (FROM soil s WHERE {CREW} AND s.temp > r.mm)",
    ],
)
def test_also_within_another_query_or_beside_another_table(select):
    [block] = (block for block in checked(select).blocks if len(block.tables) == 2)
    assert set(sources(block)) == {2, 12, 22, 8, 15}


def test_and_so_does_an_alias_in_a_subquery_that_sees_no_other_names():
    near = "SELECT r.node, ST_Distance(r.pos, s.pos) AS m FROM rain r, soil s WHERE m <= 2"
    assert checked(f"WITH near AS ({near}) FROM near").blocks == checked(near).blocks


@pytest.mark.parametrize(
    "select",
    [
        f"WITH crews AS (SELECT zone, zone AS size FROM nodes) SELECT r.node, s.node {BY_CREW}",
        "SELECT r.node, s.node FROM rain r, soil s, (SELECT 1 AS size) v "
        "WHERE (SELECT max(n.zone + size) FROM nodes n WHERE n.node = r.node) = s.zone",
        "SELECT (SELECT count(*) FROM rain r JOIN soil s ON [z + warn for z in [r.zone]][1] > s.zone + 9 "
        "SEMI JOIN limits l ON l.zone = r.zone) FROM (SELECT 99 AS warn)",
        "SELECT (SELECT count(*) FROM rain r JOIN soil s ON [z + l.warn for z in [r.zone]][1] > s.zone + 9 "
        "JOIN limits l ON l.zone = r.zone) FROM (SELECT 99 AS warn) l",
        "SELECT r.node FROM rain r WHERE EXISTS (FROM soil s, (SELECT 99 AS zone) r "
        "WHERE [z for z in [r.zone]][1] > s.zone + 9)",
        "SELECT (SELECT count(*) FROM (SELECT r.x - s.x AS m FROM rain r, soil s WHERE m / 2 > 1)) "
        "FROM (SELECT 99 AS m)",
    ],
)
def test_but_no_reading_stays_at_home_if_a_name_in_it_is_another_tables(select):
    checked(select)


@pytest.mark.parametrize(
    "condition",
    [
        "list_transform([r.zone], lambda z: z + 1)[1] = s.zone",
        "[z + 1 for z in [r.zone]][1] = s.zone",
        "EXISTS (SELECT 1 FROM nodes n WHERE n.node = r.node AND n.zone + 1 = s.zone)",
    ],
)
def test_and_one_with_a_lambda(condition):
    assert pairs_of(f"rain r JOIN soil s ON {condition}") == pairs_of(
        "rain r JOIN soil s ON r.zone + 1 = s.zone"
    )


@pytest.mark.parametrize(
    "condition",
    [
        "(SELECT max(size) FROM crews WHERE size < mm) = s.zone",
        "(SELECT count(*) FROM crews WHERE r.ts > size) > s.zone",
        "(SELECT max(size) FROM crews WHERE size < wet) = s.zone",
        "(SELECT max(length(r::VARCHAR) + size) FROM crews) % 3 = s.zone",
        "list_transform([r], lambda z: z['m' || 'm'])[1] > s.zone",
        "list_transform([r.zone], lambda z: z + mm.abs())[1] > s.zone",
        "list_transform([s.zone], lambda z: z + length(r.concat('')))[1] % 2 = 0",
        "(SELECT max(zone) FROM rain WHERE node = r.node) = s.zone",
    ],
)
def test_but_none_that_could_read_a_reading(condition):
    blocks = checked(f"SELECT r.node, s.node, r.mm AS wet FROM rain r, soil s WHERE {condition}").blocks
    assert {block.static for block in blocks if block.tables == ("rain", "soil")} == {TRUE}


@pytest.mark.parametrize(
    ("name", "select"),
    [
        ("s", f"SELECT r.node, r.zone - s.zone AS @ {PAIRS} WHERE s IS NOT NULL"),
        ("n", f"SELECT r.node, r.zone - s.zone AS @ {PAIRS} WHERE list_contains([n for n in [1]], 1)"),
        (
            "size",
            f"SELECT r.node {PAIRS} JOIN crews c ON c.zone = r.zone "
            "WHERE list_contains([@ for @ in [1, 2]], s.zone)",
        ),
    ],
)
def test_a_name_that_duckdb_binds_to_something_else_takes_no_source_away(name, select):
    right = sources(checked(select.replace("@", "other")).blocks[0])
    assert set(sources(plan(select.replace("@", name)).blocks[0])) >= set(right)


@pytest.mark.parametrize(
    "star", ["s.* RENAME (temp AS @)", "COLUMNS('^temp$') AS @", "s.* SIMILAR TO 'temp' AS @"]
)
def test_a_name_that_a_star_gives_is_neither_an_outer_column_nor_a_written_alias(star):
    inner = f"SELECT {star.replace('@', 'mm')} FROM soil s WHERE {NEAR} AND mm > 1"
    query = checked(f"SELECT r.node, r.ts FROM rain r WHERE NOT EXISTS ({inner})")
    assert all(block.joint == TRUE and set(block.own) == {TRUE} for block in query.blocks)
    select = f"SELECT s.node / r.node AS s1, {star.replace('@', 's1')} {PAIRS} WHERE s1 > 4"
    assert sources(plan(select).blocks[0]) == sources(plan(f"SELECT 1 {PAIRS}").blocks[0])


@pytest.mark.parametrize("keys", ["", "r.node", "r.zone", "r.name"])
@pytest.mark.parametrize(("body", "zone"), [("FROM rain r", "r.zone"), (PAIRS, "(r.zone - s.zone)")])
def test_a_term_is_folded_though_some_stations_lack_a_cell_of_it(body, zone, keys):
    folds = ", ".join(f"{fold}(r.mm * {zone} - 3)" for fold in ("sum", "min", "max", "count", "avg"))
    query = checked(f"SELECT {folds}, count(*), {keys or 1} {body} {keys and 'GROUP BY ' + keys}")
    assert query.over_partials
