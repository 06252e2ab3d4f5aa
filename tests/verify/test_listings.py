"""Listings that are not plain pairs. Each sensor saves three readings in a window."""

from decimal import Decimal

import pytest

from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE, PROBE

THREE_SIDES = """SELECT DISTINCT r.node, a.node, b.node
    FROM rain r JOIN soil a ON ST_DWithin(r.pos, a.pos, 200) JOIN soil b ON b.x > a.x
    WHERE b.saturation > 90"""


@pytest.mark.parametrize(
    ("select", "rows"),
    [
        ("SELECT node, mm - bank FROM rain WHERE mm > bank", [(GAUGE, Decimal("0.25"))] * 3),
        ("SELECT DISTINCT node, bank FROM soil", [(PROBE, Decimal("96.5")), (FAR_PROBE, None)]),
        ("SELECT DISTINCT mm / 7 FROM Rain ORDER BY 1", [(9.5 / 7,)]),
        ("SELECT DISTINCT 1 + node / 1e11 FROM soil", [(1 + PROBE / 1e11,), (1 + FAR_PROBE / 1e11,)]),
        ("SELECT DISTINCT node, note FROM rain JOIN reports USING (kind) WHERE mm >= alarm", [(GAUGE, None)]),
        ("SELECT DISTINCT n.node FROM nodes n, rain r WHERE n.x < r.x", [(0,)]),
        ("SELECT DISTINCT zone, node FROM soil, zones WHERE ST_Within(pos, geometry)", [("near", PROBE)]),
        ("SELECT s.node FROM rain r JOIN soil s ON s.ts = r.ts + INTERVAL 23 SECONDS", [(PROBE,)]),
        ("SELECT DISTINCT y, s.node FROM rain JOIN soil s USING (y) WHERE y = 0 AND s.x = 400", [(0, PROBE)]),
        ("SELECT DISTINCT year(epoch_ms(ts) - INTERVAL 1 DAY) FROM rain", [(1969,)]),
        ("SELECT DISTINCT epoch_ms(ts)::DATE FROM rain", [("1970-01-01",)]),
        (THREE_SIDES, [(GAUGE, PROBE, FAR_PROBE)]),
    ],
)
def test_any_listing_is_judged(run, select, rows):
    assert run.asking(select, rows).holds()
    run.window(150_000).rows.pop()
    run.window(180_000).rows.append(rows[-1])
    broken = run.verdict().broken()
    assert list(broken) == [Promise.EXACT, Promise.NEVER_PARTIAL]
    assert "window to 210 s" in broken[Promise.EXACT][0]
    assert "window to 180 s" in broken[Promise.NEVER_PARTIAL][0]


def test_a_star_stands_for_the_readings_own_columns_and_then_those_of_its_node(run):
    run.asking("SELECT * FROM rain WHERE ts % 30000 < 5000", [])
    for entry in run.entries:
        static = ("rain", 200, 0, Decimal("9.25"), {"x": 200, "y": 0})
        entry.rows = [(GAUGE, entry.start_ms + 3000, Decimal("9.5"), *static)]
    assert run.holds()


def test_a_row_of_three_nodes_may_wait_for_any_one_of_them(run):
    run.asking(THREE_SIDES, [(GAUGE, PROBE, FAR_PROBE)]).suffer("sleep", FAR_PROBE, 180_000, 188_000)
    run.hold_back(150_000, [FAR_PROBE], until_ms=230_000)
    assert run.holds()


def test_only_nodes_of_its_own_tables_are_sources(run):
    run.asking("SELECT DISTINCT node FROM rain", [(GAUGE,)]).suffer("sleep", FAR_PROBE, 0, 2_000_000)
    run.window(150_000).missing = [FAR_PROBE]
    assert run.breaks(Promise.ON_TIME, "not among its sources")


@pytest.mark.parametrize(
    ("select", "rows", "saying"),
    [
        (THREE_SIDES, [(GAUGE, PROBE, FAR_PROBE)], "cannot have heard of"),
        ("SELECT node FROM soil WHERE saturation > 99", [], "lacks rows if"),
        ("SELECT node FROM soil WHERE saturation < 5", [], "lacks rows if"),
        ("SELECT node FROM soil WHERE saturation > 99 AND x < 500", [], None),
    ],
)
def test_word_is_needed_from_every_node_that_could_add_a_row(run, select, rows, saying):
    run.asking(select, rows)
    run.frames = [frame for frame in run.frames if FAR_PROBE not in (frame.src, frame.dst)]
    assert run.breaks(Promise.OVER_THE_AIR, saying) if saying else run.holds()


@pytest.mark.parametrize(("items", "may_fall_silent"), [("s.node", True), ("r.mm + 20.5", False)])
def test_a_pair_may_fall_silent_once_it_can_add_no_distinct_row(run, items, may_fall_silent):
    """Here word leaves 10 s before the end of each window. Both select lists come to 30."""
    run.asking(f"SELECT DISTINCT {items} FROM rain r JOIN soil s ON s.x = 400", [(PROBE,)])
    for frame in run.frames:
        frame.start_us -= 15_000_000
    assert run.holds() if may_fall_silent else run.breaks(Promise.OVER_THE_AIR, "lacks rows if")


def test_a_match_with_one_partner_does_not_excuse_silence_about_another(run):
    """The far probe would match at 98, which no extreme reading shows."""
    select = "SELECT DISTINCT r.node, s.node FROM rain r JOIN soil s ON s.saturation = 95 + s.x / 200"
    run.asking(select, [(GAUGE, PROBE)])
    assert run.holds()
    for frame in run.frames:
        frame.start_us -= 15_000_000
    assert run.breaks(Promise.OVER_THE_AIR, "no word from either node")
