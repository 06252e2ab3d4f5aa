"""What a summary leaves out of a source that is away, when its join runs by digests."""

import pytest

from tests.support.days import HOUR, slow_mesh
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of
from tests.support.rolling_joins import EXCESS, FLOODED, NEAR, WETNESS, rolling

GAUGE, PROBE = 3, 4
RUNOFF = f"SELECT DISTINCT s.node {NEAR} WHERE r.mm > 100 - s.saturation"
DIGESTS = {
    "bits": FLOODED.replace("DISTINCT s.node", "count(DISTINCT s.node)"),
    "peaks": RUNOFF.replace("DISTINCT s.node", "count(DISTINCT s.node)"),
    "sums": WETNESS,
    "bags": EXCESS,
}
SLICE_MS = 300_000


def in_a_storm(*others):
    windows_s = (120, 60), (600, 60), (1_200, 300)
    texts = [rolling(f"{kind}_{s[0]}", select, *s) for kind, select in DIGESTS.items() for s in windows_s]
    mesh = columns_of("base", "relay", "relay", "rain soil soil", seconds=2_160).noisy(20)
    mesh.running(*texts, *others, strategy="path", until_s=150).measure(**STORM)
    assert sum(bool(each.advance_ms) for each in mesh.base.controller.plan.placed.values()) == len(texts)
    return mesh


def left_out(report):
    return [*report.gaps, *((node, report.window_start, report.window_end) for node in report.excluded)]


@pytest.mark.slow
@pytest.mark.parametrize("node", [GAUGE, PROBE])
def test_one_that_is_cut_off_lacks_at_most_a_slice_at_each_end_and_only_until_it_is_back(node):
    mesh = in_a_storm()
    mesh.run_to(1_490).fault("partition", node, for_s=400)
    mesh.keeps_every_promise()
    gaps = [(report, *gap) for report in mesh.reports() for gap in left_out(report)]
    assert len({report.query for report, *_ in gaps}) == 12
    for report, whose, start_ms, end_ms in gaps:
        assert whose == node
        assert min(end_ms, 1_490_000 - SLICE_MS) <= max(start_ms, report.window_start + SLICE_MS), report
    latest = {(report.query, report.window_start): report for report in mesh.reports()}
    assert {report.status for report in latest.values()} == {"complete"}


@pytest.mark.parametrize("node", [GAUGE, PROBE])
def test_it_keeps_every_reading_that_another_query_has_brought_to_the_base(node):
    mesh = in_a_storm(FLASH_FLOOD)
    mesh.run_to(1_490).fault("crash", node)
    gaps = [(report, gap) for report in mesh.run_to(1_900).reports() for gap in left_out(report)]
    assert len({report.query for report, _ in gaps} - {"flash_flood"}) == 12
    for report, gap in gaps:
        assert gap == (node, max(report.window_start, 1_470_000), report.window_end), report


@pytest.mark.parametrize("node", [GAUGE, PROBE])
def test_a_reboot_takes_only_its_own_seconds_from_any_window(node):
    mesh = in_a_storm()
    mesh.run_to(1_450).fault("crash", node, for_s=5)
    gaps = [(report, *gap) for report in mesh.run_to(1_900).reports() for gap in left_out(report)]
    assert len({report.query for report, *_ in gaps}) == 12
    for report, whose, start_ms, end_ms in gaps:
        assert whose == node and 1_440_000 <= start_ms < end_ms <= 1_465_000, report


@pytest.mark.parametrize("strategy", ["at-base", "path"])
def test_a_probe_that_is_destroyed_in_the_rain_keeps_its_part_from_before_the_rain(strategy):
    mesh = columns_of("base", "relay", "rain soil soil", seconds=2_160).noisy(20)
    mesh.running(rolling("q", WETNESS.replace("r.mm > 0", "r.mm > 8"), 1_800, 60), strategy=strategy)
    mesh.run_to(1_510).measure(**STORM)
    mesh.run_to(2_150).fault("crash", 3)
    mesh.keeps_every_promise()
    [gap] = mesh.reports(600)[-1].gaps
    assert gap.start_ms >= 2_100_000


def test_so_does_one_in_a_window_of_very_many_slices(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    sql = rolling("q", WETNESS.replace("r.mm > 0", "r.mm > 8"), 5 * HOUR, 300)
    mesh = slow_mesh(6).running(sql, strategy="path")
    mesh.run_to(4 * HOUR).measure(**STORM)
    mesh.run_to(4.9 * HOUR).fault("crash", 4)
    mesh.keeps_every_promise()
    *earlier, last = mesh.reports(300)[-1].gaps
    assert last.start_ms >= 4_800 * HOUR
    assert not earlier
