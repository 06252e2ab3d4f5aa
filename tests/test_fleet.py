"""Who stood where, and when."""

import pytest

from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.base.marks.edits import MarkRefused, node_named
from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.fleet import STILL
from meshjoin.serve.fleet_edits import Edits

VALE = Deployment(
    Settings("vale", {"rain": Table("rain", 10_000, 1, (Column("mm", 5, 1),))}, 60_000, 600_000),
    (
        Station(0, "base", 0, 0, {"station": "Depot"}),
        Station(1, "rain", 100, 0, {"station": "Mill"}),
        Station(2, "rain", 0, 100, {"station": "Weir"}),
    ),
)


def changed(*steps):
    deployment = VALE
    for version, (at_ms, step) in enumerate(steps, 1):
        step(edits := Edits(deployment, at_ms))
        deployment = with_changes(deployment, [(version, FLEET, at_ms, edits.lookup)])
    return deployment


def gauges(deployment, start_ms, end_ms):
    stays = deployment.fleet.during(start_ms, end_ms)
    return [(each.station.node, each.station.name) for each in stays if each.station.kind == "rain"]


def test_a_span_has_the_nodes_that_stood_at_each_station_then():
    today = changed(
        (100, lambda edits: edits.replace(1, 3)),
        (200, lambda edits: edits.fit_battery(3)),
        (300, lambda edits: edits.move(2, None, {"station": "Ford"})),
    )
    for version in today, today.as_of(0):
        assert gauges(version, 0, 100) == [(1, "Mill"), (2, "Weir")]
        assert gauges(version, 100, 300) == [(2, "Weir"), (3, "Mill")]
        assert gauges(version, 99, 301) == [(1, "Mill"), (2, "Weir"), (2, "Ford"), (3, "Mill")]
        assert [version.fleet.owed(node) for node in (1, 2, 3)] == [(0, 100), (0, STILL), (100, STILL)]


def test_stays_do_not_overlap_when_a_change_is_dated_before_the_one_that_precedes_it():
    today = changed((300, lambda e: e.move(2, None, {"station": "Ford"})), (200, lambda e: e.retire(2)))
    assert gauges(today, 0, 200) == [(1, "Mill"), (2, "Weir")]
    assert gauges(today, 200, 400) == [(1, "Mill")]


def test_a_mark_by_name_lies_on_the_node_that_stood_there_then():
    today = changed((100, lambda e: e.replace(1, 3)), (300, lambda e: e.move(2, None, {"station": "Ford"})))
    spans = ("Mill", 0, 100), ("Mill", 100, 900), ("Weir", 0, 300), ("Ford", 300, 900), ("1", 0, 900)
    assert [node_named(name, today, *span) for name, *span in spans] == [1, 3, 2, 2, 1]
    for name, *span, why in (
        ("Mill", 50, 150, "the nodes 1, 3 in that span"),
        ("Weir", 200, 400, "only part"),
        ("Ford", 0, 200, "no node in that span"),
    ):
        with pytest.raises(MarkRefused, match=why):
            node_named(name, today, *span)
