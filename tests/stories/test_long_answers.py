"""However long a backlog is, and whatever is in it, each answer fits and brings the base further."""

import numpy as np
import pytest

from meshjoin.deployment import Hardware, Radio
from tests.support.mesh import FLASH_FLOOD, STORM, line_of, summary

WET = "SELECT node, ts, mm FROM rain WHERE mm > 8"


def test_a_probe_that_rebooted_120_times_while_it_was_cut_off_delivers_what_it_saved_before():
    mesh = line_of("base", "relay", "rain", "soil", seconds=2_820).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(290).fault("partition", 3, for_s=2_720)
    mesh.run_to(510).measure(soil=40.0)
    for reboot in range(120):
        mesh.run_to(607 + 20 * reboot).fault("crash", 3, for_s=2)
    mesh.run_to(3_170)
    assert [mesh.reports(start_s)[-1].total_rows for start_s in range(300, 510, 30)] == [9] * 7


@pytest.mark.parametrize(
    "options",
    [{"hardware": Hardware(ram_bytes=2_048)}, {"radio": Radio(payload_bytes=20)}],
    ids=["ram", "frame"],
)
def test_noisy_readings_at_uneven_times_come_through_small_queues_and_small_frames(options):
    mesh = line_of("base", "relay", "relay", "rain", seconds=3_780, **options).noisy(30_000)
    mesh._times[3] += np.random.default_rng(1).integers(0, 4_000, len(mesh._times[3]))
    mesh.running(summary("wet", WET, "TUMBLING (SIZE 60 SECONDS)")).measure(rain=9.0)
    mesh.run_to(300).fault("sleep", 3, for_s=3_500)
    mesh.run_to(4_150)
    assert [mesh.reports(start_s)[-1].status for start_s in range(300, 3_780, 60)] == ["complete"] * 58


def test_a_long_window_whose_newest_readings_lie_within_the_band_is_still_finished():
    wet = summary("wet", WET, "HOPPING (SIZE 2 HOURS, ADVANCE BY 10 MINUTES)")
    mesh = line_of("base", "rain", seconds=7_560).noisy(60).running(wet)
    mesh.run_to(600).fault("sleep", 1, for_s=7_300)
    mesh.measure(rain=9.0)
    mesh.run_to(6_600).measure(rain=0.0)
    mesh.fault("pause", 1, for_s=30)
    assert mesh.run_to(8_800).reports(600)[-1].total_rows == 600
