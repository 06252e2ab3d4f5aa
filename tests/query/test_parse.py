from decimal import Decimal

import pyarrow as pa
import pytest
from hypothesis import given, reject, settings
from hypothesis import strategies as st

from meshjoin.deployment import Deployment, Station
from meshjoin.query.algebra import conjunction
from meshjoin.query.code import Op, Predicate
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.model import TRUE, Constant, Measured, Operation, Query, QueryError
from meshjoin.query.parse import parse
from tests.query.sample import DEPLOYMENT, STATIONS, bag, duckdb_answer, readings, select_sql, statement
from tests.query.strategies import measurements, select_lists, table_pairs

HEAD = "CREATE QUERY q AS SELECT a.node FROM rain a JOIN soil b ON TRUE"
GAUGE, PROBE = 1, 2  # station indices

projections = table_pairs.flatmap(lambda tables: st.tuples(st.just(tables), select_lists(tables)))
thorough = settings(max_examples=200, deadline=None, derandomize=True)


def query(select: str) -> Query:
    return parse(statement(select), DEPLOYMENT)


def join(select: str) -> Join:
    return Join(query(select), DEPLOYMENT)


def admitted(select: str) -> Join:
    try:
        return join(select)
    except QueryError as error:
        assert "overflow" in error.problem
        reject()


def where(condition: str) -> str:
    return statement(select_sql(condition))


def selecting(items: str) -> str:
    return statement(select_sql(select=items))


def joining(tables: str) -> str:
    return statement(f"SELECT 1 FROM {tables}")


def test_conjuncts_are_split_by_what_they_mention():
    split = query(select_sql("(a.mm > 8 AND b.x = 1) AND b.ts > b.y AND a.mm > b.y", on="a.x < b.x"))
    assert split.static == query(select_sql("a.x < b.x AND b.x = 1")).static != TRUE
    assert split.own[0] == Operation(Op.LT, (Constant(80), Measured(0, 0)))
    assert static_columns_of(split.own[1]) == static_columns_of(split.joint) == ("y",)


@pytest.mark.parametrize(
    "term", ["NOT (a.x > 1 OR a.mm > 2)", "a.x BETWEEN 1 AND a.mm", "a.x = 1 OR a.ts = 1"]
)
def test_a_conjunct_with_a_measured_column_never_narrows_the_sources(term):
    assert query(select_sql(term)).static == TRUE


def test_case_comments_and_optional_words_change_nothing():
    loose = parse(
        """/* why */ create query "Q" as select /*+ hint */ MM from RAIN inner join "Soil" as S -- pairs
        on st_dwithin(Rain.POS, s.pos, 2 + 3) where Temp != +1.0 - .0 window tumbling (size 1 minute)""",
        DEPLOYMENT,
    )
    plain = query(select_sql("b.temp <> 1", on="ST_DWithin(a.pos, b.pos, 5)"))
    assert (loose.name, loose.tables, loose.size_ms) == ("Q", ("rain", "soil"), 60_000)
    assert (loose.static, loose.own, loose.joint) == (plain.static, plain.own, plain.joint)


def test_a_hopping_window():
    hopping = parse(f"{HEAD} WINDOW HOPPING (SIZE 2 MINUTES, ADVANCE BY 30 SECONDS)", DEPLOYMENT)
    assert (hopping.size_ms, hopping.advance_ms) == (120_000, 30_000)


def test_output_names_are_made_unique():
    outputs = query(select_sql(select="a.node, b.NODE, a.x AS node_1, a.mm + 1, a.y report")).outputs
    assert [output.name for output in outputs] == ["node", "NODE_1", "node_1_1", "column_4", "report_1"]


# Each case marks with ^ the place that its error must point at.
@pytest.mark.parametrize(
    ("marked", "problem"),
    [
        (where("^b.saturaton > 1"), "no column saturaton in soil; did you mean saturation?"),
        (where("^node > 1"), "did you mean a.node or b.node?"),
        (where("^c.mm > 1"), "no table in this query is called c"),
        (where("a.mm ^/ 2 > 1"), "/ is not supported"),
        (where("^st_within(a.pos, b.pos, 1)"), "did you mean ST_DWithin?"),
        (where("^ST_DWithin(a.pos, b.x, 1)"), "expected ST_DWithin(a.pos, b.pos, metres)"),
        (where("a.mm > 1 AND ^a.owner = 3"), "text cannot be compared with a number"),
        (where("^a.pos = b.pos"), "use ST_DWithin"),
        (where("1 + ^a.owner > 3"), "arithmetic needs numbers"),
        (where("a.mm > 1 OR ^a.mm"), "expected a condition"),
        (where("1 < 2 + ^a.ts * b.ts"), "could overflow"),
        (where("^a.mm < 9223372036854775807"), "could overflow"),
        (where("a.mm > ^1e3"), "plain digits"),
        (where("a.mm > ^(1"), "never closed"),
        (where("a.mm > 1^)"), "closes nothing"),
        (where("a.owner = ^'farm"), "not closed"),
        (where("a.mm > 1 ^b"), "syntax error near b"),
        (where("a.mm BETWEEN 1 ^2"), "syntax error near 2"),
        (where("a.mm > 1^,"), "syntax error near ,"),
        (where("^a.mm IS NULL"), "IS is not supported"),
        (where("^a.mm BETWEEN SYMMETRIC 2 AND 1"), "SYMMETRIC is not supported"),
        (where("a.mm IN (SELECT ^1)"), "subqueries"),
        (where("TRUE GROUP BY ^a.node"), "GROUP BY is not supported"),
        (where("TRUE LIMIT ^5"), "LIMIT is not supported"),
        (selecting("a.x, ^a.pos"), "select x and y"),
        (selecting("^*"), "name the columns"),
        (selecting("^count(a.mm)"), "no function count"),
        (selecting("^1_000"), "plain digits"),
        (selecting("DISTINCT ON (^a.x) a.y"), "ON is not supported"),
        (joining("^rian a JOIN soil b ON TRUE"), "did you mean rain?"),
        (joining("^rain"), "exactly two tables"),
        (joining("rain a JOIN soil b ON TRUE JOIN ^soil c ON TRUE"), "exactly two tables"),
        (joining("rain LEFT JOIN ^soil ON TRUE"), "only inner joins"),
        (joining("rain SEMI JOIN ^soil ON TRUE"), "only inner joins"),
        (joining("rain JOIN ^soil"), "no condition"),
        (joining("rain JOIN ^rain ON TRUE"), "different aliases"),
        (HEAD + "^;", "no window"),
        (HEAD + " WINDOW ^SLIDING (SIZE 1 SECONDS)", "expected TUMBLING or HOPPING"),
        (HEAD + " WINDOW TUMBLING (SIZE ^0 SECONDS)", "above zero"),
        (HEAD + " WINDOW TUMBLING (SIZE 1 ^WEEKS)", "expected SECONDS or MINUTES"),
        (HEAD + " WINDOW TUMBLING (SIZE ^1441 MINUTES)", "longer than 24 hours"),
        (HEAD + " WINDOW HOPPING (SIZE 1 MINUTES^)", "ADVANCE BY"),
        (where("TRUE") + " ^DROP", "expected the end"),
        ('CREATE QUERY ^"../up" AS SELECT 1', "query name"),
        ("^", "expected CREATE"),
    ],
)
def test_an_error_says_what_is_wrong_and_where(marked, problem):
    before = marked[: marked.index("^")].split("\n")
    with pytest.raises(QueryError) as caught:
        parse(marked.replace("^", ""), DEPLOYMENT)
    assert problem in str(caught.value)
    assert str(caught.value).startswith(f"line {len(before)}, column {len(before[-1]) + 1}: ")


def test_overflow_and_gaps_are_judged_by_the_static_values_of_the_table_in_question():
    odd = Station(20, "rain", 0, 0, {"elevation": 2**62})
    deployment = Deployment(DEPLOYMENT.settings, (*STATIONS, odd))
    parse(where("b.elevation * 2 > 0 AND b.owner = 'farm'"), deployment)
    with pytest.raises(QueryError, match="overflow"):
        parse(where("a.elevation * 2 > 0"), deployment)
    with pytest.raises(QueryError, match="some nodes of rain have no value for owner"):
        parse(where("a.owner = 'farm'"), deployment)


def assert_refused_or_runnable(sql: str) -> None:
    try:
        parsed = parse(sql, DEPLOYMENT)
    except QueryError as error:
        assert 1 <= error.line <= sql.count("\n") + 1 and error.column >= 1
        assert str(error).isprintable()
        return
    Join(parsed, DEPLOYMENT)
    whole = conjunction(parsed.static, *parsed.own, parsed.joint)
    Predicate(compile_predicate(whole, static_columns_of(whole)))


_VALID = """CREATE QUERY q AS SELECT DISTINCT a . node AS n , - b.temp * 1.5 , 'x' FROM rain a JOIN soil b
    ON ST_DWithin ( a.pos , b.pos , 5 ) WHERE NOT ( a.mm BETWEEN 1 AND 2 OR abs ( b.temp ) IN ( 1 , 2 ) )
    AND a.owner < 'g' WINDOW HOPPING ( SIZE 2 MINUTES , ADVANCE BY 30 SECONDS ) ;"""
_FOREIGN = """CASE WHEN IF INTERVAL NULL IS LIKE UNION WITH ALL ANY EXISTS LATERAL OVER VALUES USING NATURAL
    INTO FOR date DIV PRIOR SHOW TRUE [ ] { } :: || ? @ $1 ' " ` -- /* */ 1e999 .5 1..2 0x1F ² \x00 \ud800"""
_WORDS = st.sampled_from([*_VALID.split(), *_FOREIGN.split(), "9" * 38, "9" * 5000]) | st.text(max_size=3)
EDITS = st.lists(
    st.tuples(st.integers(0, len(_VALID.split())), st.integers(0, 2), st.lists(_WORDS, max_size=2)),
    max_size=3,
)


@settings(max_examples=1000, deadline=None, derandomize=True)
@given(EDITS)
def test_a_mangled_query_is_refused_or_runs(edits):
    words = _VALID.split()
    for place, removed, added in edits:
        words[place : place + removed] = added
    assert_refused_or_runnable(" ".join(words))


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.binary().map(lambda junk: junk.decode(errors="surrogateescape")))
def test_binary_junk_is_refused(junk):
    assert_refused_or_runnable(junk)
    assert_refused_or_runnable(where(junk))


@pytest.mark.parametrize("repeats", [19, 50, 400, 20_000])
@pytest.mark.parametrize(
    ("opening", "closing"),
    [
        ("(", ")"),
        ("abs(", ")"),
        ("NOT ", ""),
        ("- ", ""),
        ("a.mm + ", ""),
        ("a.elevation * ", " * a.mm"),
        ("0.001 * ", ""),
        ("99999999999999999999 * ", ""),
        ("a.mm = 1 OR (b.temp = 2 AND ", ")"),
        ("CASE ", ""),
        ("IF ", ""),
        ("INTERVAL ", ""),
        ("array<", ">"),
        ("(SELECT ", ")"),
    ],
)
def test_deep_nesting_is_refused_or_runs(opening, closing, repeats):
    assert_refused_or_runnable(where(f"{opening * repeats}a.mm{closing * repeats} > 1"))


def test_no_readings_make_an_empty_table_with_the_right_columns():
    quiet = join(select_sql(select="DISTINCT a.mm, b.owner, b.node"))
    nothing = readings()
    table = quiet.to_arrow(quiet.project(nothing, nothing, *quiet.matches(nothing, nothing)))
    assert table.num_rows == 0
    assert [str(column) for column in table.schema.types] == ["decimal128(5, 1)", "string", "int64"]


def test_the_two_sides_may_be_different_readings():
    wet = join(select_sql("a.mm > 8", "a.mm * -0.5 AS half, b.owner"))
    left, right = readings((GAUGE, 0, 80, 0), (GAUGE, 1, 81, 0)), readings((PROBE, 2, 0, 0))
    table = wet.to_arrow(wet.project(left, right, *wet.matches(left, right)))
    assert table.to_pylist() == [{"half": Decimal("-4.05"), "owner": "O'Neill"}]


@thorough
@given(projections, measurements)
def test_rows_have_the_values_and_scales_that_duckdb_gives(projection, measured):
    tables, items = projection
    select = select_sql(select=items, tables=tables)
    join = admitted(select)
    ours = join.to_arrow(join.project(measured, measured, *join.matches(measured, measured)))
    truth = duckdb_answer(select, measured)
    ours.validate(full=True)
    assert bag(ours) == bag(truth)
    for our_type, true_type in zip(ours.schema.types, truth.schema.types, strict=True):
        assert pa.types.is_integer(our_type) == pa.types.is_integer(true_type)
        assert getattr(our_type, "scale", None) == getattr(true_type, "scale", None)
