"""Names that look like a column of one table, and that DuckDB binds to something else."""

import pytest

from meshjoin.query.model import TRUE
from meshjoin.query.sql.scope import Scopes
from meshjoin.query.sql.statement import read_select
from tests.query.pushdown.basin import DEPLOYMENT, checked, sources

BESIDE_RAIN = "SELECT r.node FROM rain r WHERE EXISTS (SELECT 1 FROM soil s WHERE s.node > r.node AND {})"


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM rain alias WHERE EXISTS (SELECT temp AS mm FROM soil WHERE temp + alias.mm > 300)",
        BESIDE_RAIN.format("0 < (SELECT count(*) FROM crews ANTI JOIN nodes ON false WHERE x > 2)"),
        BESIDE_RAIN.format("0 < (SELECT count(*) FROM crews SEMI JOIN nodes ON true WHERE x < 0)"),
        BESIDE_RAIN.format("(SELECT zone.abs()) = 0"),
        "SELECT s.node FROM soil s, (SELECT 99 AS temp) v JOIN limits l ON temp > 50",
        "SELECT pos.node FROM soil pos, rain r JOIN limits l ON pos.x > 2",
        "SELECT s.node FROM (SELECT 1 AS zone) v JOIN limits l USING (zone), soil s WHERE zone = 1",
        "SELECT r.node FROM rain r WHERE x = 0 AND node > ((SELECT node FROM nodes r) "
        "ORDER BY (SELECT count(*) FROM soil s WHERE s.x = r.x) DESC, 1 LIMIT 1)",
    ],
)
def test_a_name_with_two_possible_meanings_keeps_no_needed_reading_at_home(select):
    checked(select)


@pytest.mark.parametrize(
    "rest",
    [
        "FROM soil s WHERE s.zone IN (SELECT zone FROM limits WHERE warn > 0.5)",
        "FROM soil s, nodes n JOIN limits l ON l.warn > 0.5 AND l.zone = s.zone",
        "FROM soil s SEMI JOIN nodes n USING (node) WHERE s.zone = 1",
    ],
)
def test_a_name_with_one_still_chooses_the_sources(rest):
    assert sources(checked(f"SELECT s.node, s.ts {rest}").blocks[0]) == [3, 14]


def test_the_on_of_a_semi_join_still_filters_its_table():
    query = checked("SELECT r.node FROM rain r SEMI JOIN soil s USING (zone) SEMI JOIN river ON level > 1")
    blocks = {block.tables: block for block in query.blocks}
    assert blocks["rain", "soil"].static != TRUE and blocks["river",].own[0] != TRUE


def test_elsewhere_the_name_is_not_that_tables():
    [scope] = Scopes(read_select("SELECT x AS mm FROM soil SEMI JOIN rain ON true WHERE mm > 1"), DEPLOYMENT)
    assert scope.resolve(scope.conjuncts[0].this) is None
