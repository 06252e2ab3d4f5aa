import pyarrow as pa
import pytest

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.question import NotAQuestion, understand
from meshjoin.verify.truth import Truth
from tests.support.handmade import EVERY_PAIR, FAR_PROBE, GAUGE, PROBE, scenario_asking

SCENARIO = scenario_asking(EVERY_PAIR)
HALF_MINUTES = "WINDOW TUMBLING (SIZE 30 SECONDS)"


def answer(sql: str, saved: list[tuple[int, int]]):
    truth = Truth(SCENARIO, pa.Table.from_pylist([{"node": node, "ts": ts} for node, ts in saved]), threads=1)
    meaning = truth.meaning_of(understand(ScheduledQuery("q", sql), SCENARIO.deployment.settings))
    truth.list_rows(meaning, meaning.question.owed_starts_ms)
    one, other = meaning.pairs
    ids = [station.node for station in SCENARIO.deployment.stations]
    pairs = sorted((ids[a], ids[b]) for a, b in zip(one, other, strict=True))
    return pairs, truth.db.execute("SELECT window_start, c0 FROM truth ORDER BY ALL").fetchall()


def test_two_readings_join_in_every_hopping_window_that_holds_both():
    sql = """CREATE QUERY q AS SELECT s.ts - r.ts FROM rain r JOIN soil s ON s.node = 30
        WINDOW HOPPING (SIZE 50 SECONDS, ADVANCE BY 20 SECONDS)"""
    _, rows = answer(sql, [(GAUGE, 203_000), (PROBE, 206_000), (PROBE, 226_000)])
    assert rows == [(160_000, 3000), (180_000, 3000), (180_000, 23_000), (200_000, 3000), (200_000, 23_000)]


@pytest.mark.parametrize(
    ("condition", "probes"),
    [
        ("ST_DWithin(r.pos, s.pos, 200)", [PROBE]),
        ("ST_DWithin(r.pos, s.pos, 199.99)", []),
        ("ST_Distance(r.pos, s.pos) <= 200", [PROBE]),
        ("NOT ST_DWithin(s.pos, r.pos, 399)", [FAR_PROBE]),
        ("(r.mm > 99 AND (s.x > 500))", [FAR_PROBE]),
        ("r.mm > 99 OR s.x > 500", [PROBE, FAR_PROBE]),
    ],
)
def test_sources_come_from_the_static_conjuncts_alone(condition, probes):
    sql = f"CREATE QUERY q AS SELECT r.mm FROM rain r JOIN soil s ON {condition} {HALF_MINUTES}"
    assert answer(sql, [(GAUGE, 3000)])[0] == [(GAUGE, probe) for probe in probes]


NEAR = "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"


@pytest.mark.parametrize(
    ("select", "is_rewritten"),
    [
        (f"SELECT count(*), sum(r.mm * s.saturation) FROM {NEAR}", True),
        (f"SELECT r.ts, s.ts FROM {NEAR} WHERE r.ts < s.ts OR s.x > 500", True),
        (f"SELECT s.node, count(*) FROM {NEAR} OR r.ts < s.ts GROUP BY ALL", True),
        ("SELECT count(*) FROM soil, soil b WHERE ST_Distance(soil.pos, b.pos) < 5", True),
        (
            "SELECT sum(node) FROM soil a JOIN soil b USING (node) WHERE ST_DWithin(a.pos, b.pos, 1)",
            True,
        ),
        (f"SELECT -s.ts, r.ts FROM {NEAR} ORDER BY s.node LIMIT 2", True),
        (f"SELECT arg_max(-s.ts, r.node), list(r.ts - s.ts) FROM {NEAR}", True),
        (f"SELECT * FROM {NEAR}", False),
        (f"SELECT r FROM {NEAR}", False),
        (f"SELECT count(*) FROM {NEAR.replace('JOIN', 'RIGHT JOIN')}", False),
    ],
)
def test_a_large_mesh_has_the_same_truth_from_only_the_pairs_that_are_near(select, is_rewritten, monkeypatch):
    query, truth = ScheduledQuery("q", f"CREATE QUERY q AS {select} {HALF_MINUTES}"), Truth(SCENARIO, None)
    plain = truth.meaning_of(question := understand(query, SCENARIO.deployment.settings))
    monkeypatch.setattr("meshjoin.verify.truth.LARGE_MESH_STATIONS", 0)
    large = truth.meaning_of(question)
    assert not plain.by_partner and bool(large.by_partner) == is_rewritten
    rows, same = (sorted(truth.window_rows(each, 180_000), key=repr) for each in (plain, large))
    assert rows and rows == same


def test_comments_and_case_do_not_matter():
    sql = """create query q as -- WINDOW TUMBLING (SIZE 1 SECONDS)
        select '--' from Soil a join SOIL b on a.node = b.node window tumbling (size 1 minute) /* done */"""
    assert answer(sql, [(PROBE, 126_000)])[1] == [(120_000, "--")]


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM nodes",
        "SELECT r.mm FROM rain r, read_csv('nodes.csv')",
        "DELETE FROM rain",
        "SELECT r.mm FROM rain r JOIN snow s ON true",
        "SELECT FROM WHERE ((",
    ],
)
def test_what_the_contract_does_not_define_has_no_truth(select):
    with pytest.raises(NotAQuestion):
        answer(f"CREATE QUERY q AS {select} {HALF_MINUTES}", [(GAUGE, 3000)])


@pytest.mark.parametrize(
    ("span", "size_ms"), [("1 SECOND", 1000), ("2 hours", 7_200_000), ("1 DAY", 86_400_000)]
)
def test_units_may_be_singular_or_plural(span, size_ms):
    sql = f"CREATE QUERY q AS SELECT mm FROM rain WINDOW HOPPING (SIZE {span}, ADVANCE BY 1 MINUTE)"
    question = understand(ScheduledQuery("q", sql), SCENARIO.deployment.settings)
    assert (question.size_ms, question.advance_ms) == (size_ms, 60_000)


def test_a_call_in_a_listing_keeps_its_arguments():
    call = "jaro_winkler_similarity(r.kind, 'RAIN', 0.9)"
    sql = f"CREATE QUERY q AS SELECT {call} FROM rain r JOIN soil s ON s.node = 30 {HALF_MINUTES}"
    assert answer(sql, [(GAUGE, 203_000), (PROBE, 206_000)])[1] == [(180_000, 0)]


def test_a_subquery_in_an_outer_join_shifts_no_column_of_the_next():
    sql = f"""CREATE QUERY q AS SELECT sum(c.i) FROM range(5) a(i)
        RIGHT JOIN range(5) b(i) ON a.i = b.i AND a.i > (SELECT count(*) FROM (FROM rain LIMIT 1))
        JOIN range(5) c(i) ON b.i <= c.i {HALF_MINUTES}"""
    truth = Truth(SCENARIO, None)
    meaning = truth.meaning_of(understand(ScheduledQuery("q", sql), SCENARIO.deployment.settings))
    assert truth.window_rows(meaning, 180_000) == [(sum(c for b in range(5) for c in range(b, 5)),)]


def test_a_semi_join_keeps_its_nulls():
    sql = f"""CREATE QUERY q AS SELECT count(v) FROM
        (SELECT if(i % 2 = 0, i, NULL) AS v, i AS x, i AS y FROM range(3000) t(i), (FROM rain LIMIT 1)) a
        SEMI JOIN (SELECT i AS x, i AS y FROM range(3000) t(i)) b
        ON b.x >= a.x - 3 AND b.x <= a.x + 3 AND (a.x - b.x) ** 2 + (a.y - b.y) ** 2 <= 9 {HALF_MINUTES}"""
    truth = Truth(SCENARIO, None)
    meaning = truth.meaning_of(understand(ScheduledQuery("q", sql), SCENARIO.deployment.settings))
    assert truth.window_rows(meaning, 180_000) == [(1500,)]
