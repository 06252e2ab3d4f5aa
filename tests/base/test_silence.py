"""Only traffic can show that bursts of loss have ceased. Neither silence nor a restart does."""

import json

from meshjoin.base.health.air import Air, Spells
from tests.base.test_judging import in_spells
from tests.support.admission import PROBES, submit
from tests.support.known_issues import known_issue, promised

ROUND_MS, HOUR_MS = 30_000, 3_600_000


def rounds(air, from_ms, until_ms, speakers, troubled=0):
    found = []
    for now_ms in range(from_ms, until_ms, ROUND_MS):
        for station in range(troubled):
            air.note_spell(now_ms, station)
        if air.is_news(now_ms):
            air.tell(now_ms)
        found.append(air.spells(now_ms, speakers, ROUND_MS))
    return found


def wearing_air():
    air = Air(nodes=40)
    assert rounds(air, ROUND_MS, HOUR_MS, speakers=36, troubled=30)[-1] == Spells.WEARING
    return air


def test_a_day_of_silence_shows_nothing_but_some_minutes_of_untroubled_traffic_do():
    air = wearing_air()
    assert set(rounds(air, HOUR_MS, 24 * HOUR_MS, speakers=0)) == {Spells.WEARING}
    found = rounds(air, 24 * HOUR_MS, 24 * HOUR_MS + 300_000, speakers=6)
    assert (found[0], found[-1]) == (Spells.WEARING, Spells.NONE)


def test_a_base_that_starts_must_listen_before_it_calls_the_air_calm():
    (air := Air(nodes=40)).resume(2 * HOUR_MS, json.loads(json.dumps(wearing_air().state)))
    found = rounds(air, 2 * HOUR_MS, 2 * HOUR_MS + 600_000, speakers=36)
    assert (found[0], found[-1]) == (Spells.WEARING, Spells.NONE)


def test_a_query_that_was_refused_for_bursts_of_loss_is_refused_after_a_restart_too():
    mesh = in_spells().running(PROBES, seed=2).run_to(800)
    mesh.fault("crash", 0, for_s=5)
    assert "failing in spells" in str(submit(mesh.run_to(900), PROBES).reason)


@known_issue("silence-passes-for-calm")
def test_the_first_query_of_a_mesh_that_has_never_spoken_is_refused_for_bursts_of_loss():
    for seed in range(1, 9):
        mesh = in_spells().running(seed=seed).run_to(1_200)
        submit(mesh, PROBES)
        [record] = mesh.run_to(1_400).archive.queries()
        promised(record.state == "refused", "it runs on, and does not last the season")
