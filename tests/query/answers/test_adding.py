"""Which texts a single lacking sample can silence."""

import pytest
from sqlglot import parse_one

from meshjoin.query.answers.adding import adds_up
from meshjoin.query.sql.dialect import DIALECT

RANK = "row_number() OVER (PARTITION BY node ORDER BY ts)"


@pytest.mark.parametrize(
    ("test", "counts"),
    [("= 3", True), (">= 3", True), ("BETWEEN 2 AND 4", True), ("= 1", False), ("<= 3", False)],
)
def test_a_rank_counts_readings_unless_the_first_are_taken(test, counts):
    for text in (
        f"SELECT node FROM rain QUALIFY {RANK} {test}",
        f"SELECT node FROM (SELECT node, {RANK} AS n FROM rain) WHERE n {test}",
    ):
        assert adds_up(parse_one(text, "duckdb")) == counts


BY_TIME = "OVER (PARTITION BY node ORDER BY ts)"
RANKED = f"(SELECT node, {RANK} AS n FROM rain)"


@pytest.mark.parametrize(
    "text",
    [
        "SELECT node FROM rain GROUP BY node HAVING max(mm, 3)[3] > 5",
        "SELECT node FROM rain GROUP BY node HAVING max_by(mm, ts, 3)[3] > 5",
        f"SELECT node FROM rain QUALIFY nth_value(mm, 3) {BY_TIME} > 5",
        f"SELECT node FROM rain QUALIFY mm + lag(mm) {BY_TIME} > 15",
        f"SELECT node FROM rain QUALIFY lead(mm, 2) {BY_TIME} - mm > 5",
        f"SELECT node FROM (SELECT node, max(n) AS wet FROM {RANKED} GROUP BY node) WHERE wet >= 3",
        f"SELECT node FROM (SELECT node, n AS m FROM {RANKED}) WHERE m >= 3",
        f"SELECT node FROM (SELECT node, {RANK} FROM rain) AS t(node, n) WHERE n >= 3",
        "SELECT node FROM rain WHERE (SELECT mm FROM rain ORDER BY mm LIMIT 1 OFFSET 2) > 5",
    ],
)
def test_so_does_any_other_way_to_a_later_reading(text):
    assert adds_up(parse_one(text, dialect=DIALECT))


@pytest.mark.parametrize(
    "text",
    [
        "SELECT node, arg_max(ts, mm) FROM rain GROUP BY node HAVING max(mm) > 5",
        f"SELECT node FROM rain QUALIFY mm - lag(mm) {BY_TIME} > 5",
        f"SELECT node, n FROM {RANKED} ORDER BY n",
        "SELECT node FROM rain GROUP BY node ORDER BY max(mm), node LIMIT 2 OFFSET 1",
    ],
)
def test_but_not_a_peak_or_a_step_or_a_rank_that_is_only_shown(text):
    assert not adds_up(parse_one(text, dialect=DIALECT))
