"""An alarm watches for NULL in each column that can take a row away, however the text reaches it."""

import pytest

from meshjoin.query.answers.answerer import Answerer
from tests.query.pushdown.basin import DEPLOYMENT, plan


def deciding(select):
    return Answerer(plan(select), DEPLOYMENT).deciding_names & {"saturation", "temp"}


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM soil WHERE COLUMNS('^te') > 8",
        "SELECT n FROM soil AS s(n, at_ms, wet, warm) WHERE warm > 8",
        "SELECT n FROM (SELECT * FROM soil) AS s(n, at_ms, wet, warm) WHERE warm > 8",
        "WITH s(n, at_ms, wet, warm) AS (FROM soil) SELECT n FROM s WHERE warm > 8",
        "SELECT node FROM soil s WHERE s['temp'] > 8",
        "SELECT node FROM soil WHERE struct_extract(soil, 'te' || 'mp') > 8",
        "SELECT node FROM (FROM soil) s WHERE (s).temp > 8",
        "SELECT node FROM soil WHERE #4 > 8",
        "SELECT node, max(COLUMNS('temp')) FROM soil GROUP BY node",
        "SELECT node FROM soil JOIN (VALUES (9)) v(temp) USING (temp)",
        "SELECT node FROM soil NATURAL JOIN (SELECT 9 AS temp)",
        "SELECT node FROM (SELECT * RENAME (temp AS warm) FROM soil) WHERE warm > 8",
        "SELECT * RENAME (temp AS warm) FROM soil WHERE warm > 8",
        "SELECT s.* RENAME (temp AS warm) FROM soil s WHERE warm > 8",
        "SELECT node, temp FROM soil ORDER BY 2 DESC, 1 LIMIT 1",
        "SELECT node, temp FROM soil GROUP BY ALL HAVING count(*) < 2",
        "SELECT * FROM soil EXCEPT SELECT * FROM soil WHERE node = 3",
    ],
)
def test_one_that_is_reached_without_its_name_counts(select):
    assert "temp" in deciding(select)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT DISTINCT node, temp FROM soil WHERE saturation > 8",
        "SELECT * FROM soil WHERE saturation > 8",
        "SELECT * RENAME (saturation AS wet) FROM soil WHERE wet > 8",
        "SELECT s.* FROM soil s WHERE s.saturation > 8",
        "SELECT node, count(*) FROM soil WHERE soil.saturation > 8 GROUP BY node",
        "SELECT node FROM (SELECT * FROM soil) WHERE saturation > 8",
        "WITH wet AS (SELECT * FROM soil) SELECT node FROM wet WHERE saturation > 8",
        "SELECT node FROM rain r WHERE EXISTS (SELECT * FROM soil WHERE zone = r.zone AND saturation > 8)",
        "SELECT node FROM soil, (VALUES (8)) v(most) WHERE saturation > most",
        "SELECT node, max(saturation) AS soil FROM soil GROUP BY ALL",
    ],
)
def test_one_that_is_only_shown_or_not_read_does_not(select):
    assert deciding(select) == {"saturation"}
