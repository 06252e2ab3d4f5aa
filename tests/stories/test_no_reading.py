"""A source whose sensor has stopped hides no row, so it is not missing. But it has not seen dry weather."""

import pyarrow.parquet as pq
import pytest

from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, query, summary

GAUGE, PROBE, STOPPED = 2, 3, 4


def sensors(mesh):
    nodes = mesh.status()["nodes"]
    return {node["node"]: (node["sensor"], node["last_reading_ms"]) for node in nodes}


@pytest.mark.parametrize("strategy", ["ship-all", "auto"])
def test_a_source_that_took_no_reading_is_listed_beside_the_missing_and_its_sensor_is_called_dead(strategy):
    mesh = columns_of("base", "relay", "rain soil soil").not_sampling(STOPPED, 330, 510)
    mesh.running(FLASH_FLOOD, strategy=strategy).measure(**STORM)
    during = sensors(mesh.run_to(500))
    assert (during[1], during[GAUGE][0], during[PROBE][0]) == ((None, None), "ok", "ok")
    assert during[STOPPED][0] == "no readings" and 320_000 <= during[STOPPED][1] < 330_000
    assert sensors(mesh.run_to(600))[STOPPED][0] == "ok"

    mesh.keeps_every_promise()
    reports = pq.read_table(mesh.folder / "reports.parquet").to_pylist()
    said = {r["window_start"] // 1000: (r["status"], r["rows"], r["no_reading"]) for r in reports}
    assert said == {
        start_s: ("complete", 9, [STOPPED]) if 330 <= start_s < 510 else ("complete", 18, [])
        for start_s in range(240, 720, 30)
    }


def test_a_source_that_has_not_been_heard_is_not_said_to_have_taken_no_reading():
    mesh = columns_of("base", "relay", "rain soil soil").running(FLASH_FLOOD, strategy="ship-all")
    mesh.measure(**STORM)
    mesh.run_to(300).fault("sleep", STOPPED)
    assert [(r.missing, r.no_reading) for r in mesh.run_to(480).reports(330)] == [([STOPPED], ())]
    assert sensors(mesh)[STOPPED][0] != "no readings"


def test_a_stopped_gauge_is_not_taken_for_a_dry_one():
    mesh = columns_of("base", "relay", "rain soil soil").not_sampling(GAUGE, 360, 600).running(FLASH_FLOOD)
    assert sensors(mesh.run_to(590))[GAUGE][0] == "no readings"
    mesh.keeps_every_promise()
    said = {r.window_start // 1000: (r.status, r.no_reading) for r in mesh.reports()}
    assert said == {s: ("complete", (GAUGE,) * (360 <= s < 600)) for s in range(240, 720, 30)}


def test_a_dormant_probe_whose_sensor_has_stopped_is_found_out_within_the_hour():
    mesh = columns_of("base", "relay", "rain soil soil", seconds=4_200).not_sampling(STOPPED, 600, 9_000)
    found = sensors(mesh.running(FLASH_FLOOD).run_to(600 + 3_600))
    assert (found[PROBE][0], found[STOPPED][0]) == ("ok", "no readings")


def test_a_stopped_gauge_is_listed_by_a_summary_of_several_rounds():
    heavy = summary("heavy", "SELECT DISTINCT node FROM rain WHERE mm > 8", "TUMBLING (SIZE 60 SECONDS)")
    mesh = columns_of("base", "relay", "rain rain").not_sampling(GAUGE, 300, 9_000).running(heavy)
    assert sensors(mesh.run_to(590))[GAUGE][0] == "no readings"
    mesh.keeps_every_promise()
    [report] = mesh.reports(480)
    assert report.no_reading == (GAUGE,)


def test_each_long_window_lists_a_gauge_exactly_if_it_took_no_reading_in_any_of_its_rounds():
    """The sensor stops in the first round of a minute, and is back in the last round of another."""
    flags, totals = (
        "SELECT DISTINCT node FROM rain WHERE mm > 8",
        "SELECT node, sum(mm) FROM rain GROUP BY node",
    )
    mesh = columns_of("base", "relay", "rain rain", seconds=1_560).not_sampling(GAUGE, 615, 1_545)
    mesh.running(
        summary("minute", flags, "TUMBLING (SIZE 1 MINUTE)"),
        summary("five", "SELECT count(*) FROM rain", "TUMBLING (SIZE 5 MINUTES)"),
        summary("rolling", totals, "HOPPING (SIZE 6 MINUTES, ADVANCE BY 2 MINUTES)"),
    )
    assert not mesh.run_to(900).has_reached_base(GAUGE, 240, 900), "all three are worked out at the source"
    mesh.keeps_every_promise()
    for report in mesh.reports():
        is_blind = report.window_start >= 615_000 and report.window_end <= 1_545_000
        assert (report.status, report.no_reading) == ("complete", (GAUGE,) * is_blind), report


def test_a_probe_that_is_woken_in_the_last_round_of_a_join_is_listed_if_its_sensor_has_stopped():
    flags = query("flags", select="DISTINCT s.node", size_s=60)
    mesh = columns_of("base", "relay", "rain soil soil").not_sampling(STOPPED, 300, 9_000).running(flags)
    mesh.run_to(395).measure(**STORM)
    mesh.keeps_every_promise()
    assert [(report.rows, report.no_reading) for report in mesh.reports(360)] == [(1, (STOPPED,))]


@pytest.mark.parametrize("stopped", [GAUGE, STOPPED])
def test_a_source_that_is_asked_for_its_digests_is_listed_if_its_sensor_has_stopped(stopped):
    flooded = "SELECT DISTINCT s.node FROM rain r, soil s WHERE r.mm > 8 AND s.saturation >= 95"
    mesh = columns_of("base", "relay", "rain soil soil", seconds=960).not_sampling(stopped, 780, 1_140)
    mesh.running(summary("q", flooded, "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)"), strategy="path")
    mesh.measure(**STORM)
    mesh.run_to(950).fault("partition", stopped, for_s=280)
    mesh.keeps_every_promise()
    listed = [mesh.reports(start_s)[-1].no_reading for start_s in (720, 780, 840, 900)]
    assert listed == [(), (stopped,), (stopped,), ()]


def test_a_slow_gauge_that_speaks_only_as_a_long_window_ends_is_called_dead_only_when_it_is():
    mesh = columns_of("base", "relay", "rain rain", seconds=3300).sampling_every(60_000, "rain")
    text = "CREATE QUERY q AS SELECT node, sum(mm) FROM rain GROUP BY node WINDOW TUMBLING (SIZE 10 MINUTES)"
    mesh.not_sampling(3, 1250, 2450).running(text)
    said = [
        {node: each[0] for node, each in sensors(mesh.run_to(at_s)).items()} for at_s in (1260, 2460, 3060)
    ]
    assert [each[GAUGE] == "no readings" for each in said] == [False, False, False]
    assert [each[3] == "no readings" for each in said] == [False, True, False]
