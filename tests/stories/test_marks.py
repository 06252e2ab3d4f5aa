"""A jug is emptied into one gauge, and another reads low, while the mesh filters and adds up raw values."""

from decimal import Decimal

import pytest

from meshjoin.base.past.questions import Asked
from tests.support.days import HOUR, TOTALS, TWO_DAYS, slow_mesh
from tests.support.derived import FALLEN, LOWER_GAUGE, UPPER_GAUGE, catchments, reports, rows
from tests.support.fleet import change
from tests.support.marks import mark, undo
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, WETTER, columns_of, summary
from tests.support.watched import alarms, gauge, rain, story, watching

TUMBLING, HOPPING = "TUMBLING (SIZE 10 MINUTES)", "HOPPING (SIZE 10 MINUTES, ADVANCE BY 2 MINUTES)"
BY_GAUGE = "SELECT node, sum(mm) AS mm FROM rain GROUP BY node"
PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE r.mm > 8 AND s.saturation >= 95"
SELECTS = {
    "by gauge": BY_GAUGE,
    "merged": "SELECT count(*) AS n, sum(mm) AS mm, max(mm) AS most FROM rain WHERE mm > 8",
    "flags": "SELECT DISTINCT node FROM rain WHERE mm > 8",
    "readings": "SELECT node, ts, mm FROM rain WHERE mm > 8",
    "median": "SELECT median(mm) AS mm FROM rain WHERE mm > 8",
    "pair flags": f"SELECT DISTINCT r.node {PAIRS}",
    "pair totals": f"SELECT count(*) AS n, sum(r.mm + s.saturation) AS total {PAIRS}",
    "no partner": "SELECT DISTINCT r.node FROM rain r WHERE r.mm > 8 AND NOT EXISTS "
    "(FROM soil s WHERE ST_DWithin(r.pos, s.pos, 200) AND s.saturation >= 95)",
}


def valley(*queries, seconds=1_080, **options):
    """Gauges 2, 3 and 4, and probes 5 and 6."""
    mesh = columns_of("base", "relay", "rain rain rain", "soil soil", seconds=seconds)
    return mesh.noisy(3).running(*queries, **options)


def last_words(mesh):
    """By the end of each window: its rows, and whom it names."""
    return {
        r.window_end // 1000: (
            mesh.answers(r.window_start // 1000)[-1][0],
            dict(zip(r.missing, r.causes, strict=True)),
        )
        for r in mesh.reports()
    }


def holds(mesh):
    assert [str(each) for each in mesh.verdict(operated=True).violations] == []


@pytest.mark.parametrize("window", [TUMBLING, HOPPING])
@pytest.mark.parametrize("name", SELECTS)
def test_no_raw_value_decides_a_row_of_a_window_that_is_under_way(name, window):
    """Gauge 2 passes only once corrected, 3 only until it is, and the probe 5 comes to pass too."""
    mesh = valley(summary("q", SELECTS[name], window), until_s=620)
    mesh.measure(rain=7.0, soil=90.0)
    mesh.measure(at=[3, 4], rain=9.0)
    mesh.run_to(800)
    mark(mesh, 2, 650, gain="1.25")
    mark(mesh, 3, 0, 900, gain="0.5", offset="0.33")
    mark(mesh, 4, 700, 745)
    mark(mesh, 5, 0, offset="6")
    holds(mesh)
    found, named = last_words(mesh)[1_200]
    assert named == {4: "marked"}
    assert bool(found) != (name == "no partner")


@pytest.mark.parametrize("strategy", ["auto", "path", "at-base"])
def test_short_joins_follow_marks_through_faults_and_restarts(strategy):
    mesh = valley(FLASH_FLOOD, WETTER.replace("flash_flood", "wetter"), FLAGS, TOTAL, strategy=strategy)
    mesh.measure(rain=7.0, soil=97.0)
    gain = mark(mesh, 2, 0, gain="1.3")
    mark(mesh, 6, 500, 565)
    mesh.run_to(490).fault("partition", 2, for_s=100)
    mesh.run_to(700).fault("crash", 0, for_s=20)
    undo(mesh.run_to(900), gain)
    holds(mesh)
    counts = {r.window_end // 1000: r.total_rows for r in mesh.reports() if r.query == "flash_flood"}
    assert [counts[end_s] for end_s in (330, 420, 540, 810, 1_080)] == [0, 18, 9, 18, 0]


def test_a_published_report_stays_and_a_question_gives_the_corrected_figure():
    mesh = columns_of("base", "relay", "rain rain", seconds=1_800).running(summary("q", BY_GAUGE, TUMBLING))
    mesh.run_to(700).measure(at=[2], rain=5.0)
    mesh.run_to(760).measure(rain=1.0)
    published = mesh.run_to(1_300).reports()
    mark(mesh, 2, 700, 760)
    mark(mesh, 3, 0, 1_200, gain="2")
    asked = Asked(
        "SELECT node, sum(mm) AS mm FROM rain WHERE mm > 1.5 OR node = 2 GROUP BY node", 600_000, 1_200_000
    )
    number = mesh.run_to(1_900).base.past.ask(mesh.simulation.now_ms, asked).id
    question = mesh.run_to(2_000).base.past.get(number)
    holds(mesh)
    assert mesh.reports(600) == published
    assert question.missing == [(2, "marked")]
    assert question.gaps == [(2, 700_000, 760_000)]
    assert sorted(map(tuple, map(dict.values, mesh.archive.answer_to(number).to_pylist()))) == [
        (2, Decimal(44), True),
        (3, Decimal(88), False),
    ]


def test_the_mesh_adds_a_station_up_again_once_its_mark_is_behind():
    mesh = valley(summary("q", BY_GAUGE, TUMBLING), seconds=2_400, until_s=800)
    mark(mesh, 2, 700, 760)
    assert not mesh.run_to(2_450).has_reached_base(2, 1_800, 2_400)
    holds(mesh)
    assert {end_s: named for end_s, (_, named) in last_words(mesh).items()} == {
        1_200: {2: "marked"},
        1_800: {},
        2_400: {},
    }


def test_only_the_marked_station_sends_its_readings():
    mesh = valley(summary("q", BY_GAUGE, TUMBLING))
    mark(mesh, 2, 0, gain="1.1")
    mesh.run_to(1_250)
    assert [mesh.has_reached_base(node, 600, 1_200) for node in (2, 3, 4)] == [True, False, False]


def test_a_marked_station_that_dies_is_named_in_time_beside_a_merged_total():
    mesh = valley(summary("q", SELECTS["merged"], TUMBLING), until_s=1_060)
    mark(mesh, 2, 0, gain="1.1")
    mesh.fault("crash", 2, for_s=10_000)
    holds(mesh)
    assert last_words(mesh)[1_200][1].keys() == {2}


@pytest.mark.parametrize("leaver", [2, 3], ids=["marked", "sound"])
@pytest.mark.parametrize("name", ["by gauge", "merged", "pair totals"])
def test_a_station_that_is_retired_keeps_its_corrected_readings(name, leaver):
    mesh = valley(summary("q", SELECTS[name], TUMBLING))
    mesh.measure(rain=8.5, soil=97.0)
    mark(mesh, 2, 0, gain="1.5")
    change(mesh.run_to(950), lambda fleet: fleet.retire(leaver))
    holds(mesh)
    assert last_words(mesh)[1_200][1] == {}


def test_a_station_that_is_retired_is_still_named_for_its_bad_span():
    mesh = valley(summary("q", BY_GAUGE, TUMBLING))
    mark(mesh, 2, 700, 800)
    change(mesh.run_to(950), lambda fleet: fleet.retire(2))
    holds(mesh)
    assert last_words(mesh)[1_200][1] == {2: "marked"}


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_total_that_outlasts_the_logs_follows_a_calibration_through_a_restart(monkeypatch, is_retired):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(58).running(summary("q", TOTALS, TWO_DAYS))
    mesh.measure(rain=2.0)
    mark(mesh.run_to(8 * HOUR), 1, 5 * HOUR, gain="1.5")
    mark(mesh.run_to(20 * HOUR), 2, 19 * HOUR, 20 * HOUR)
    mesh.run_to(40 * HOUR).fault("crash", 0, for_s=600)
    if is_retired:
        change(mesh.run_to(45 * HOUR), lambda fleet: fleet.retire(1))
    holds(mesh)
    assert {(r.missing[0], r.causes[0], len(r.missing)) for r in mesh.reports()} == {(2, "marked", 1)}


def test_a_total_that_outlasts_the_logs_keeps_what_a_mark_does_not_touch(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(52).running(summary("q", TOTALS, TWO_DAYS))
    mark(mesh.run_to(30 * HOUR), 1, 29 * HOUR, 30 * HOUR)
    holds(mesh)
    assert [gap[1:] for gap in mesh.reports()[-1].gaps] == [(29_000 * HOUR, 30_000 * HOUR)]


@pytest.mark.parametrize("then", ["undone", "marked again", "restarted", "retired", "others retired"])
def test_a_marked_stations_past_outlasts_its_log_through_later_changes(monkeypatch, then):
    """The first mark is of a time that the log no longer has, so only the pane that holds it is lost."""
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(52).running(summary("q", TOTALS, TWO_DAYS))
    first = mark(mesh.run_to(36 * HOUR), 1, 7 * HOUR, 8 * HOUR, gain="2")
    mesh.run_to(40 * HOUR)
    if then == "undone":
        undo(mesh, first)
    elif then == "marked again":
        mark(mesh, 1, 31 * HOUR, 32 * HOUR, gain="3")
    elif then == "restarted":
        mesh.fault("crash", 0, for_s=600)
    else:
        change(mesh, lambda fleet: [fleet.retire(node) for node in ([1] if then == "retired" else [2, 3])])
    holds(mesh)
    last = mesh.reports()[-1]
    assert not last.excluded
    assert [*last.gaps] == [(1, 7_000 * HOUR, 8_000 * HOUR)] * (then != "undone")


def test_a_gauge_that_is_marked_as_bad_gives_no_all_clear():
    mesh = rain(watching(gauge()), 9, 60)
    blocked = mark(mesh, 1, mesh.simulation.now_ms // 1000)
    rain(mesh, 0, 600)
    assert story(mesh) == ["raised"]
    assert "marked" in alarms(mesh)[0].unknown_because
    undo(mesh, blocked)
    assert story(rain(mesh, 0, 400)) == ["raised", "cleared"]


def test_a_window_that_was_found_quiet_before_it_was_marked_counts_for_no_all_clear():
    """The sensor stops for a while, so the next window is examined at once. Its funnel was blocked."""
    mesh = gauge(seconds=2_400).not_sampling(1, 650, 850)
    rain(watching(mesh, window="TUMBLING (SIZE 5 MINUTES)", clear_after=2), 9, 355)
    rain(mesh, 0, 655)
    assert not alarms(mesh)[0].unknown_because
    mark(mesh, 1, 900, 1_200)
    assert story(mesh.run_to(1_700)) == ["raised"]
    assert story(mesh.run_to(1_900)) == ["raised", "cleared"]


def test_a_calibration_raises_an_alarm_and_holds_it_open():
    mesh = rain(watching(gauge()), 4, 60)
    mark(mesh, 1, 0, gain="1.5")
    assert story(rain(mesh, 4, 600)) == ["raised"]
    assert story(rain(mesh, 3, 300)) == ["raised", "cleared"]


def test_a_rule_on_reports_from_before_a_mark_is_in_doubt_only_at_that_station():
    long_total = summary("total", "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node", TUMBLING)
    mesh = catchments(seconds=1_600).running(FALLEN, long_total)
    mark(mesh.run_to(900), UPPER_GAUGE, 700, 760)
    holds(mesh)
    [first], [second] = (reports(mesh, "total", end_s) for end_s in (1_200, 1_800))
    assert (first.missing, first.causes, second.missing) == ([UPPER_GAUGE], ["marked"], [])
    assert [row[-1] for row in rows(mesh, first)] == [True, False]


@pytest.mark.parametrize("then", ["moved", "marked"])
def test_a_change_to_another_station_spreads_no_marked_stations_doubt_to_a_rule(then):
    long_total = summary("total", "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node", TUMBLING)
    mesh = catchments(seconds=1_000).running(FALLEN, long_total)
    mark(mesh, UPPER_GAUGE, 0)
    if then == "moved":
        change(mesh.run_to(800), lambda fleet: fleet.move(LOWER_GAUGE, (170, 20)))
    else:
        mark(mesh.run_to(800), LOWER_GAUGE, 5_000)
    holds(mesh)
    [report] = reports(mesh, "total", 1_200)
    assert (report.missing, report.causes) == ([UPPER_GAUGE], ["marked"])


@pytest.mark.parametrize("window", [TUMBLING, HOPPING])
def test_readings_that_came_without_their_times_do_not_vouch_for_a_marked_window(window):
    mesh = columns_of("base", "relay", "rain rain rain", seconds=1_680).noisy(9).sampling_late(900)
    mesh.running(summary("q", "SELECT median(mm), count(*) AS n FROM rain", window)).run_to(1_400)
    assert not mesh.base.windows.evidence.ledger.readings_of(3, 1_250_000, 1_350_000)
    mark(mesh, 2, 1_300, 1_345)
    holds(mesh)
    assert last_words(mesh)[1_800][1] == {2: "marked"}
