"""The text of a statement: its window, its intervals, its kind, and what is wrong with it."""

from contextlib import suppress
from random import Random

import duckdb
import pytest

from meshjoin.query.algebra import conjunction
from meshjoin.query.code import Predicate
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.model import TRUE, QueryError
from meshjoin.query.pushdown.driver import plan_query
from tests.query.pushdown.basin import DEPLOYMENT, check_promise, plan

HEAD = "CREATE QUERY q AS SELECT node FROM rain"
WINDOW = " WINDOW TUMBLING (SIZE 1 MINUTE)"


@pytest.mark.parametrize(
    ("window", "size_s", "advance_s"),
    [
        ("tumbling (size 1 second)", 1, 1),
        ("TUMBLING (SIZE 1 DAY)", 86_400, 86_400),
        ("HOPPING (SIZE 2 HOURS, ADVANCE BY 5 MINUTES)", 7200, 300),
    ],
)
def test_windows(window, size_s, advance_s):
    select = "SELECT node, sum(mm) OVER w FROM rain WINDOW w AS (PARTITION BY node)"
    query = plan(select + " -- why", window)
    assert (query.select, query.size_ms, query.advance_ms) == (select, 1000 * size_s, 1000 * advance_s)


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ("abs(a.ts - b.ts) < INTERVAL 5 SECONDS", "abs(a.ts - b.ts) < 5000"),
        ("b.ts BETWEEN a.ts - interval '1.5 second' AND a.ts", "b.ts BETWEEN a.ts - 1500 AND a.ts"),
        ("a.ts + INTERVAL '2' MINUTE - INTERVAL 1 HOUR > b.ts", "a.ts + 120000 - 3600000 > b.ts"),
    ],
)
def test_an_interval_beside_ts_is_its_milliseconds(written, meant):
    one, other = (plan(f"SELECT a.ts FROM rain a JOIN soil b ON {on}") for on in (written, meant))
    assert one.blocks == other.blocks and one.blocks[0].joint != TRUE
    check_promise(one, Random(0))


@pytest.mark.parametrize(
    "test", ["{} <> INTERVAL 10 SECONDS", "INTERVAL 10 SECONDS = {}", "{} != -(INTERVAL 1 HOUR)"]
)
@pytest.mark.parametrize(("ts", "is_replaced"), [("epoch_ms(ts)", False), ("ts", True)])
def test_an_interval_that_is_equated_goes_by_the_type_of_the_other_side(test, ts, is_replaced):
    gap = test.format("ts - lag(ts) OVER (PARTITION BY node ORDER BY ts)")
    select = (
        f"SELECT node FROM (SELECT node, {ts} AS ts FROM rain WHERE zone = '1') QUALIFY {gap} AND node = 2"
    )
    assert ("INTERVAL" not in plan(select).select) == is_replaced


def test_an_interval_beside_a_timestamp_is_left_alone():
    select = "SELECT hour(epoch_ms(ts) + INTERVAL 1 HOUR) FROM rain"
    assert plan(select).select == select


@pytest.mark.parametrize(
    ("select", "is_summary"),
    [
        ("SELECT * FROM rain", False),
        ("SELECT DISTINCT round(mm), lower(s.name) FROM rain NATURAL JOIN limits, soil s ORDER BY 1", False),
        ("SELECT mean(mm) FROM rain", True),
        ("SELECT geomean(mm) FROM rain", True),
        ("SELECT wavg(mm, x) FROM rain", True),
        ("SELECT node FROM rain GROUP BY node", True),
        ("SELECT DISTINCT ON (node) mm FROM rain ORDER BY node, ts", True),
        ("SELECT mm FROM rain ORDER BY mm OFFSET 1", True),
        ("SELECT mm FROM rain LEFT JOIN limits USING (zone)", True),
        ("SELECT mm FROM (FROM rain)", True),
        ("SELECT mm FROM rain UNION ALL SELECT level FROM river", True),
    ],
)
def test_listings_and_summaries(select, is_summary):
    assert plan(select).is_summary == is_summary


# Each case marks with ^ the place that its error must point at.
@pytest.mark.parametrize(
    ("marked", "problem"),
    [
        (HEAD + "^;", "no window"),
        (HEAD + " WINDOW ^SLIDING (SIZE 1 SECONDS)", "expected TUMBLING or HOPPING"),
        (HEAD + " WINDOW TUMBLING (SIZE ^0 SECONDS)", "above zero"),
        (HEAD + " WINDOW TUMBLING (SIZE 1 ^WEEK)", "expected SECONDS, MINUTES, HOURS or DAYS"),
        (HEAD + " WINDOW TUMBLING (SIZE ^2 DAYS)", "longer than 24 hours"),
        (HEAD + " WINDOW HOPPING (SIZE 1 MINUTES^)", "ADVANCE BY"),
        (HEAD + WINDOW + "; ^DROP TABLE rain", "expected the end"),
        (HEAD + "\nWHERE mm > ^(1" + WINDOW, "never closed"),
        (HEAD + "\nWHERE mm > 1^)" + WINDOW, "closes nothing"),
        (HEAD + "\nWHERE name = ^'Farm" + WINDOW, "not closed"),
        (HEAD + "\nWHERE mm > 1 ^b" + WINDOW, "syntax error"),
        (HEAD + "\nWHERE mm BETWEEN 1 ^2" + WINDOW, "syntax error"),
        (HEAD + "\nWHERE mm > 1^," + WINDOW, "syntax error"),
        (HEAD + " JOIN ^soil" + WINDOW, "syntax error"),
        (HEAD + " r\nWHERE ^r.mmm > 1" + WINDOW, "no column mmm in r; did you mean mm?"),
        (HEAD + "\nWHERE ^c.mm > 1" + WINDOW, '"c" not found'),
        ("CREATE QUERY q AS SELECT ^node FROM rain a, soil b" + WINDOW, "'a.node' or 'b.node'"),
        (HEAD + "\nWHERE ts > INTERVAL 1 HOUR AND ^random() > 0" + WINDOW, "random"),
        ("CREATE QUERY q AS SELECT 1 FROM ^rian" + WINDOW, "did you mean rain?"),
        ("CREATE QUERY q AS ^DELETE FROM rain" + WINDOW, "expected SELECT"),
        ('CREATE QUERY ^"../up" AS SELECT 1', "query name"),
        ("^", "expected CREATE"),
    ],
)
def test_an_error_says_what_is_wrong_and_where(marked, problem):
    before = marked[: marked.index("^")].split("\n")
    with pytest.raises(QueryError) as caught:
        plan_query(marked.replace("^", ""), DEPLOYMENT)
    assert problem in str(caught.value)
    assert str(caught.value).startswith(f"line {len(before)}, column {len(before[-1]) + 1}: ")


def assert_refused_or_runnable(sql: str) -> None:
    try:
        query = plan_query(sql, DEPLOYMENT)
    except QueryError as error:
        assert 1 <= error.line <= sql.count("\n") + 1 and error.column >= 1 and str(error).isprintable()
        return
    for block in query.blocks:
        Join(block, DEPLOYMENT)
        whole = conjunction(block.static, *block.own, block.joint)
        Predicate(compile_predicate(whole, static_columns_of(whole)))
    with suppress(duckdb.DataError):  # a cast or a product may fail only once there are readings
        check_promise(query, Random(0))


_VALID = """CREATE QUERY q AS SELECT a.zone AS z , count ( * ) , sum ( - b.temp * 1.5 )
    FROM rain a JOIN soil b ON ST_DWithin ( a.pos , b.pos , 5 ) LEFT JOIN limits t ON t.zone = a.zone
    WHERE NOT ( a.mm BETWEEN 1 AND 2 OR abs ( b.temp ) IN ( 1 , 2 ) ) AND a.name < 'G'
    GROUP BY a.zone HAVING max ( mm ) > 0 ORDER BY z
    WINDOW HOPPING ( SIZE 2 MINUTES , ADVANCE BY 30 SECONDS ) ;"""
_FOREIGN = """CASE WHEN IF INTERVAL NULL IS LIKE UNION WITH ALL ANY EXISTS LATERAL OVER VALUES USING NATURAL
    DISTINCT RIGHT FULL SEMI ASOF TRUE
    [ ] { } :: || ? @ ! $1 ' " ` -- /* */ 1e999 .5 1..2 0x1F ² \x00 \ud800"""


def mangled(random: Random) -> str:
    words, others = _VALID.split(), [*_VALID.split(), *_FOREIGN.split(), "9" * 38, "9" * 5000]
    for _ in range(random.choice([1, 1, 2])):
        place = random.randrange(len(words))
        words[place : place + random.randrange(3)] = random.choices(others, k=random.randrange(3))
    return " ".join(words)


def test_a_mangled_query_is_refused_or_keeps_the_promise():
    random = Random(0)
    for _ in range(300):
        assert_refused_or_runnable(mangled(random))


def test_binary_junk_is_refused():
    random = Random(0)
    for _ in range(100):
        junk = random.randbytes(random.randrange(12)).decode(errors="surrogateescape")
        assert_refused_or_runnable(junk)
        assert_refused_or_runnable(f"{HEAD} WHERE {junk}{WINDOW}")


@pytest.mark.parametrize("repeats", [19, 70, 20_000])
@pytest.mark.parametrize(
    ("opening", "closing"),
    [
        ("abs(", ")"),
        ("NOT ", ""),
        ("- ", ""),
        ("mm + ", ""),
        ("0.1 * ", ""),
        ("(", ")"),
        ("mm = 1 OR (x = 2 AND ", ")"),
        ("99999999999999999999 * ", ""),
        ("CASE ", ""),
        ("IF ", ""),
        ("INTERVAL ", ""),
        ("array<", ">"),
        ("(SELECT ", ")"),
    ],
)
def test_deep_nesting_is_refused_or_runs(opening, closing, repeats):
    assert_refused_or_runnable(f"{HEAD} WHERE {opening * repeats}mm{closing * repeats} > 1{WINDOW}")


@pytest.mark.parametrize("kind", ["right_semi", "right_anti", "mark", "single", "left", "anti"])
def test_a_join_by_type_is_refused(kind):
    with pytest.raises(QueryError, match="JOIN BY"):
        plan(f"SELECT * FROM rain r JOIN /* so */ by (TYPE {kind}) soil ON r.mm > 1")
