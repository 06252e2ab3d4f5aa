"""Nodes that sleep, wake, are switched on late or die: each is heard, and costs little."""

from itertools import pairwise

import pytest

from meshjoin.deployment import Radio
from meshjoin.wire.messages import Dispatch, Wake, Wave
from tests.support.mesh import DRY, FLAGS, FLASH_FLOOD, STORM, columns_of, complete

HOUR_S = 3_600


def speakers(said):
    return {frame.src for frame, message in said if isinstance(message, Wave)}


@pytest.mark.parametrize("sql", [FLASH_FLOOD, FLAGS], ids=["listing", "flags"])
def test_a_gauge_wakes_its_probes_and_they_sleep_again_after_the_rain(sql):
    mesh = columns_of("base", "relay", "rain", "soil soil", seconds=1_800, radio=Radio(loss=0)).running(sql)
    gauge, probes, said = 2, {3, 4}, mesh.run_to(430).transcript()
    mesh.run_to(550)
    assert speakers(said) == {1, gauge}
    said.clear()
    mesh.measure(**STORM)
    mesh.run_to(610)
    assert {f.dst for f, m in said if isinstance(m, Wake) and f.src == gauge} == probes <= speakers(said)
    assert not any(isinstance(m, Dispatch) and m.branch.wants_reply for _, m in said), "the base had to ask"
    mesh.run_to(720).measure(rain=DRY["rain"])
    mesh.run_to(1_500)
    said.clear()
    mesh.keeps_every_promise()
    assert speakers(said) == {1, gauge}
    assert {report.status for report in mesh.reports()} == {"complete"} and mesh.reports(570)[0].rows


def test_every_node_is_heard_from_hourly_even_if_it_is_dormant_or_relays_nothing():
    mesh = columns_of("base", "relay relay", "rain relay", "soil soil", "relay soil", seconds=3 * HOUR_S)
    mesh.running(FLASH_FLOOD)
    heard_s = {node: {0} for node in range(1, 9)}
    for now_s in range(300, 3 * HOUR_S, 60):
        for node, heard_ms in enumerate(mesh.run_to(now_s).base.monitor.detector.heard_ms[1:], 1):
            heard_s[node].add(heard_ms // 1000)
    gaps_s = {
        node: max(b - a for a, b in pairwise(sorted({*times, now_s}))) for node, times in heard_s.items()
    }
    assert max(gaps_s.values()) <= HOUR_S, gaps_s
    assert gaps_s[8] > HOUR_S / 2, "a node that no query needs should be nearly silent"


@pytest.mark.parametrize("late", [(5,), (6,), (3, 4), (3, 4, 5, 6)], ids=["gauge", "probe", "bridge", "all"])
def test_a_node_that_is_switched_on_late_joins_the_mesh(late):
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil", seconds=1_200)
    mesh.switched_on_late(*late, at_s=500).running(FLASH_FLOOD).measure(**STORM)
    said = mesh.run_to(1_000).transcript()
    mesh.keeps_every_promise()
    assert all(mesh.story_of(start_s) == [complete(rows=9)] for start_s in range(540, 1_440, 30))
    assert speakers(said) >= {5, 6}, "it is still being asked, instead of speaking by itself"


@pytest.mark.parametrize("absent", [(6,), (3, 4), (3, 4, 5, 6)], ids=["probe", "bridge", "all"])
@pytest.mark.parametrize("kind", ["sleep", "partition"])
def test_so_does_one_that_was_running_but_could_not_be_heard_during_the_survey(kind, absent):
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil").running(FLASH_FLOOD, until_s=0.1)
    mesh.fault(kind, *absent, for_s=40)
    mesh.run_to(240).measure(**STORM)
    mesh.keeps_every_promise()
    assert all(mesh.story_of(start_s) == [complete(rows=9)] for start_s in range(270, 720, 30))


@pytest.mark.parametrize("dead", [3, 7, 8], ids=["relay", "gauge", "probe"])
def test_a_dead_node_soon_costs_almost_nothing(dead):
    def spent_mj(is_dead):
        mesh = columns_of("base", "relay relay", "relay relay", "rain soil", "rain soil", seconds=4_800)
        mesh.noisy(20).running(FLASH_FLOOD).measure(**STORM)
        if is_dead:
            mesh.run_to(400).fault("crash", dead)
        before_mj = sum(map(mesh.run_to(1_600).radio_mj, range(1, 9)))
        after_mj = sum(map(mesh.run_to(5_000).radio_mj, range(1, 9)))
        mesh.keeps_every_promise()
        return after_mj - before_mj

    assert spent_mj(is_dead=True) < 1.2 * spent_mj(is_dead=False)


@pytest.mark.parametrize("is_raining", [True, False], ids=["awake", "dormant"])
def test_a_probe_that_has_long_been_cut_off_is_not_named_once_it_is_back(is_raining):
    mesh = columns_of("base", "relay relay", "rain soil soil", seconds=4_200).running(FLASH_FLOOD)
    mesh.measure(**STORM if is_raining else DRY)
    mesh.run_to(400).fault("sleep", 5, for_s=2_950)
    mesh.run_to(500).measure(**STORM)
    mesh.keeps_every_promise()
    assert mesh.story_of(3_360) == [complete(rows=18)]
