import pytest

from meshjoin.query.model import QueryError
from tests.query.sandbox.sample import SANDBOX
from tests.support.known_issues import known_issue, promised

PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 300)"
SHOWN = f"SELECT r.node, r.ts, mm, s.node AS probe, s.ts AS probe_ts, saturation {PAIRS}"


def admit(select):
    if tie := SANDBOX.tie_in(SANDBOX.prepare(select), select):
        raise tie


@pytest.mark.parametrize(
    "select",
    [
        f"{SHOWN} ORDER BY mm DESC, node, ts LIMIT 3",
        f"SELECT DISTINCT ON (node) r.*, saturation {PAIRS} ORDER BY node, ts",
        f"SELECT * FROM (SELECT r.*, saturation {PAIRS}) ORDER BY node, ts LIMIT 3",
        f"{SHOWN} ORDER BY mm DESC, r.node, r.ts LIMIT 3",
        f"{SHOWN} ORDER BY r.node, r.ts, s.node LIMIT 3",
        f"SELECT r.node, saturation {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT s.* {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT * {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT DISTINCT ON (r.node) r.node, s.node {PAIRS} ORDER BY r.node, r.ts DESC",
        f"SELECT r.node, first(s.saturation ORDER BY s.ts) {PAIRS} GROUP BY r.node",
        f"SELECT s.node, lag(mm) OVER (PARTITION BY r.node ORDER BY r.ts) {PAIRS}",
        f"SELECT r.node, r.ts, s.node, count(*) {PAIRS} GROUP BY ALL ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT * FROM ({SHOWN}) ORDER BY node, ts LIMIT 3",
        f"WITH pairs AS ({SHOWN}) SELECT DISTINCT ON (node) node, probe FROM pairs ORDER BY node, ts",
    ],
)
def test_under_a_join_one_tables_node_and_ts_do_not_settle_the_others_columns(select):
    with pytest.raises(QueryError, match="of each joined table"):
        admit(select)


@pytest.mark.parametrize(
    "select",
    [
        f"{SHOWN} ORDER BY mm DESC, r.node, r.ts, probe, probe_ts LIMIT 3",
        f"{SHOWN} ORDER BY r.node, r.ts, s.node, s.ts LIMIT 3",
        f"SELECT r.node, mm, s.catchment {PAIRS} ORDER BY r.node, r.ts, s.node LIMIT 3",
        f"SELECT r.*, saturation {PAIRS} ORDER BY saturation DESC, r.node, r.ts LIMIT 3",
        f"SELECT s.node, last(saturation ORDER BY s.ts) {PAIRS} GROUP BY s.node",
        f"SELECT r.node, r.ts, max(saturation) {PAIRS} GROUP BY ALL ORDER BY 3, r.node, r.ts LIMIT 3",
        f"SELECT r.node, sum(saturation) AS wet {PAIRS} GROUP BY r.node ORDER BY wet, r.node LIMIT 3",
        f"SELECT * FROM ({SHOWN}) ORDER BY node, ts, probe, probe_ts LIMIT 3",
        f"{SHOWN} ORDER BY node, ts, probe, probe_ts LIMIT 3",
        f"SELECT * FROM (SELECT r.*, s.node p, s.ts t, saturation {PAIRS}) ORDER BY node, ts, p, t LIMIT 3",
        f"SELECT node, mm FROM ({SHOWN}) ORDER BY node, ts LIMIT 3",
        "SELECT a.mm, b.mm FROM rain a JOIN rain b ON a.node = b.node ORDER BY a.node, a.ts, b.ts LIMIT 3",
        "SELECT b.mm FROM rain a JOIN rain b ON a.node = b.node AND b.ts = a.ts - 10 "
        "ORDER BY a.node, a.ts LIMIT 3",
        "SELECT a.mm, b.mm FROM rain a JOIN rain b USING (node) ORDER BY node, a.ts, b.ts LIMIT 3",
        "SELECT * FROM rain r SEMI JOIN soil s ON r.catchment = s.catchment ORDER BY r.node, r.ts LIMIT 3",
    ],
)
def test_an_order_that_settles_all_that_is_shown_is_let_through(select):
    admit(select)


@known_issue("ties-under-a-join")
@pytest.mark.parametrize(
    "rest",
    [
        "s.node " + PAIRS.replace("soil", "(FROM soil WHERE saturation > 85)"),
        "district FROM rain r, districts",
    ],
)
def test_nor_do_they_settle_those_of_a_joined_subquery_or_of_several_rows_of_a_lookup(rest):
    try:
        admit(f"SELECT r.node, {rest} ORDER BY r.node, r.ts LIMIT 3")
    except QueryError:
        return
    promised(False, "it is admitted")
