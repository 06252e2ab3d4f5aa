import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.query.statements import NAME, Statement, split_statements, statement_name

GOOD = "CREATE QUERY good AS SELECT 'x', \"y\" /* z */ FROM t"


def test_statements_keep_their_names_text_and_lines():
    text = "\ufeff-- heading; CREATE QUERY no\n\ncreate query a AS x;;\n/* b; */ CREATE\nQUERY b AS y -- end"
    assert split_statements(text) == [
        Statement("a", "create query a AS x", 3),
        Statement("b", "CREATE\nQUERY b AS y", 4),
    ]


def test_strings_and_comments_hide_semicolons_and_headers():
    sql = "CREATE QUERY a AS 'it''s; CREATE QUERY' /* /* ; */\nCREATE QUERY b AS ; */ \"--;\" x"
    assert [statement.sql for statement in split_statements(sql + ";")] == [sql]


@pytest.mark.parametrize("flaw", ["((", "'open", '"open', "/* open", "x"])
@pytest.mark.parametrize("separator", [";\n", "\n", "; "])
def test_a_broken_statement_does_not_swallow_the_next(flaw, separator):
    bad, good = split_statements(f"CREATE QUERY bad AS SELECT {flaw}{separator}{GOOD};")
    assert (bad.name, good.name, good.sql) == ("bad", "good", GOOD)


@pytest.mark.parametrize("sql", ["SELECT 1", "CREATE QUERY", "CREATE QUERY AS x", "CREATE QUERY a/../b AS x"])
def test_a_statement_without_a_usable_name_is_named_after_its_line(sql):
    assert statement_name(sql) is None
    assert split_statements(f"\n{sql}") == [Statement("statement_2", sql, 2)]


@settings(deadline=None, derandomize=True)
@given(
    st.lists(st.sampled_from(["CREATE QUERY ", "'", '"', "--", "/*", ";", "\n", "("]) | st.text(max_size=3))
)
def test_no_junk_hides_the_query_after_it(junk):
    statements = split_statements("".join(junk) + f"\n{GOOD}")
    assert statements[-1].sql == GOOD
    assert all(NAME.fullmatch(statement.name) for statement in statements)
