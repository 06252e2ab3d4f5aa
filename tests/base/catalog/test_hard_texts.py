"""No text can hang or crash the base. Previews and questions are planned as these submissions are."""

from contextlib import closing

import pytest
from sqlglot.parser import Parser

from meshjoin.base.catalog import Catalog, CatalogEdits, planning
from meshjoin.query import statements
from meshjoin.query.model import TRUE
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.session import Sandbox
from meshjoin.store.store import Store
from tests.support.catchments import BASIN

MEDIANS = "SELECT node, median(mm) FROM rain WHERE {} GROUP BY node"


def statement(select: str) -> str:
    return f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 30 SECONDS)"


@pytest.fixture
def api(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)
    return CatalogEdits(Catalog(BASIN, store), lambda query, others: [], enforces_season=False)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT r.node FROM rain r " + " ".join(f"JOIN soil s{n}" for n in range(32)),
        MEDIANS.format("ARRAY[" * 22 + "mm" + "]" * 22 + " IS NULL"),
        MEDIANS.format("decimal(" * 19 + "mm" + ")" * 19),
    ],
    ids=["joins", "arrays", "types"],
)
def test_the_parser_has_a_budget_of_steps(api, monkeypatch, select):
    steps, advance = iter(range(20_000)), Parser._advance

    def counted(parser, times=1):
        assert next(steps, None) is not None, "it is still parsing"
        advance(parser, times)

    monkeypatch.setattr(Parser, "_advance", counted)
    assert "too long to read" in api.submit(0, statement(select)).reason


def test_planning_has_a_budget_of_time_but_what_was_admitted_is_always_planned_again(api, monkeypatch):
    many = MEDIANS.format(" AND ".join(f"x % {n} > 0" for n in range(2, 20)))
    assert api.submit(0, statement(many)).admitted
    monkeypatch.setattr(planning, "PLANNING_S", 0.001)
    assert "too much processor time to plan" in api.replace(0, statement(many + " ORDER BY 1")).reason
    assert api.catalog.draft(api.admitted("q")).cost


@pytest.mark.parametrize(
    ("select", "reason"),
    [
        ("SELECT 1 FROM " + ", ".join(f"nodes n{n}" for n in range(30)), "at most 24 tables"),
        ("SELECT " + "*, " * 120 + "1 FROM rain", "at most 1,000 columns"),
        (
            "SELECT "
            + "CASE " * 7
            + "x"
            + " WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN 1 END" * 7
            + " FROM rain",
            "too large",
        ),
    ],
    ids=["tables", "columns", "cases"],
)
def test_what_would_multiply_the_work_of_a_later_pass_is_refused(api, select, reason):
    assert reason in api.submit(0, statement(select)).reason


def test_so_are_many_joins_of_every_station_with_every_other(api, monkeypatch):
    monkeypatch.setattr(planning, "MOST_FURTHER_PAIRS", 10)
    joins = [f"SELECT a.node FROM rain a, rain b WHERE a.mm > b.mm + {n}" for n in range(3)]
    assert "too many stations" in api.submit(0, statement(" UNION ".join(joins))).reason
    assert api.submit(0, statement(" UNION ".join(joins[:2]))).admitted


def test_and_one_such_join_under_very_many_conditions(api, monkeypatch):
    monkeypatch.setattr(planning, "MOST_PAIR_TERMS", 1_000)
    join = "SELECT a.node FROM rain a, rain b WHERE "
    conditions = [f"a.mm * {n} < b.mm + a.x" for n in range(2, 100)]
    assert "too many stations" in api.submit(0, statement(join + " OR ".join(conditions))).reason
    assert api.submit(0, statement(join + conditions[0])).admitted


def test_a_long_sum_is_not_written_out_for_each_item_of_a_long_list():
    listed = ", ".join(map(str, range(500)))
    long, short = (MEDIANS.format(f"{x} IN ({listed})") for x in (" + ".join(["mm"] * 20), "mm"))
    assert [plan_query(statement(s), BASIN).blocks[0].own[0] == TRUE for s in (long, short)] == [True, False]


def test_comments_that_are_never_closed_are_searched_once(monkeypatch):
    searches, marks = [], statements._COMMENT_MARK

    class Counted:
        def finditer(self, text, start):
            searches.append(start)
            return marks.finditer(text, start)

    monkeypatch.setattr(statements, "_COMMENT_MARK", Counted())
    assert statements.split_statements("a /* " * 50 + "/* b */; c")[1].sql == "c"
    assert len(searches) == 1


@pytest.mark.parametrize("repeats", [20, 50, 400])
@pytest.mark.parametrize("link", ["::INT", " + x", " % 7", ".abs()", " IS NULL", " NOTNULL"])
def test_a_long_chain_is_refused_or_answered(api, link, repeats):
    decision = api.submit(0, statement(MEDIANS.format(f"(x{link * repeats})::INT > 8")))
    if decision.admitted:
        answerer = api.catalog.running[0].answerer
        assert answerer.provisional(answerer.answer(answerer.sandbox.no_readings), [1]) == []
    else:
        assert decision.reason.startswith("line 1, column ")


def test_a_long_chain_of_or_is_not_deep(api):
    assert api.submit(0, statement(MEDIANS.format(" OR ".join(f"node = {n}" for n in range(200))))).admitted


def test_a_text_that_an_earlier_version_admitted_is_still_loaded(tmp_path, monkeypatch):
    tables = "rain r JOIN soil s USING (catchment) JOIN thresholds USING (catchment)"
    select = f"FROM (SELECT r.node, s.node FROM {tables} ORDER BY r.node, r.ts) LIMIT 3"
    sql = f"CREATE QUERY {{}} AS {select} WINDOW TUMBLING (SIZE 1 MINUTE)"
    with closing(Store(tmp_path / "store", False, 0)) as store:
        with monkeypatch.context() as earlier:
            earlier.setattr(Sandbox, "tie_in", lambda *_: None)
            assert (
                CatalogEdits(Catalog(BASIN, store), lambda *_: [], False)
                .submit(0, sql.format("old"))
                .admitted
            )
        api = CatalogEdits(Catalog(BASIN, store), lambda *_: [], False)
        assert [entry.answerer.query.name for entry in api.catalog.running] == ["old"]
        assert not api.submit(0, sql.format("new")).admitted
        assert api.load_table(1, "thresholds", BASIN.lookups["thresholds"]).first_windows_ms.keys() == {"old"}
        api.pause(2, "old")
        assert api.resume(3, "old").admitted
