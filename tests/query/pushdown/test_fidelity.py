"""What runs means what the user wrote, however sqlglot reads or prints it."""

from random import Random

import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.logical import Fidelity
from meshjoin.query.model import TRUE
from meshjoin.query.pushdown.driver import plan_query
from tests.query.pushdown.basin import DEPLOYMENT, checked, plan, random_readings
from tests.support.catchments import BASIN
from tests.support.cookbook import EXAMPLES

TOTALS = "(SELECT node, name, zone, max(mm) AS peak FROM rain GROUP BY ALL)"


@pytest.mark.parametrize(
    "call",
    [
        "jaro_winkler_similarity(name, 'FARM', 0.9)",
        "jaro_winkler_similarity(name, 'farm')",
        "regexp_replace(name, 'a', 'o', 'g')",
        "date_diff('second', epoch_ms(0), epoch_ms(1500 * node))",
    ],
)
def test_a_call_around_totals_is_kept_as_it_was_written(call):
    assert checked(f"SELECT node, {call}, peak FROM {TOTALS}").over_partials


@pytest.mark.parametrize("item", ["lag(zone IGNORE NULLS) OVER (ORDER BY node)", "zone IN [1, NULL]"])
def test_a_select_list_that_sqlglot_would_change_is_never_printed(item):
    query = checked(f"SELECT node, {item} FROM {TOTALS} WHERE peak > -9")
    assert query.over_partials is None and "unusual syntax" in query.notes[-1]


def test_filters_are_still_pushed_down_below_such_a_select_list():
    query = checked("SELECT node, zone IN [1, NULL] FROM rain WHERE mm > 1")
    assert query.fidelity == Fidelity.CONDITIONS and query.blocks[0].own[0] != TRUE


def test_a_condition_that_sqlglot_misreads_keeps_no_reading_at_home():
    """To sqlglot this is NOT IN (1, NULL), which never holds."""
    query = checked("SELECT node, ts FROM rain WHERE NOT (zone IN [1, NULL])")
    assert query.fidelity == Fidelity.NONE


def test_no_row_of_a_misread_summary_is_called_certain():
    query = plan("SELECT zone IN [1, NULL] AS upper, sum(mm) FROM rain GROUP BY ALL")
    answerer = Answerer(query, DEPLOYMENT)
    answer = answerer.answer(random_readings(Random(0)))
    assert len(answer) and all(answerer.provisional(answer, left_out=[7]))


def test_a_name_with_a_kelvin_sign_is_not_the_name_with_a_k():
    select = 'SELECT k.node, k.ts FROM rain k WHERE EXISTS (FROM soil "\u212a" WHERE k.x > 1 AND temp > 0)'
    checked(select)


def test_everyday_sql_is_read_whole():
    assert {plan_query(example, BASIN).fidelity for example in EXAMPLES} == {Fidelity.WHOLE}
    conditions = "name IS NOT NULL AND (mm > .5) IS NOT TRUE AND x ^ 2 > y::INT AND name NOT LIKE 'W%'"
    assert plan(f"FROM rain WHERE {conditions} ORDER BY mm ASC NULLS LAST").fidelity == Fidelity.WHOLE
