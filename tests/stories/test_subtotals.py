"""A source sends subtotals of windows that end in mid-round, or together with longer ones."""

import pytest

from meshjoin.base.evidence.evidence import NO_BLOCK
from meshjoin.wire.messages import Dispatch
from tests.support.mesh import columns_of, summary
from tests.support.rolling_joins import WETNESS

COUNTS = "SELECT node, count(*) FROM rain GROUP BY node"
SHORTENS_ROUNDS = summary(
    "heavy", "SELECT DISTINCT node FROM rain WHERE mm > 8", "TUMBLING (SIZE 10 SECONDS)"
)


def total(name, size_s, select=COUNTS):
    return summary(name, select, f"TUMBLING (SIZE {size_s} SECONDS)")


def last_report(mesh, end_s):
    return [r for r in mesh.reports() if (r.query, r.window_end) == ("q", 1000 * end_s)][-1]


def counts(mesh, end_s):
    report = last_report(mesh, end_s)
    return report.status, sorted(tuple(row.values())[:2] for row in mesh.archive.rows(report).to_pylist())


def ending_in_mid_round():
    mesh = columns_of("base", "rain rain", seconds=2_100).running(total("q", 450), SHORTENS_ROUNDS)
    assert mesh.base.controller.round_ms == 20_000
    return mesh


def test_a_boot_as_one_window_ends_takes_no_reading_from_the_next():
    mesh = ending_in_mid_round()
    mesh.run_to(1_330).fault("crash", 2, for_s=20)
    mesh.run_to(1_790).fault("sleep", 2, for_s=40)
    assert counts(mesh.run_to(2_200), 1_800) == ("complete", [(1, 45), (2, 45)])
    mesh.keeps_every_promise()


def test_a_window_that_ends_in_mid_round_is_completed_by_a_subtotal():
    mesh = ending_in_mid_round()
    mesh.run_to(1_330).fault("sleep", 1, for_s=120)
    mesh.keeps_every_promise()
    assert counts(mesh, 1_350) == ("complete", [(1, 45), (2, 45)])


def test_reboots_early_in_a_long_window_cost_nothing_to_a_short_one_that_ends_with_it():
    mesh = columns_of("base", "rain rain", seconds=1_700).running(total("q", 600), total("longer", 1_800))
    for reboot in range(8):
        mesh.run_to(330 + 30 * reboot).fault("crash", 1, for_s=5)
    mesh.keeps_every_promise()
    assert counts(mesh, 1_800) == ("complete", [(1, 60), (2, 60)])


def test_readings_from_before_many_reboots_are_in_the_first_report():
    mesh = columns_of("base", "rain rain", seconds=2_500).running(total("shorter", 450), total("q", 1_350))
    for reboot in range(14):
        mesh.run_to(1_820 + 22 * reboot).fault("crash", 1, for_s=3)
    [report] = (r for r in mesh.run_to(2_800).reports(1_350) if r.query == "q")
    assert report.final and report.gaps[0].start_ms > 1_810_000


def test_a_short_window_lists_a_dead_sensor_that_rebooted_in_a_longer_one():
    mesh = columns_of("base", "rain rain", seconds=1_700).not_sampling(1, 500, 9_000)
    mesh.running(total("q", 600), total("longer", 1_800)).run_to(300).fault("crash", 1, for_s=5)
    mesh.keeps_every_promise()
    assert [last_report(mesh, end_s).no_reading for end_s in (1_200, 1_800)] == [(1,), (1,)]


@pytest.mark.parametrize("select", [COUNTS, WETNESS], ids=["total", "join"])
def test_a_dead_sensor_is_listed_though_it_works_again_before_the_round_ends(select):
    mesh = columns_of("base", "rain rain soil", seconds=1_600).not_sampling(1, 880, 1_350)
    mesh.running(total("q", 450, select), SHORTENS_ROUNDS, strategy="path").keeps_every_promise()
    assert [last_report(mesh, end_s).no_reading for end_s in (900, 1_350, 1_800)] == [(), (1,), ()]


@pytest.mark.parametrize(("dead_s", "end_s"), [((880, 1_350), 1_350), ((1_350, 9_000), 1_800)])
def test_or_it_stops_or_starts_in_mid_round_and_the_base_adds_up_its_windows(dead_s, end_s):
    mesh = columns_of("base", "rain rain soil", seconds=1_600).not_sampling(1, *dead_s)
    mesh.running(
        total("q", 450, "SELECT node, median(mm) FROM rain WHERE mm > 8 GROUP BY 1"), SHORTENS_ROUNDS
    )
    mesh.keeps_every_promise()
    assert last_report(mesh, end_s).no_reading == (1,)


def test_a_long_total_gets_past_a_short_span_that_was_answered_with_bounds():
    mesh = columns_of("base", "rain", seconds=96_000)
    mesh.running(summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 1")).measure(rain=5)
    for dry_s in 4_200, 5_400:
        mesh.run_to(dry_s).measure(rain=0)
        mesh.run_to(dry_s + 90).measure(rain=5)
    days = summary(
        "q", "SELECT sum(mm) FROM rain WHERE mm > 0.2", "HOPPING (SIZE 25 HOURS, ADVANCE BY 1 HOUR)"
    )
    assert mesh.run_to(7_500).base.catalog_api.submit(7_500_000, days, at_once=True).admitted
    said = mesh.run_to(7_800).transcript()
    assert mesh.run_to(7_900) and not [message for _, message in said if isinstance(message, Dispatch)]
    assert not mesh.base.windows.evidence.view(NO_BLOCK, 3_600_000, 7_200_000).unheard[1]
