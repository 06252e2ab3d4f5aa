"""A total that falls short for want of one sample gives no all-clear."""

import numpy as np
import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.mesh import STORM, columns_of, summary

GAUGE = 2
TOTAL = "SELECT node, sum(mm) FROM rain GROUP BY node HAVING sum(mm) >= {mm}"
JOINED = """SELECT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 50)
    WHERE r.mm > 5 GROUP BY r.node HAVING count(*) >= {pairs}"""
MINUTE, TUMBLING = "TUMBLING (SIZE 1 MINUTES)", "TUMBLING (SIZE 10 MINUTES)"
ROLLING = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTES)"


def story(mesh):
    return [each.change for each in mesh.base.store.read(records.events) if each.alarm.rule == "wet"]


def flood(select, window, skipped_s, samples, strategy="auto"):
    """The place matches only with so many samples."""
    mesh = columns_of("base", "relay", "rain soil", seconds=3_000)
    for at_s in skipped_s:
        mesh.not_sampling(GAUGE, at_s, at_s + 10)
    select = select.format(mm=9 * samples, pairs=samples**2)
    mesh.running(summary("wet", select, window), strategy=strategy).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    assert story(mesh.run_to(1_260)) == ["raised"]
    return mesh


@pytest.mark.parametrize(
    "fault", [None, ("partition", GAUGE), ("crash", 0)], ids=["heard", "cut off", "no base"]
)
@pytest.mark.parametrize(
    "select, window, samples, strategy",
    [
        (TOTAL, MINUTE, 6, "auto"),
        (TOTAL, ROLLING, 60, "auto"),
        (TOTAL, TUMBLING, 60, "auto"),
        (TOTAL, TUMBLING, 60, "ship-all"),
        (JOINED, MINUTE, 6, "path"),
        (JOINED, ROLLING, 60, "path"),
    ],
    ids=["minute", "short panes", "one pane", "readings", "tuples", "digests"],
)
def test_one_skipped_sample_gives_no_all_clear(select, window, samples, strategy, fault):
    mesh = flood(select, window, [1_520], samples, strategy)
    if fault:
        mesh.run_to(1_325).fault(*fault, for_s=800)
    assert story(mesh.run_to(2_460)) in (["raised", "unknown", "known"], ["raised"])
    mesh.keeps_every_promise()


@pytest.mark.parametrize("at_s", [1_500, 1_550], ids=["first", "last"])
@pytest.mark.parametrize("strategy", ["auto", "ship-all"])
def test_nor_at_the_edge_of_a_window(at_s, strategy):
    assert story(flood(TOTAL, MINUTE, [at_s], 6, strategy).run_to(1_700)) == ["raised", "unknown", "known"]


@pytest.mark.parametrize(
    "total", ["count_if(mm > 5)", "fsum(mm) / 9", "len(list(mm ORDER BY ts))", "count(DISTINCT ts)"]
)
def test_nor_however_the_total_is_spelt(total):
    mesh = flood(f"SELECT node FROM rain GROUP BY node HAVING {total} >= 6", MINUTE, [1_520], 6)
    assert story(mesh.run_to(1_700)) == ["raised", "unknown", "known"]


BY_TIME = "OVER (PARTITION BY node ORDER BY ts)"
RANKED = f"(SELECT node, row_number() {BY_TIME} AS n FROM rain WHERE mm > 5)"


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT DISTINCT node FROM rain QUALIFY nth_value(mm, 6) {BY_TIME} > 5",
        f"SELECT node FROM rain WHERE mm > 5 QUALIFY row_number() {BY_TIME} = 6",
        f"SELECT node FROM rain QUALIFY mm + lag(mm, 5) {BY_TIME} > 15",
        f"SELECT node FROM rain QUALIFY lead(mm, 5) {BY_TIME} > 5",
        f"SELECT node FROM {RANKED} WHERE n BETWEEN 6 AND 8",
        f"SELECT node FROM (SELECT node, n AS m FROM {RANKED}) WHERE m >= 6",
        f"SELECT node FROM {RANKED} AS t(node, m) WHERE m >= 6",
        f"SELECT node FROM (SELECT node, max(n) AS wet FROM {RANKED} GROUP BY node) WHERE wet >= 6",
        "SELECT node FROM rain GROUP BY node HAVING max(mm, 6)[6] > 5",
        "SELECT node FROM rain GROUP BY node HAVING max_by(mm, ts, 6)[6] > 5",
        "SELECT DISTINCT node FROM rain WHERE (SELECT mm FROM rain ORDER BY mm LIMIT 1 OFFSET 5) > 5",
    ],
)
def test_nor_under_a_query_that_takes_a_later_reading(select):
    assert story(flood(select, MINUTE, [1_520], 6).run_to(1_700)) == ["raised", "unknown", "known"]


def test_nor_one_that_passed_for_jitter_as_its_pane_ended():
    mesh = columns_of("base", "relay", "rain soil", seconds=3_000, burst=2)
    mesh._times[GAUGE] = np.arange(7_000, 3_000_000, 10_000)
    mesh.not_sampling(GAUGE, 1_550, 1_560)
    mesh.running(summary("wet", TOTAL.format(mm=540), ROLLING)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    assert story(mesh.run_to(2_300)) == ["raised", "unknown", "known"]


@pytest.mark.parametrize("to_ms, step", [(1_559_900, 1), (1_500_100, -1)], ids=["last", "first"])
def test_nor_one_that_jitter_would_have_put_just_inside_the_window(to_ms, step):
    mesh = columns_of("base", "relay", "rain soil", seconds=3_000, burst=2)
    times = np.arange(to_ms % 10_000 - 2_000 * step, 3_000_000, 10_000)
    mesh._times[GAUGE] = np.where(abs(times - to_ms + 10_000 * step) < 5_000, times + 3_000 * step, times)
    mesh.not_sampling(GAUGE, to_ms / 1000 - 3, to_ms / 1000 + 3)
    mesh.running(summary("wet", TOTAL.format(mm=54), MINUTE)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    assert story(mesh.run_to(1_700)) == ["raised", "unknown", "known"]


def test_nor_does_a_sensor_that_begins_to_skip_in_the_flood_until_the_rain_stops():
    mesh = flood(TOTAL, MINUTE, range(1_340, 3_000, 60), 6)
    mesh.run_to(1_700).fault("crash", 0, for_s=10)
    assert story(mesh.run_to(2_100)) == ["raised", "unknown"]
    mesh.measure(rain=0)
    assert story(mesh.run_to(2_200))[-1] == "cleared"


def test_a_sensor_that_has_always_skipped_does_not_keep_an_alarm_open_through_drizzle():
    (mesh := flood(TOTAL, MINUTE, range(20, 3_000, 60), 5)).measure(rain=1)
    assert story(mesh.run_to(1_460)) == ["raised", "cleared"]


def test_a_sensor_that_has_always_skipped_and_skips_more_gives_no_all_clear():
    mesh = flood(TOTAL, MINUTE, [*range(20, 3_000, 60), *range(1_360, 3_000, 60)], 5)
    mesh.run_to(1_500).fault("crash", 0, for_s=10)
    assert story(mesh.run_to(1_800)) == ["raised", "unknown"]
    mesh.measure(rain=0)
    assert story(mesh.run_to(2_000))[-1] == "cleared"


def test_one_that_skips_more_for_a_while_is_believed_again_in_drizzle():
    mesh = flood(TOTAL, MINUTE, [*range(20, 3_000, 60), *range(1_360, 1_600, 60)], 5)
    mesh.run_to(1_400).measure(rain=1)
    assert story(mesh.run_to(1_760)) == ["raised", "unknown", "cleared"]


def test_nor_under_a_query_that_wants_readings_in_a_row():
    select = """SELECT node FROM (SELECT node, mm, ts - lag(ts) OVER (PARTITION BY node ORDER BY ts) AS step
        FROM rain) GROUP BY node HAVING max(step) < 11000 AND min(mm) > 5"""
    assert story(flood(select, MINUTE, [1_520, 1_580], 6).run_to(1_700)) == ["raised", "unknown", "known"]


def test_nor_does_one_that_skips_only_a_little_more():
    skipped_s = [*range(20, 3_000, 40), *range(1_360, 3_000, 120)]
    mesh = flood(TOTAL, "TUMBLING (SIZE 2 MINUTES)", skipped_s, 9)
    assert "cleared" not in story(mesh.run_to(1_900))
