"""Admission keeps out what the base itself could not answer."""

from dataclasses import replace

import pytest

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.deployment import Deployment, History, Station
from meshjoin.query.answers.counting import Counter
from meshjoin.store.store import Store
from tests.support.catchments import BASIN
from tests.support.known_issues import known_issue, promised

STATIONS = (
    Station(0, "base", 0, 0),
    *(Station(node, "rain" if node <= 20 else "soil", 100 * (node % 10), node) for node in range(1, 61)),
)
CREEK = Deployment(replace(BASIN.settings, must_last_season=False), STATIONS)
EVERY_PAIR = "SELECT DISTINCT a.node, b.node FROM soil a JOIN soil b ON abs(a.saturation - b.saturation) < 99"


@pytest.fixture
def submit(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)

    def submit(select, window, name="q", deployment=CREEK):
        api = CatalogEdits(Catalog(deployment, store), lambda query, others: [], enforces_season=False)
        return api.submit(0, f"CREATE QUERY {name} AS {select} WINDOW {window}", override_energy=True)

    return submit


def test_a_join_of_282_million_pairs_for_1600_rows_is_refused(submit):
    decision = submit(EVERY_PAIR, "TUMBLING (SIZE 70 MINUTES)")
    assert (decision.admitted, decision.can_override) == (False, False)
    assert "the base (node 0) would need 9.4 s for 282,240,000 combinations" in decision.reason
    assert submit(EVERY_PAIR, "TUMBLING (SIZE 5 MINUTES)").admitted


@pytest.mark.parametrize(
    ("select", "budget"),
    [
        ("SELECT a.ts, b.ts, a.node, b.node FROM soil a, soil b", "memory"),
        ("SELECT sum(a.mm * b.mm * c.mm) FROM rain a, rain b, rain c", "time"),
        ("SELECT median(a.mm * b.mm) FROM rain a, rain b", "memory"),
        ("SELECT sum(sqrt(a.mm * b.mm)) FROM rain a, rain b", None),
        ("SELECT node FROM soil a WHERE NOT EXISTS (FROM soil b WHERE b.saturation > a.saturation)", "time"),
        ("SELECT a.node, count(b.ts) FROM soil a LEFT JOIN soil b ON a.ts < b.ts GROUP BY 1", "time"),
        ("SELECT node, median(saturation) FROM soil GROUP BY node", None),
        ("SELECT node FROM soil WHERE saturation > (SELECT median(saturation) FROM soil)", None),
        ("SELECT median(mm * saturation) FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 30)", None),
    ],
)
def test_every_kind_of_join_is_counted(submit, select, budget):
    decision = submit(select, "TUMBLING (SIZE 70 MINUTES)")
    assert (decision.reason and decision.reason.partition(":")[0]) == budget


def test_three_tables_on_a_small_map_are_admitted_as_they_take_under_a_second(submit):
    select = """SELECT DISTINCT w.node, p.node FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200)
        JOIN rain w ON ST_DWithin(p.pos, w.pos, 300) WHERE w.mm > g.mm"""
    assert submit(select, "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)").admitted


def test_a_distance_costs_what_it_tries_and_not_only_what_it_keeps(submit):
    """A probe is near only itself, but on a road from south to north it is tried with all the others."""
    select = "SELECT median(b.saturation) FROM soil a JOIN soil b ON ST_DWithin(a.pos, b.pos, 50)"

    def on_a_road(east_m, north_m):
        probes = (Station(node, "soil", east_m * node, north_m * node) for node in range(1, 41))
        return replace(CREEK, stations=(STATIONS[0], *probes))

    assert "282,240,000" in submit(select, "TUMBLING (SIZE 70 MINUTES)", deployment=on_a_road(0, 99)).reason
    assert submit(select, "TUMBLING (SIZE 70 MINUTES)", deployment=on_a_road(99, 0)).admitted


def test_filters_count_for_what_they_let_through_on_the_wettest_day(submit):
    select, window = (
        f"{EVERY_PAIR} WHERE a.saturation > 95 AND b.saturation > 95",
        "TUMBLING (SIZE 70 MINUTES)",
    )

    def with_saturated(probes):
        values = [0] * 40 + [990] * probes + [0] * (40 - probes)
        return replace(CREEK, history={"soil": History([*range(21, 61)] * 2, [0] * 40 + [1] * 40, (values,))})

    assert not submit(select, window).admitted
    assert not submit(select, window, deployment=with_saturated(30)).admitted
    assert submit(select, window, deployment=with_saturated(10)).admitted


def test_queries_share_the_time_of_the_base(submit):
    window = "HOPPING (SIZE 15 MINUTES, ADVANCE BY 3 SECONDS)"
    assert submit(EVERY_PAIR, window).admitted
    assert "30% of its time for all the queries, and has 25%" in submit(EVERY_PAIR, window, "second").reason


COLUMNS = "r.node AS gauge, r.ts AS gauge_ts, r.mm, s.node AS probe, s.ts AS probe_ts, s.saturation"
NEAR = "ON ST_DWithin(r.pos, s.pos, 200)"

LAST = "(SELECT node, max(ts) AS t FROM rain GROUP BY 1)"
PAIRS = f"WITH p AS (SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR})"


def with_burst(deployment, table, burst):
    tables = dict(deployment.settings.tables)
    tables[table] = replace(tables[table], burst=burst)
    return replace(deployment, settings=replace(deployment.settings, tables=tables))


def villages(count, pairs):
    """Each has so many gauges and as many probes, and is out of the others' range."""
    places = [(kind, 2_000 * at, 0) for at in range(count) for kind in ["rain", "soil"] * pairs]
    stations = (Station(node, *place) for node, place in enumerate(places, start=1))
    return replace(CREEK, stations=(STATIONS[0], *stations))


@pytest.mark.parametrize("items", [COLUMNS, "r.ts", f"DISTINCT {COLUMNS}"])
def test_a_join_whose_rows_would_overflow_in_the_declared_burst_is_refused(submit, items):
    """8 gauges of 1,200 readings and 8 probes of 60 make 4.6 million rows."""
    select, village = f"SELECT {items} FROM rain r JOIN soil s {NEAR}", villages(1, pairs=8)
    stormy = with_burst(village, "rain", 20)
    assert submit(select, "TUMBLING (SIZE 10 MINUTES)", deployment=stormy).reason.startswith("memory")
    assert submit(select, "TUMBLING (SIZE 5 MINUTES)", "shorter", stormy).admitted
    assert submit(select, "TUMBLING (SIZE 10 MINUTES)", "steady", village).admitted


def test_one_cluster_in_a_burst_must_fit_the_budget_and_all_of_them_only_the_limit(submit):
    """Together they make 2.9 million rows in five minutes, which is 276 MB, and 11.5 million in ten."""
    select = f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR}"
    stormy = with_burst(villages(10, pairs=4), "rain", 20)
    assert "11,520,000 rows" in submit(select, "TUMBLING (SIZE 10 MINUTES)", deployment=stormy).reason
    assert submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=stormy).admitted


@pytest.mark.parametrize(
    ("select", "needed"),
    [
        (
            f"SELECT r.ts, s.ts, mm, saturation FROM rain r LEFT JOIN soil s {NEAR}",
            "92,160,000 bytes of answer",
        ),
        ("SELECT a.node, count(b.ts) FROM rain a LEFT JOIN rain b ON a.mm < b.mm GROUP BY 1", "29 s"),
        ("SELECT sum(abs(a.mm - b.mm)) FROM rain a JOIN rain b ON a.mm * b.mm > 5", "576,000,000 pairs"),
        (
            "SELECT a.ts FROM rain a, (SELECT ts FROM rain JOIN nodes USING (node) ORDER BY 1 LIMIT 200)",
            "4,800,000 rows",
        ),
        (f"SELECT {COLUMNS} FROM (FROM rain ORDER BY ts, node LIMIT 1000) r JOIN soil s {NEAR}", None),
        (f"SELECT {COLUMNS} FROM (FROM rain ORDER BY ts, node LIMIT 99000) r JOIN soil s {NEAR}", "bytes"),
    ],
)
def test_each_limit_of_a_window_holds_though_every_sensor_bursts(submit, select, needed):
    decision = submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=with_burst(villages(10, 4), "rain", 20))
    assert (
        needed in str(decision.reason) and "every sensor" in decision.reason if needed else decision.admitted
    )


def test_a_burst_counts_twice_in_a_join_of_a_table_with_itself(submit):
    select = "SELECT sum(sqrt(a.mm * b.mm)) FROM rain a JOIN rain b ON ST_DWithin(a.pos, b.pos, 200)"
    stormy = with_burst(villages(1, pairs=10), "rain", 20)
    assert "144,000,000" in submit(select, "TUMBLING (SIZE 10 MINUTES)", deployment=stormy).reason


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT {COLUMNS} FROM rain r LEFT JOIN soil s {NEAR}",
        f"SELECT {COLUMNS} FROM rain r FULL JOIN soil s {NEAR}",
        f"SELECT DISTINCT {COLUMNS} FROM rain r JOIN soil s {NEAR}",
        f"SELECT {COLUMNS}, count(*) FROM rain r JOIN soil s {NEAR} GROUP BY ALL",
        f"SELECT {COLUMNS}, max(mm) OVER (PARTITION BY r.node) FROM rain r JOIN soil s {NEAR}",
        f"WITH r AS (FROM rain), s AS (FROM soil) SELECT {COLUMNS} FROM r JOIN s {NEAR}",
        f"SELECT {COLUMNS} FROM (SELECT node, ts, mm, pos FROM rain WHERE mm > 0) r JOIN soil s {NEAR}",
        f"WITH pairs AS (SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR}) FROM pairs",
        f"SELECT r.ts, s.ts FROM rain r JOIN soil s {NEAR} UNION ALL SELECT node, ts FROM rain",
        f"SELECT {COLUMNS} FROM rain r LEFT JOIN soil s {NEAR} AND r.ts <= s.ts",
        f"SELECT {COLUMNS} FROM rain r LEFT JOIN soil s {NEAR} WHERE s.node IS NOT NULL",
    ],
)
def test_a_summary_with_a_row_for_each_pair_of_readings_is_priced_by_its_rows(submit, select):
    village = villages(1, pairs=12)
    assert submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=village).reason.startswith("memory")
    assert submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=village).admitted


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT median(mm * saturation) FROM rain r JOIN soil s {NEAR}",
        f"SELECT r.node, r.ts, median(saturation) FROM rain r LEFT JOIN soil s {NEAR} GROUP BY 1, 2",
        f"SELECT r.ts // 60000, s.ts // 60000, median(mm) FROM rain r JOIN soil s {NEAR} GROUP BY ALL",
        f"SELECT DISTINCT r.node, r.mm, s.node, s.saturation FROM rain r JOIN soil s {NEAR}",
        f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} ORDER BY ALL LIMIT 10",
        f"SELECT {COLUMNS} FROM rain r LEFT JOIN soil s {NEAR} AND r.ts // 10000 = s.ts // 10000",
        f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} QUALIFY r.ts = max(r.ts) OVER (PARTITION BY r.x)",
        "SELECT * FROM rain r WHERE NOT EXISTS (FROM soil s WHERE s.saturation > r.mm + 90)",
        "WITH a AS (SELECT node AS id, * FROM soil) SELECT a.ts, b.ts FROM a JOIN soil b ON a.id = b.node",
        f"SELECT DISTINCT {COLUMNS} FROM rain r JOIN soil s {NEAR} AND abs(r.ts - s.ts) < 5000",
        f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} ORDER BY ALL FETCH FIRST 10 ROWS ONLY",
        f"SELECT r.node FROM rain r JOIN soil s {NEAR} UNION SELECT node FROM soil",
        f"SELECT node FROM rain EXCEPT SELECT r.node FROM rain r JOIN soil s {NEAR}",
        f"SELECT r.node, r.ts FROM rain r LEFT JOIN soil s {NEAR} WHERE s.node IS NULL",
        f"FROM (SELECT node, pos, max(mm) FROM rain GROUP BY ALL) r JOIN soil s {NEAR}",
        f"FROM (SELECT *, rank() OVER (ORDER BY mm, ts) AS n FROM rain) r JOIN soil s {NEAR} WHERE n = 1",
        f"FROM (SELECT a.* FROM rain a JOIN {LAST} b ON a.node = b.node AND a.ts = b.t) r JOIN soil s {NEAR}",
        f"FROM rain r JOIN soil s {NEAR} WHERE r.ts = (SELECT max(ts) FROM rain b WHERE b.node = r.node)",
        f"FROM (FROM rain QUALIFY ts = max(ts) OVER (PARTITION BY node)) r JOIN soil s {NEAR}",
        f"FROM (FROM rain QUALIFY rank() OVER (PARTITION BY node ORDER BY ts) <= 1) r JOIN soil s {NEAR}",
        f"FROM (FROM rain QUALIFY ts >= max(ts) OVER (PARTITION BY node)) r JOIN soil s {NEAR}",
        "FROM (FROM rain QUALIFY lead(ts) OVER (PARTITION BY node ORDER BY ts) IS NULL) r, soil s "
        "WHERE ST_DWithin(r.pos, s.pos, 200)",
        f"{PAIRS} FROM p WHERE gauge = 1",
        f"{PAIRS} FROM p WHERE abs(gauge_ts - probe_ts) < 5000",
        f"{PAIRS} SELECT gauge, median(mm) FROM p WHERE mm > 0 GROUP BY gauge",
        f"SELECT DISTINCT * FROM (SELECT r.node AS a, s.node AS b FROM rain r JOIN soil s {NEAR})",
        f"FROM (SELECT r.node, s.node, sum(mm) m FROM rain r JOIN soil s {NEAR} GROUP BY ALL) WHERE m > 0",
    ],
)
def test_a_summary_of_the_same_readings_with_few_rows_is_admitted(submit, select):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, pairs=12))
    assert decision.admitted, decision.reason


def test_a_subquery_over_a_table_function_is_priced_like_any_other(submit):
    select = "SELECT max(mm + step) FROM (SELECT range AS step FROM range(3)) steps, rain"
    assert submit(select, "TUMBLING (SIZE 1 MINUTE)").admitted


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT {COLUMNS} FROM (SELECT DISTINCT * FROM rain) r JOIN soil s {NEAR}",
        f"WITH r AS (SELECT node, ts, pos, max(mm) AS mm FROM rain GROUP BY ALL) FROM r JOIN soil s {NEAR}",
        f"WITH p AS (SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR}) FROM p WHERE mm >= 0",
        f"FROM rain r JOIN soil s {NEAR}",
        f"WITH r AS (SELECT *, lag(mm) OVER (PARTITION BY node) AS was FROM rain) FROM r JOIN soil s {NEAR}",
        f"FROM (SELECT DISTINCT {COLUMNS} FROM rain r JOIN soil s {NEAR}) WHERE mm >= 0",
        f"{PAIRS}, wet AS (FROM p WHERE mm > 0) SELECT gauge FROM wet WHERE saturation > 0",
        f"{PAIRS} SELECT n.x, p.mm FROM nodes n JOIN p ON n.node = p.gauge",
        "FROM (FROM rain QUALIFY row_number() OVER (PARTITION BY node ORDER BY ts) > 1) r "
        f"JOIN soil s {NEAR}",
        f"FROM (FROM rain QUALIFY mm = lag(mm) OVER (PARTITION BY node ORDER BY ts)) r JOIN soil s {NEAR}",
        f"FROM (SELECT pos, max(mm) FROM rain GROUP BY node, pos, floor(ts / 1000)) r JOIN soil s {NEAR}",
        f"FROM (SELECT pos, sum(mm) OVER w FROM rain WINDOW w AS (PARTITION BY node)) r JOIN soil s {NEAR}",
        f"FROM (FROM rain QUALIFY mm >= lag(mm) OVER (PARTITION BY node ORDER BY ts)) r JOIN soil s {NEAR}",
        f"FROM (SELECT pos, max(mm) FROM rain GROUP BY node, pos, ts // 1000) r JOIN soil s {NEAR}",
    ],
)
def test_millions_of_rows_are_refused_though_they_come_through_a_subquery_that_joins_or_groups(
    submit, select
):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, pairs=12))
    promised(not decision.admitted, "admitted, with 4.7 million rows or more in each window")


def test_a_join_whose_rows_would_overflow_if_two_clusters_burst_at_once_is_refused(submit):
    """Each village then has 2.1 million rows, and a window may have four."""
    select = f"SELECT r.node, r.ts, s.node, s.ts FROM rain r JOIN soil s {NEAR}"
    stormy = with_burst(villages(2, pairs=6), "rain", 20)
    promised(not submit(select, "TUMBLING (SIZE 9 MINUTES)", deployment=stormy).admitted, "admitted")


def test_a_join_that_reads_a_union_is_priced_by_its_rows(submit):
    halves = "FROM rain WHERE mm < 5 UNION ALL FROM rain WHERE mm >= 5"
    select = f"SELECT {COLUMNS} FROM ({halves}) r JOIN soil s {NEAR}"
    promised(
        not submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12)).admitted, "admitted"
    )


HALVES = "FROM rain WHERE mm < 5 UNION ALL FROM rain WHERE mm >= 5"


@pytest.mark.parametrize(
    ("select", "admitted"),
    [
        (f"WITH r AS ({HALVES}) SELECT {COLUMNS} FROM r JOIN soil s {NEAR}", False),
        (f"SELECT {COLUMNS} FROM soil s JOIN ({HALVES} UNION FROM rain) r {NEAR} ORDER BY 1", False),
        (f"WITH u AS ({HALVES}), r AS (FROM u WHERE mm > 0) FROM r JOIN soil s {NEAR}", False),
        (f"SELECT {COLUMNS} FROM (FROM rain EXCEPT FROM rain WHERE mm > 5) r JOIN soil s {NEAR}", False),
        (f"SELECT r.node, max(s.saturation) FROM ({HALVES}) r JOIN soil s {NEAR} GROUP BY 1", True),
        (f"SELECT {COLUMNS} FROM ({HALVES}) r JOIN soil s {NEAR} ORDER BY ALL LIMIT 10", True),
        (f"FROM (SELECT node, pos FROM rain UNION SELECT node, pos FROM soil) r JOIN soil s {NEAR}", True),
    ],
)
def test_however_the_union_is_written_and_only_if_the_rows_are_many(submit, select, admitted):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "the base (node 0) would need" in decision.reason, decision


BY_GAUGE = " UNION ALL ".join(f"FROM rain WHERE node = {each}" for each in range(1, 24, 2))
PLACES, SHOWN = "SELECT node, pos FROM rain", "SELECT node, ts, pos, mm FROM rain"


@pytest.mark.parametrize(
    ("select", "admitted"),
    [
        (f"SELECT {COLUMNS} FROM ({BY_GAUGE}) r JOIN soil s {NEAR}", False),
        (f"SELECT {COLUMNS} FROM ({BY_GAUGE}) r JOIN soil s {NEAR} ORDER BY ALL LIMIT 200000", True),
        (f"WITH r(n, t, pos, x) AS ({SHOWN} UNION ALL {SHOWN}) FROM r JOIN soil s {NEAR}", False),
        (f"FROM ({SHOWN}) r(n, t, pos, x) JOIN soil s {NEAR}", False),
        (f"FROM ({PLACES} UNION ALL {PLACES} UNION {PLACES}) r JOIN soil s {NEAR}", True),
        (f"FROM ({PLACES} UNION ALL {PLACES} EXCEPT {PLACES} WHERE mm > 5) r JOIN soil s {NEAR}", True),
    ],
    ids=["parts", "parts with a limit", "named", "named subquery", "made a set", "except"],
)
def test_the_sides_of_a_union_add_up_whatever_their_columns_are_called(submit, select, admitted):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "the base (node 0) would need" in str(decision.reason), decision


def test_so_does_the_time_that_they_take(submit):
    parts = " UNION ALL ".join(f"FROM soil WHERE node % 4 = {each}" for each in range(4))
    select = f"SELECT max(a.saturation * b.saturation) FROM ({parts}) a, soil b"
    assert "282,240,000 combinations" in str(submit(select, "TUMBLING (SIZE 70 MINUTES)").reason)


DOUBLINGS = ", ".join(f"w{n + 1} AS (FROM w{n} UNION ALL FROM w{n})" for n in range(4))


@pytest.mark.parametrize(
    ("select", "admitted"),
    [
        (f"FROM (FROM rain) r(n, t) JOIN soil s {NEAR}", False),
        (f"FROM rain r(n, t) JOIN soil s {NEAR}", False),
        (f"WITH a AS ({HALVES}), r(n, t) AS (FROM a) FROM r JOIN soil s {NEAR}", False),
        (f"WITH a AS ({SHOWN}) FROM a r(n, t) JOIN soil s {NEAR}", False),
        (f"WITH w0 AS (FROM rain WHERE node = 1), {DOUBLINGS} FROM w4 r JOIN soil s {NEAR}", False),
        ("FROM rain r(n, t) JOIN nodes ON node = n", True),
        (f"SELECT max(mm) FROM (FROM (VALUES (1))) v(n), rain r JOIN soil s {NEAR} WHERE r.node = n", True),
    ],
)
def test_a_join_of_readings_that_would_be_priced_at_nothing_is_refused(submit, select, admitted):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "cannot be priced" in str(decision.reason), decision


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node, v FROM u JOIN nodes USING (node) "
        "WHERE v > (SELECT avg(v) FROM u) + 2 * (SELECT stddev(v) FROM u)",
        "SELECT a.node, hi, lo, mean FROM (SELECT node, max(v) hi FROM u GROUP BY 1) a "
        "JOIN (SELECT node, min(v) lo FROM u GROUP BY 1) b ON a.node = b.node "
        "JOIN (SELECT node, avg(v) mean FROM u GROUP BY 1) c ON a.node = c.node",
    ],
)
def test_a_union_of_three_parts_that_is_named_three_times_is_not(submit, select):
    parts = "SELECT node, mm v FROM rain", "SELECT node, saturation FROM soil", "SELECT node, -mm FROM rain"
    common = f"WITH u AS ({' UNION ALL '.join(parts)})"
    decision = submit(f"{common} {select}", "TUMBLING (SIZE 30 SECONDS)", deployment=villages(1, 12))
    assert decision.admitted, decision


@pytest.mark.parametrize("rows", ["LIMIT 10", "LIMIT 100 OFFSET 5", "FETCH FIRST 10 ROWS ONLY"])
def test_a_join_of_the_few_rows_that_a_limit_leaves_is_admitted(submit, rows):
    select = f"SELECT {COLUMNS} FROM (FROM rain ORDER BY ts, node {rows}) r JOIN soil s {NEAR}"
    assert submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12)).admitted


def test_a_join_that_tests_the_ranking_of_a_subquery_is_priced_by_its_rows(submit):
    ranked = "SELECT *, row_number() OVER (PARTITION BY node ORDER BY ts) AS place FROM rain"
    select = f"SELECT {COLUMNS} FROM ({ranked}) r JOIN soil s {NEAR} WHERE place < 1000"
    promised(
        not submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12)).admitted, "admitted"
    )


PLACE = "row_number() OVER (PARTITION BY node ORDER BY ts)"
RANKED = f"WITH r AS (SELECT *, {PLACE} AS place FROM rain) SELECT {COLUMNS} FROM r JOIN soil s {NEAR}"
NUMBERED = f"WITH r AS (SELECT *, {PLACE} AS place FROM soil) SELECT a.*, b.* FROM r a JOIN r b ON"
FIRST = PLACE.replace("row_number()", "first_value(ts)")
MINUTES = "(SELECT x, ts // 60000 AS minute, avg(mm) AS mean FROM rain GROUP BY ALL) m"


@pytest.mark.parametrize(
    ("select", "admitted"),
    [
        (f"{RANKED} WHERE place > 1", False),
        (f"{NUMBERED} b.place = a.place + 1", True),
        (f"{NUMBERED} b.place - a.place = 1", True),
        (f"{NUMBERED} b.place > a.place", False),
        (f"{NUMBERED} b.place % 2 = a.place % 2", False),
        (f"{RANKED} WHERE place = 1 OR place = 2", True),
        (RANKED.replace("AS place", "= 1 AS earliest") + " WHERE earliest", True),
        (f"SELECT {COLUMNS} FROM (FROM rain QUALIFY ts = {FIRST}) r JOIN soil s {NEAR}", True),
        (
            f"SELECT a.ts FROM soil a JOIN soil b USING (node) JOIN {MINUTES} ON minute + 1 = a.ts // 60000",
            True,
        ),
        (f"{RANKED} WHERE place % 2 = 0", False),
        (f"{RANKED} WHERE place = 1 OR mm > 0", False),
        (f"{RANKED} AND place BETWEEN 1 AND 3", True),
        (f"{RANKED} WHERE 3 >= r.place AND mm > 0", True),
        (f"SELECT {COLUMNS} FROM (FROM rain QUALIFY {PLACE} <= 100) r JOIN soil s {NEAR}", False),
        (
            f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} QUALIFY rank() OVER (ORDER BY mm) < 4000000",
            False,
        ),
        (
            f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} QUALIFY rank() OVER (ORDER BY r.ts) < 10",
            True,
        ),
        (f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} QUALIFY mm >= avg(mm) OVER ()", False),
        ("FROM (FROM rain QUALIFY row_number() OVER (ORDER BY ts, node) <= 2000) r, soil s", False),
        (f"{PAIRS} SELECT p.*, s.ts FROM (FROM p ORDER BY ALL LIMIT 5000) p, soil s", False),
        (f"{PAIRS} SELECT p.*, s.ts FROM (FROM p ORDER BY ALL LIMIT 5) p, soil s", True),
        (
            "SELECT DISTINCT r.node, r.ts, s.node, s.ts FROM soil s, "
            "(FROM rain QUALIFY rank() OVER (ORDER BY ts) < 2000) r",
            False,
        ),
        (f"SELECT a.ts, b.ts, mean FROM soil a JOIN soil b USING (node), {MINUTES}", False),
        (f"SELECT a.ts, b.ts, mean FROM soil a JOIN soil b USING (node) JOIN {MINUTES} ON m.x = a.x", False),
        (
            f"SELECT a.ts FROM soil a JOIN soil b USING (node) JOIN {MINUTES} ON minute = a.ts // 60000",
            True,
        ),
    ],
)
def test_rankings_limits_and_groups_leave_as_many_rows_as_their_text_allows(submit, select, admitted):
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "the base (node 0) would need" in str(decision.reason), decision


def test_a_join_that_reads_a_subquery_with_a_limit_is_priced_by_its_rows(submit):
    select = f"SELECT {COLUMNS} FROM (FROM rain ORDER BY ts, node LIMIT 1000000) r JOIN soil s {NEAR}"
    promised(
        not submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12)).admitted, "admitted"
    )


def test_a_ranking_is_priced_for_its_ties(submit):
    """In dry weather, every reading is its gauge's highest."""
    highest = "FROM rain QUALIFY mm = max(mm) OVER (PARTITION BY node)"
    select, window = f"SELECT {COLUMNS} FROM ({highest}) r JOIN soil s {NEAR}", "TUMBLING (SIZE 30 MINUTES)"
    promised(not submit(select, window, deployment=villages(1, 12)).admitted, "admitted")


@pytest.mark.parametrize(
    ("test", "admitted"),
    [
        ("mm = max(mm) OVER (PARTITION BY r.node)", False),
        ("rank() OVER (ORDER BY mm) < 1000", False),
        ("dense_rank() OVER (PARTITION BY r.node ORDER BY r.x) = 1", False),
        ("r.ts = max(r.ts) OVER (PARTITION BY r.node ORDER BY r.ts)", False),
        ("rank() OVER (ORDER BY r.ts) = 1 OR rank() OVER (ORDER BY mm) = 1", False),
        ("rank() OVER (PARTITION BY r.node ORDER BY mm DESC, r.ts) = 1", True),
        ("rank() OVER (PARTITION BY r.ts, s.ts ORDER BY mm) = 1", False),
    ],
)
def test_only_a_time_or_a_node_is_sure_to_break_a_tie(submit, test, admitted):
    select = f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR} QUALIFY {test}"
    decision = submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "the base (node 0) would need" in str(decision.reason), decision


def test_a_join_on_a_rank_that_all_of_a_nodes_readings_share_is_refused_like_one_on_the_node(submit):
    ranked = "WITH p AS (SELECT *, dense_rank() OVER (ORDER BY node) AS k FROM soil)"
    for key in "node", "k":
        select = f"""{ranked} SELECT median(a.saturation + b.saturation * c.saturation)
            FROM p a JOIN p b ON a.{key} = b.{key} JOIN p c ON b.{key} = c.{key}"""
        assert "combinations of readings" in str(submit(select, "TUMBLING (SIZE 2 HOURS)").reason)


def test_a_join_whose_rows_would_overflow_if_three_clusters_burst_at_once_is_refused(submit):
    select = f"SELECT r.node, r.ts, s.node, s.ts FROM rain r JOIN soil s {NEAR}"
    stormy = with_burst(villages(3, pairs=5), "rain", 20)
    promised(not submit(select, "TUMBLING (SIZE 9 MINUTES)", deployment=stormy).admitted, "admitted")


def test_a_join_is_still_timed_where_a_subquery_groups_its_rows_away(submit):
    select = "FROM (SELECT a.node, b.node, count(*) AS n FROM soil a, soil b GROUP BY ALL) WHERE n > 1"
    assert "282,240,000 combinations" in submit(select, "TUMBLING (SIZE 70 MINUTES)").reason


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_rows_that_are_chosen_for_a_gap_in_a_nullable_column_are_counted(submit, join):
    village = villages(1, pairs=12)
    soil = village.settings.tables["soil"]
    soil = replace(soil, columns=tuple(replace(column, nullable=True) for column in soil.columns))
    tables = {**village.settings.tables, "soil": soil}
    village = replace(village, settings=replace(village.settings, tables=tables))
    select = f"SELECT {COLUMNS} FROM rain r {join} soil s {NEAR} WHERE s.saturation IS NULL"
    assert not submit(select, "TUMBLING (SIZE 30 MINUTES)", deployment=village).admitted


def test_a_union_of_constants_does_not_multiply_the_price_of_a_join(submit):
    limits = " UNION ALL ".join(f"SELECT {n} AS n, {n / 2} AS most" for n in range(1, 13))
    tables = f"({limits}) v JOIN rain r ON r.node = n AND r.mm > most JOIN soil s {NEAR}"
    window, village = "TUMBLING (SIZE 5 MINUTES)", villages(1, 12)
    assert submit(f"SELECT {COLUMNS} FROM rain r JOIN soil s {NEAR}", window, "flat", village).admitted
    decision = submit(f"SELECT {COLUMNS} FROM {tables}", window, deployment=village)
    promised(decision.admitted, decision.reason)


def test_nor_does_one_whose_parts_share_the_readings_by_value(submit):
    bands = " UNION ALL ".join(f"FROM rain WHERE mm >= {n} AND mm < {n + 1}" for n in range(12))
    select = f"SELECT {COLUMNS} FROM ({bands}) r JOIN soil s {NEAR}"
    decision = submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=villages(1, 12))
    promised(decision.admitted, decision.reason)


@pytest.mark.parametrize(
    ("band", "admitted"),
    [
        ("mm > {0} AND mm <= {0}.9", True),
        ("mm BETWEEN {0} AND {0}.9", True),
        ("mm = -{0}", True),
        ("floor(mm) = {0}", True),
        ("floor(mm) + {0} = {0}", False),
        ("mm BETWEEN {0} AND 12", False),
        ("mm NOT BETWEEN {0} AND {0}.9", False),
        ("mm > {0} OR mm < {0}.5", False),
        ("mm = {0} OR (mm > {0}.2 AND mm < {0}.8)", True),
        ("NOT (mm < {0} OR mm > {0}.9)", True),
        ("mm IN ({0}, 99) AND mm <> 99", True),
        ("mm IN ({0}, 99)", False),
        ("mm NOT IN ({0}, {0}.5)", False),
        ("mm IN ({0}, mm)", False),
        ("mm = {0} OR floor(mm) = 3", False),
        ("NOT (mm <> {0} AND floor(mm) <> 3)", False),
    ],
)
def test_named_bands_count_once_unless_a_reading_can_be_in_several(submit, band, admitted):
    parts = (f"SELECT *, 'band {n}' AS band FROM rain WHERE {band.format(n)}" for n in range(12))
    select = f"WITH r AS ({' UNION ALL '.join(parts)}) SELECT band, {COLUMNS} FROM r JOIN soil s {NEAR}"
    decision = submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=villages(1, 12))
    assert decision.admitted if admitted else "the base (node 0) would need" in str(decision.reason), decision


def test_so_do_parts_that_list_their_values(submit):
    parts = " UNION ALL ".join(f"FROM rain WHERE mm IN ({n}, {n}.5)" for n in range(12))
    select = f"SELECT {COLUMNS} FROM ({parts}) r JOIN soil s {NEAR}"
    decision = submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=villages(1, 12))
    promised(decision.admitted, decision.reason)


@known_issue("union-is-priced-many-times")
def test_and_parts_that_only_arithmetic_shows_to_be_apart(submit):
    parts = " UNION ALL ".join(f"FROM rain WHERE abs(mm - {n}) < 0.5" for n in range(12))
    select = f"SELECT {COLUMNS} FROM ({parts}) r JOIN soil s {NEAR}"
    decision = submit(select, "TUMBLING (SIZE 5 MINUTES)", deployment=villages(1, 12))
    promised(decision.admitted, decision.reason)


def test_a_total_of_a_week_is_priced_by_its_panes(submit):
    gauges = (Station(node, "rain", node % 60 * 100, node // 60 * 100) for node in range(1, 3_301))
    large, select = replace(CREEK, stations=(STATIONS[0], *gauges)), "SELECT sum(mm) FROM rain"
    assert submit(select, "HOPPING (SIZE 7 DAYS, ADVANCE BY 1 HOUR)", "hourly", large).admitted
    refused = submit(select, "HOPPING (SIZE 7 DAYS, ADVANCE BY 15 MINUTES)", "often", large)
    assert refused.reason.startswith("time: the base")


def test_a_hopeless_join_is_refused_after_one_count_of_its_stations(submit, monkeypatch):
    run, counts = Counter._run, set()
    monkeypatch.setattr(Counter, "_run", lambda counter, select: counts.add(select) or run(counter, select))
    select = "SELECT a.ts, b.ts, c.ts FROM rain a, soil b, soil c WHERE a.mm < b.saturation + c.saturation"
    tables = {name: replace(table, burst=10) for name, table in CREEK.settings.tables.items()}
    stormy = replace(CREEK, settings=replace(CREEK.settings, tables=tables))
    assert "time: the base (node 0)" in submit(select, "TUMBLING (SIZE 1 HOUR)", deployment=stormy).reason
    assert len(counts) == 1
