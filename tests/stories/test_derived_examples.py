"""The examples of docs/derived.md, against rows that are worked out here from the sensors' own readings."""

from dataclasses import replace
from decimal import Decimal

import numpy as np
import pytest

from meshjoin.alarms.model import Rule
from meshjoin.deployment import Lookup
from tests.support.days import HOUR
from tests.support.derived import (
    EXAMPLES,
    LOWER_GAUGE,
    LOWER_PROBE,
    UPPER_GAUGE,
    UPPER_PROBE,
    as_stations,
    catchments,
    reports,
    rows,
)
from tests.support.mesh import summary
from tests.support.watched import story

PROBE_OF = {UPPER_GAUGE: UPPER_PROBE, LOWER_GAUGE: LOWER_PROBE}
MOST_MM = {(0, 80): {15: 20, 60: 40, 180: 70, 1440: 260}, (80, 101): {15: 10, 60: 22, 180: 45, 1440: 190}}
LIMITS = Lookup(
    ("lo", "hi", "minutes", "most_mm"),
    tuple((*band, *each) for band, by_span in MOST_MM.items() for each in by_span.items()),
)


def basin(hours, period_s, deadline_s=60):
    mesh = catchments(hours * HOUR, {"limits": LIMITS}).noisy(9)
    settings = replace(mesh.deployment.settings, deadline_ms=1000 * deadline_s)
    mesh.deployment = as_stations(replace(mesh.deployment, settings=settings))
    return mesh.sampling_every(1000 * period_s, "rain").sampling_every(1000 * period_s, "soil")


def tenths(mesh, node, start_ms, end_ms):
    trace = mesh.simulation.world.motes[node].sensor.trace
    is_within = (start_ms <= trace.ts) & (trace.ts < end_ms)
    return trace.ts[is_within], trace.values[is_within, 0].astype(np.int64)


def total(mesh, node, start_ms, end_ms):
    return Decimal(int(tenths(mesh, node, start_ms, end_ms)[1].sum())) / 10


def exceeded(mesh, end_ms):
    for gauge, probe in PROBE_OF.items():
        sampled_ms = (end_ms - 900_000) // 3_600_000 * 3_600_000
        wet = tenths(mesh, probe, sampled_ms, sampled_ms + 900_000)[1].mean() / 10
        for minutes, most_mm in MOST_MM[(80, 101) if wet >= 80 else (0, 80)].items():
            if (mm := total(mesh, gauge, end_ms - 60_000 * minutes, end_ms)) > most_mm:
                yield gauge, minutes, mm, pytest.approx(float(mm / most_mm)), False


@pytest.mark.slow
def test_the_soil_rule():
    mesh = basin(56, 300, deadline_s=600).running(
        EXAMPLES["rain_15"], EXAMPLES["wetness"], EXAMPLES["by_soil"]
    )
    rule = Rule(place=["station"], value="ratio", covers="saturation BETWEEN 0 AND 100")
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "by_soil", rule)
    mesh.measure(rain=0, soil=60)
    mesh.run_to(25 * HOUR).measure([UPPER_PROBE], soil=90)
    mesh.run_to(27 * HOUR).measure(rain=3.5)
    mesh.run_to(30 * HOUR).measure(rain=0)
    assert story(mesh.run_to(56 * HOUR), "by_soil") == ["raised", "raised", "cleared", "cleared"]
    mesh.keeps_every_promise()
    whole = [each for each in reports(mesh, "by_soil") if each.window_start >= HOUR * 1000]
    assert len(whole) == 125 and {each.status for each in whole} == {"complete"}
    assert all(rows(mesh, each) == [*exceeded(mesh, each.window_end)] for each in whole)
    spans = {row[:2] for each in whole for row in rows(mesh, each)}
    assert {(UPPER_GAUGE, minutes) for minutes in (15, 60, 180, 1440)} <= spans
    assert (LOWER_GAUGE, 15) not in spans and (LOWER_GAUGE, 180) in spans


def test_the_soil_rule_takes_at_most_three_times_the_energy_of_an_hourly_total():
    def spent_mj(*queries):
        mesh = basin(5, 60).running(*queries).run_to(HOUR)
        mesh.measure(rain=1, soil=85)
        before = sum(map(mesh.radio_mj, range(1, 5)))
        return sum(map(mesh.run_to(5 * HOUR).radio_mj, range(1, 5))) - before

    hourly = summary("hourly", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 1 HOURS)")
    rule, plain = spent_mj(EXAMPLES["rain_15"], EXAMPLES["wetness"], EXAMPLES["by_soil"]), spent_mj(hourly)
    assert rule <= 3 * plain
