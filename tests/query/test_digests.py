"""How little each join needs. That it is enough is tested in `base/evidence/test_digest_joins.py`."""

import pytest

from meshjoin.query.digests import keeps_of
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.wire.digest import ENDS, Keep
from tests.node.basin import DEPLOYMENT

LEAST, GREATEST, VALUES, FILTERED = Keep.LEAST, Keep.GREATEST, Keep.VALUES, Keep.FILTERED
TOTAL, EVERYTHING = Keep.SUM | FILTERED, VALUES | Keep.SUM
FLAGS = "DISTINCT a.node"


def keeps(select, where, right="soil"):
    sql = f"SELECT {select} FROM rain a JOIN {right} b ON ST_DWithin(a.pos, b.pos, 200) WHERE {where}"
    [block] = plan_query(f"CREATE QUERY q AS {sql} WINDOW TUMBLING (SIZE 1 HOUR)", DEPLOYMENT).blocks
    return keeps_of(block, (1, 1))


@pytest.mark.parametrize(
    ("select", "where", "expected"),
    [
        (FLAGS, "mm > saturation + 3", (GREATEST, LEAST)),
        (FLAGS, "abs(mm - saturation) > 3", (ENDS, ENDS)),
        (FLAGS, "mm <> saturation", (ENDS, ENDS)),
        (FLAGS, "abs(mm - saturation) < 3", (VALUES, VALUES)),
        (FLAGS, "mm < 5 AND mm > saturation", (GREATEST | FILTERED, LEAST)),
        ("a.ts, b.node", "mm > saturation AND a.ts < b.ts", (GREATEST, LEAST)),
        ("sum(mm * saturation)", "mm BETWEEN 1 AND 5", (TOTAL, TOTAL)),
        ("sum(mm * mm * saturation)", "TRUE", (EVERYTHING, TOTAL)),
        ("sum(mm)", "mm <> 3", (EVERYTHING, TOTAL)),  # the mean of 2 and 4 would fail
        ("count(*)", "mm > saturation", (EVERYTHING, EVERYTHING)),
        ("max(mm - saturation)", "TRUE", (TOTAL | GREATEST, TOTAL | LEAST)),
        ("max(abs(mm - saturation))", "TRUE", (TOTAL | ENDS, TOTAL | ENDS)),
        ("min(abs(mm - saturation))", "TRUE", (EVERYTHING, EVERYTHING)),
        (FLAGS, "mm = saturation", (VALUES, VALUES)),
        (FLAGS, "abs(mm - saturation) > 3 OR mm > 9", (ENDS, ENDS)),
        (FLAGS, "abs(mm - saturation) > 3 OR mm = saturation", (VALUES, VALUES)),
        (FLAGS, "(mm = 3 AND saturation > 1) OR saturation > 50", (VALUES, GREATEST)),
        ("a.ts, b.node", "mm > saturation AND (a.ts < b.ts OR mm = 3)", (GREATEST, LEAST)),
        ("sum(mm)", "mm > 1 AND mm <> 3", (EVERYTHING, TOTAL)),
        ("sum(mm * abs(saturation))", "TRUE", (TOTAL, EVERYTHING)),
        ("sum(abs(mm) + saturation)", "TRUE", (EVERYTHING, TOTAL)),
        ("sum(mm + abs(saturation))", "TRUE", (TOTAL, EVERYTHING)),
        ("sum(abs(mm) - saturation)", "TRUE", (EVERYTHING, TOTAL)),
    ],
)
def test_a_digest_keeps_only_what_the_join_can_tell_apart(select, where, expected):
    assert keeps(select, where) == expected


@pytest.mark.parametrize(
    ("select", "where", "expected"),
    [
        (FLAGS, "a.mm > b.mm + 3", ENDS),
        (FLAGS, "a.mm > b.mm AND a.mm > 1 AND b.mm < 9", ENDS),
        (FLAGS, "a.mm > b.mm AND a.mm < 5", VALUES),
        (FLAGS, "a.mm > b.mm AND b.mm > 2", VALUES),
        ("sum(a.mm - b.mm)", "a.mm > 1 AND b.mm > 1", TOTAL),
        ("sum(a.mm - b.mm)", "a.mm > 1 AND b.mm > 2", EVERYTHING),
    ],
)
def test_in_a_self_join_one_digest_serves_both_sides(select, where, expected):
    assert keeps(select, where, right="rain") == (expected, expected)
