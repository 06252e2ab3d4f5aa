"""Which texts a single lacking sample can silence."""

import pytest
from sqlglot import parse_one

from meshjoin.query.answers.adding import adds_up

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
