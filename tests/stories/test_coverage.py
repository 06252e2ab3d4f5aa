"""A reading that its table lacks raises an alarm, whatever happens before the base has seen it."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.alarms import records
from meshjoin.deployment import Column, Lookup
from meshjoin.query.marks import PREFIX, Mark, as_lookup
from meshjoin.scenario.model import Trace
from tests.support.mesh import Mesh
from tests.support.watched import alarms, gauge, rain, story, watching

UNCOVERED = "mesh.uncovered_reading"
RATING = Lookup(("gauge", "lo", "hi", "c"), ((1, 0, 5, 1), (1, 5, 20, 2)))
FULLER = Lookup(RATING.columns, (*RATING.rows, (1, 20, 90, 2)))
RATED = """SELECT node, max(c * mm) AS v FROM rain JOIN rating ON gauge = node WHERE mm BETWEEN lo AND hi
    GROUP BY node HAVING v > 160"""


def rated(mesh=None, **limits):
    mesh = mesh or gauge({"rating": RATING}, seconds=5_000, **limits)
    return rain(watching(mesh, RATED, covered_by=["rating"]), 3, 100)


@pytest.mark.parametrize("away_s", [600, 3_000])
@pytest.mark.parametrize("also", ["nothing", "a restart", "a fuller table"])
def test_a_source_that_was_cut_off_is_examined_when_it_returns(also, away_s):
    mesh = rated()
    mesh.fault("partition", 1, for_s=away_s)
    rain(rain(rain(mesh, 3, 100), 25, 40), 3, 200)
    if also == "a restart":
        mesh.fault("crash", 0, for_s=20)
    elif also == "a fuller table":
        assert not mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "rating", FULLER).reason
    assert story(mesh.run_to(340 + away_s + 500), UNCOVERED) == ["raised", "cleared"]
    assert all(e.alarm.late for e in mesh.base.store.read(records.events) if e.alarm.rule == UNCOVERED)


def test_so_is_the_time_in_which_the_base_was_down():
    mesh = rated()
    mesh.fault("crash", 0, for_s=600)
    rain(rain(rain(mesh, 3, 100), 25, 40), 3, 900)
    assert story(mesh, UNCOVERED) == ["raised", "cleared"]


TEMP = Column("temp", 5, 1, nullable=True)


class WithoutThermometer(Mesh):
    def measure(self, at=None, **levels):
        sensor = self.simulation.world.motes[1].sensor
        ts, values = sensor.trace.ts, sensor.trace.values[:, 0]
        sensor.trace = Trace(ts, np.column_stack([values, np.full_like(values, TEMP.null)]))
        super().measure(at, **levels)


def test_an_empty_column_that_the_table_does_not_meet_hides_nothing():
    deployment = gauge({"rating": RATING}).deployment
    table = deployment.settings.tables["rain"]
    table = replace(table, columns=(*table.columns, TEMP))
    settings = replace(deployment.settings, tables={**deployment.settings.tables, "rain": table})
    mesh = WithoutThermometer(replace(deployment, settings=settings))
    assert story(rain(rated(mesh), 25, 300), UNCOVERED) == ["raised"]


@pytest.mark.parametrize(
    ("limits", "why"), [({"least": 5}, "below its limit"), ({"step": 150}, "has jumped from 25.0 to 0.0")]
)
def test_a_sensor_that_has_drowned_does_not_clear_it(limits, why):
    mesh = rain(rain(rain(rated(**limits), 14, 30), 25, 200), 0, 700)
    assert why in alarms(mesh, UNCOVERED)[0].unknown_because
    assert story(rain(mesh, 14, 400), UNCOVERED) == ["raised", "cleared"]


def test_nor_does_a_source_that_is_cut_off_and_the_alarm_says_so():
    mesh = rain(rated(), 25, 200)
    mesh.fault("partition", 1, for_s=900)
    assert alarms(rain(mesh, 3, 800), UNCOVERED)[0].unknown_because == "it waits for the log of node 1"
    assert story(rain(mesh, 3, 600), UNCOVERED) == ["raised", "cleared"]


def mark_as_bad(mesh, from_s):
    now_ms = mesh.simulation.now_ms
    mark = Mark(1, 1, "rain", 1000 * from_s, made_ms=now_ms, as_of_ms=now_ms)
    assert not mesh.base.catalog_api.load_table(now_ms, f"{PREFIX}1", as_lookup([mark])).reason


def test_readings_that_are_marked_before_they_come_raise_nothing():
    mesh = rated()
    mesh.fault("partition", 1, for_s=600)
    mark_as_bad(rain(rain(rain(mesh, 3, 100), 25, 40), 3, 300), 400)
    assert story(mesh.run_to(1_500), UNCOVERED) == []


def test_and_marked_ones_clear_nothing():
    mark_as_bad(mesh := rain(rated(), 25, 200), 500)
    assert alarms(rain(mesh, 25, 500), UNCOVERED)[0].unknown_because == "it lacks node 1 (marked)"
