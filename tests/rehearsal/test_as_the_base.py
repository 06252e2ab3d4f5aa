"""A rehearsal has the base's alarms across a change of the fleet, beside a dead probe, and from its start."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.alarms.model import Rule
from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.deployment import DAY_MS
from meshjoin.query.marks import PREFIX, Mark, as_lookup
from meshjoin.rehearsal.model import CannotRehearse
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.rehearse import rehearse
from meshjoin.scenario.measurements import Measurements
from meshjoin.serve.fleet_edits import Edits
from tests.support.mesh import FLASH_FLOOD, deployment_of, summary

END_MIN, MINUTE_MS = 120, 60_000
TOTALS = "SELECT station, sum(mm) AS v FROM rain GROUP BY ALL"
BY_STATION = Rule(place=["station"], value="v")


def valley(*changes):
    """Mill is gauge 1. Each change is a minute, and what is done then."""
    deployment = deployment_of("base", "rain soil soil")
    names = "Depot", "Mill", "Meadow", "Orchard"
    stations = tuple(
        replace(s, static={"station": n}) for s, n in zip(deployment.stations, names, strict=True)
    )
    deployment = replace(deployment, stations=stations)
    for version, (minute, how) in enumerate(changes, 1):
        how(edits := Edits(deployment, minute * MINUTE_MS))
        deployment = with_changes(deployment, [(version, FLEET, minute * MINUTE_MS, edits.lookup)])
    return deployment


def record_of(deployment, *storms, dead=None):
    """Gauges read 9 mm in each storm, from one minute to another. `dead` is a minute by node."""

    def load(table, day):
        parts = []
        for node in (each.node for each in deployment.stations if each.kind == table.name):
            from_ms, until_ms = deployment.fleet.owed(node)
            ts = np.arange(from_ms + node, min(until_ms, MINUTE_MS * (dead or {}).get(node, END_MIN)), 10_000)
            is_wet = sum((MINUTE_MS * a <= ts) & (ts < MINUTE_MS * b) for a, b in storms)
            parts.append(
                (np.full(len(ts), node), ts, (90 * is_wet if table.name == "rain" else 970 + 0 * ts)[:, None])
            )
        return Measurements(
            *(np.concatenate(column)[: None if day == 0 else 0] for column in zip(*parts, strict=True))
        )

    return Record(deployment, load, lambda _: (0, END_MIN * MINUTE_MS))


def tried(record, text, rule=BY_STATION, from_min=0, **more):
    alarms = rehearse(record, (from_min * MINUTE_MS, DAY_MS), [], {}, text, rule, **more).tried.alarms
    return [(each.name, each.since_ms // MINUTE_MS, each.peak, bool(each.cleared_ms)) for each in alarms]


def wet(minutes=5):
    return summary(
        "wet", f"{TOTALS} HAVING v > 100", f"HOPPING (SIZE {minutes} MINUTES, ADVANCE BY 5 MINUTES)"
    )


def over_reports():
    totals = summary("totals", TOTALS, "TUMBLING (SIZE 1 MINUTES)")
    select = "SELECT station, sum(v) AS total FROM totals GROUP BY ALL HAVING total > 100"
    return f"{totals};{summary('wet', select, 'TUMBLING (SIZE 5 MINUTES)')}"


@pytest.mark.parametrize(
    ("text", "value"), [(wet(), "v"), (over_reports(), "total")], ids=["readings", "reports"]
)
def test_a_swapped_gauges_floods_stay_its_stations(text, value):
    record = record_of(valley((47, lambda fleet: fleet.replace(1, 9))), (10, 15), (45, 50), (80, 85))
    rule = Rule(place=["station"], value=value)
    assert tried(record, text, rule) == [("Mill", minute, 270, True) for minute in (15, 50, 85)]


def test_a_moved_gauges_floods_stay_where_they_were():
    moved = valley((40, lambda fleet: fleet.move(1, (170, 5), {"station": "Weir"})))
    assert [each[:2] for each in tried(record_of(moved, (10, 15), (80, 85)), wet())] == [
        ("Mill", 15),
        ("Weir", 85),
    ]


def test_a_gauge_that_is_retired_in_a_flood_gives_no_all_clear():
    assert tried(record_of(valley((20, lambda fleet: fleet.retire(1))), (10, 20)), wet()) == [
        ("Mill", 15, 270, False)
    ]


def test_its_first_windows_have_the_rain_of_before():
    assert tried(record_of(valley(), (58, 62)), wet(minutes=60), from_min=60)[0][:3] == ("Mill", 65, 216)


def test_a_dead_probe_does_not_hold_a_dry_gauge():
    record = record_of(valley(), (10, 15), (30, 35), dead={3: 12})
    alarms = tried(record, FLASH_FLOOD, Rule(place=["gauge"], value="mm"))
    assert [each[1:] for each in alarms] == [(10, 9, True), (30, 9, True)]


def test_a_calibration_that_has_ended_still_counts_in_the_plan():
    mark = Mark(1, 1, "rain", 0, 100 * MINUTE_MS, "mm", gain="2", as_of_ms=DAY_MS)
    marked = replace(valley(), lookups={f"{PREFIX}1": as_lookup([mark])})
    record, text = record_of(marked, (10, 20), dead={2: 12, 3: 12}), FLASH_FLOOD.replace("> 8", "> 12")
    [alarm] = rehearse(
        record, (0, 19 * MINUTE_MS), [], {}, text, Rule(place=["gauge"], value="mm")
    ).tried.alarms
    assert (alarm.peak, alarm.cleared_ms) == (18, None)


def test_its_examinations_keep_to_the_time_limit(monkeypatch):
    examined = []
    monkeypatch.setattr("meshjoin.rehearsal.examination.examine", lambda *given: examined.append(given) or {})

    def check():
        if examined:
            raise CannotRehearse("it has taken too long")

    with pytest.raises(CannotRehearse):
        tried(record_of(valley(), (10, 15)), wet(), check=check)
    assert len(examined) == 1


def test_a_record_keeps_only_so_many_bytes(monkeypatch):
    monkeypatch.setattr("meshjoin.rehearsal.record.KEPT_BYTES", 20_000)
    loads, ts = [], np.arange(0, DAY_MS, 100_000)

    def load(table, day):
        loads.append(day)
        return Measurements(np.ones(len(ts), int), ts + day * DAY_MS, np.zeros((len(ts), 1), int))

    record = Record(valley(), load, lambda _: (0, 9 * DAY_MS))
    for day in 0, 1, 2, 3, 2, 0:
        assert len(record.readings(1, day * DAY_MS, (day + 1) * DAY_MS)[0]) == len(ts)
    assert loads == [0, 1, 2, 3, 0]
