"""Admission keeps out what the base itself could not answer."""

from dataclasses import replace

import pytest

from meshjoin.base.catalog import Catalog, CatalogApi
from meshjoin.base.store import Store
from meshjoin.deployment import Deployment, History, Station
from tests.query.sandbox.basin import BASIN

STATIONS = (
    Station(0, "base", 0, 0),
    *(Station(node, "rain" if node <= 20 else "soil", 100 * (node % 10), node) for node in range(1, 61)),
)
CREEK = Deployment(replace(BASIN.settings, must_last_season=False), STATIONS)
EVERY_PAIR = "SELECT DISTINCT a.node, b.node FROM soil a JOIN soil b ON TRUE"


@pytest.fixture
def submit(tmp_path):
    store = Store(tmp_path / "base.sqlite", durable=False, now_ms=0)

    def submit(select, window, name="q", deployment=CREEK):
        api = CatalogApi(Catalog(deployment, store), lambda query, others: [], enforces_season=False)
        return api.submit(0, f"CREATE QUERY {name} AS {select} WINDOW {window}", override_energy=True)

    return submit


def test_a_join_of_282_million_pairs_for_1600_rows_is_refused(submit):
    decision = submit(EVERY_PAIR, "TUMBLING (SIZE 70 MINUTES)")
    assert (decision.admitted, decision.can_override) == (False, False)
    assert "the base (node 0) would need 9.4 s for 282,240,000 combinations" in decision.reason
    assert submit(EVERY_PAIR, "TUMBLING (SIZE 5 MINUTES)").admitted


@pytest.mark.parametrize(
    ("select", "budget"),
    [
        ("SELECT a.ts, b.ts, a.node, b.node FROM soil a, soil b", "memory"),
        ("SELECT sum(a.mm * b.mm * c.mm) FROM rain a, rain b, rain c", "time"),
        ("SELECT median(a.mm * b.mm) FROM rain a, rain b", "memory"),
        ("SELECT sum(sqrt(a.mm * b.mm)) FROM rain a, rain b", None),
        ("SELECT node FROM soil a WHERE NOT EXISTS (FROM soil b WHERE b.saturation > a.saturation)", "time"),
        ("SELECT a.node, count(b.ts) FROM soil a LEFT JOIN soil b ON a.ts < b.ts GROUP BY 1", "time"),
        ("SELECT node, median(saturation) FROM soil GROUP BY node", None),
        ("SELECT node FROM soil WHERE saturation > (SELECT median(saturation) FROM soil)", None),
        ("SELECT median(mm * saturation) FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 30)", None),
    ],
)
def test_every_kind_of_join_is_counted(submit, select, budget):
    decision = submit(select, "TUMBLING (SIZE 70 MINUTES)")
    assert (decision.reason and decision.reason.partition(":")[0]) == budget


def test_three_tables_on_a_small_map_are_admitted_as_they_take_under_a_second(submit):
    select = """SELECT DISTINCT w.node, p.node FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200)
        JOIN rain w ON ST_DWithin(p.pos, w.pos, 300) WHERE w.mm > g.mm"""
    assert submit(select, "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)").admitted


def test_a_long_window_costs_little_more_if_one_reading_can_stand_for_each_station(submit):
    join = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200) JOIN rain w ON w.mm > g.mm GROUP BY w.x"
    assert submit(f"SELECT w.x, count(DISTINCT p.node) {join}", "TUMBLING (SIZE 70 MINUTES)").admitted
    counting = submit(f"SELECT w.x, count(p.node) {join}", "TUMBLING (SIZE 70 MINUTES)", name="counting")
    assert counting.reason.startswith("time")


def test_a_distance_costs_what_it_tries_and_not_only_what_it_keeps(submit):
    """A probe is near only itself, but on a road from south to north it is tried with all the others."""
    select = "SELECT median(b.saturation) FROM soil a JOIN soil b ON ST_DWithin(a.pos, b.pos, 50)"

    def on_a_road(east_m, north_m):
        probes = (Station(node, "soil", east_m * node, north_m * node) for node in range(1, 41))
        return replace(CREEK, stations=(STATIONS[0], *probes))

    assert "282,240,000" in submit(select, "TUMBLING (SIZE 70 MINUTES)", deployment=on_a_road(0, 99)).reason
    assert submit(select, "TUMBLING (SIZE 70 MINUTES)", deployment=on_a_road(99, 0)).admitted


def test_filters_count_for_what_they_let_through_on_the_wettest_day(submit):
    select, window = (
        f"{EVERY_PAIR} WHERE a.saturation > 95 AND b.saturation > 95",
        "TUMBLING (SIZE 70 MINUTES)",
    )

    def with_saturated(probes):
        values = [0] * 40 + [990] * probes + [0] * (40 - probes)
        return replace(CREEK, history={"soil": History([*range(21, 61)] * 2, [0] * 40 + [1] * 40, (values,))})

    assert not submit(select, window).admitted
    assert not submit(select, window, deployment=with_saturated(30)).admitted
    assert submit(select, window, deployment=with_saturated(10)).admitted


def test_queries_share_the_time_of_the_base(submit):
    window = "HOPPING (SIZE 15 MINUTES, ADVANCE BY 3 SECONDS)"
    assert submit(EVERY_PAIR, window).admitted
    assert "29% of its time for all the queries, and has 25%" in submit(EVERY_PAIR, window, "second").reason
