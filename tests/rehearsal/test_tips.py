"""A gauge that reads only when it rains says nothing of the time for which its archive was kept."""

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.rehearse import rehearse
from tests.support.mesh import summary
from tests.support.watched import PEAK, gauge, rain


@pytest.mark.parametrize(("is_wiped", "cleared_ms"), [(False, 1_500_000), (True, 1_800_000)])
def test_its_only_shower_raises_an_alarm_which_no_lost_span_clears(is_wiped, cleared_ms):
    mesh = gauge(tips_only=True, seconds=2_100).not_sampling(1, 0, 700).not_sampling(1, 800, 9_000).running()
    archiver, now_ms = mesh.base.archiver, mesh.simulation.now_ms
    archiver.put(now_ms, "rain", archiver.judge(now_ms, "rain", 300_000, 0, 0, False).schedule)
    rain(mesh, 9, 810)
    if is_wiped:
        mesh.fault("wipe", 1, for_s=1)
    folder = mesh.run_to(2_300).simulation.store_path.parent / "archive"
    text, rule = summary("wet", PEAK, "TUMBLING (SIZE 5 MINUTES)"), Rule(place=["node"])
    tried = rehearse(Record.of_archive(mesh.deployment, folder), (0, 10**9), [], {}, text, rule).tried
    assert [(each.since_ms, each.cleared_ms) for each in tried.alarms] == [(900_000, cleared_ms)]
