"""A flood that was told to its end is not told again by a store that has lost it."""

import shutil
import time
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.alarms import records
from meshjoin.alarms.findings import Match, Site
from meshjoin.alarms.model import Change, Rule, Severity
from meshjoin.alarms.register import Cause, Register
from meshjoin.scenario.model import Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.client import Client
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.known_issues import known_issue, limit, promised
from tests.support.mesh import summary
from tests.support.receivers import Webhook
from tests.support.site_changes import answer_to, change, hear, run, set_receiver, set_rule, submit
from tests.support.site_losses import by_a_restore, by_a_snapshot, by_an_empty_start
from tests.support.sites import Gateway, life_of, new_site

MILD, BAD = Match(Severity.WARNING), Match(Severity.SEVERE)


@pytest.fixture
def gateway():
    return Gateway()


@pytest.fixture
def site(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        hear(life)
        set_receiver(life, "day", "http://127.0.0.1:9/")
        submit(life, summary("wet", "SELECT node, max(mm) AS peak FROM rain GROUP BY node"))
        set_rule(life, "wet", place=["node"])
    return site


def raised(life, last_ms=90_000, place=(3,)):
    store, site = life.base.store, Site("gauge 3", None, [3], 0, 0)
    with store.transaction(life.now_ms):
        episode = (60_000, MILD), (last_ms, MILD)
        return Register(store).begin(
            Cause(life.now_ms),
            "wet",
            Rule(place=["node"]),
            place,
            site,
            episode,
            since_ms=60_000,
            late=False,
        )


def cleared(life, alarm, is_taken=True):
    store, receivers = life.base.store, life.base.alarms.receivers
    with store.transaction(life.now_ms):
        last = Register(store).change(Cause(life.now_ms), alarm, Change.CLEARED).event
    if is_taken:
        receivers.note(receivers.current["day"], done=last, sending=last, paged=last)
    life.at(life.now_ms // 1000 + 6)


def was_told(life, *matches, place=(3,)):
    return Register(life.base.store).was_told("wet", place, matches)


def owed(life):
    day = life.base.alarms.receivers.current["day"]
    return life.base.store.read(lambda db: records.count_after(db, day.done, day.added))


@pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot, by_an_empty_start])
def test_it_comes_back_into_the_history_and_is_owed_to_nobody(site, gateway, prepare):
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, alarm := raised(life))
    lose()
    with life_of(site, 200, gateway) as life:
        assert Register(life.base.store).numbered(alarm.alarm).state == "cleared" and not owed(life)
        assert was_told(life, (60_000, MILD), (90_000, MILD))
        assert not was_told(life, (60_000, MILD), (120_000, MILD)), "it has turned out longer"
        assert not was_told(life, (60_000, BAD)) and not was_told(life, (60_000, MILD), place=(4,))


def test_a_backup_from_the_middle_of_the_flood_ends_its_alarm(site, gateway):
    with life_of(site, 70, gateway) as life:
        alarm = raised(life)
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, alarm)
    lose()
    with life_of(site, 200, gateway) as life:
        assert not Register(life.base.store).all() and not owed(life)


def test_so_it_does_if_the_old_store_has_only_doubted_it_since(site, gateway):
    with life_of(site, 70, gateway) as life:
        alarm = raised(life)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, alarm)
    lose()
    with life_of(site, 200) as life:
        with life.base.store.transaction(life.now_ms):
            Register(life.base.store).note_doubt(Cause(life.now_ms), alarm, "it is cut off", life.now_ms)
        life.meet(gateway)
        register = Register(life.base.store)
        assert not register.all() and register.numbered(alarm.alarm).state == "cleared"


def test_a_restored_base_that_waits_for_its_gateway_unshelves_no_alarm_that_is_over(site, gateway):
    with life_of(site, 70, gateway) as life:
        alarm = raised(life)
        life.base.alarms.act(Cause(life.now_ms, user="ada"), Change.SHELVED, [alarm.alarm], 60_000)
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, alarm)
    lose()
    with life_of(site, 200) as life:
        run(life, 200, 300)
        life.meet(gateway)
        assert not Register(life.base.store).all() and not owed(life)


def test_but_not_if_that_has_gone_on_since(site, gateway):
    with life_of(site, 70, gateway) as life:
        alarm = raised(life)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, alarm)
    lose()
    with life_of(site, 200) as life:
        with life.base.store.transaction(life.now_ms):
            later = (180_000, MILD)
            Register(life.base.store).note_matches(Cause(life.now_ms), alarm, Rule(), [later])
        life.meet(gateway)
        assert [each.alarm for each in Register(life.base.store).all()] == [alarm.alarm]


def test_one_that_a_receiver_had_yet_to_take_is_still_owed_to_it(site, gateway):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, raised(life), is_taken=False)
    lose()
    with life_of(site, 200, gateway) as life:
        assert owed(life) == 2 and was_told(life, (60_000, MILD))


def test_or_is_raised_again_if_that_receiver_has_since_been_sent_later_events(site, gateway):
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        cleared(life, raised(life), is_taken=False)
    lose()
    with life_of(site, 200) as life:
        cleared(life, raised(life, place=(4,)))
        life.meet(gateway)
        assert not was_told(life, (60_000, MILD))


def test_a_stores_own_events_stay_owed_whatever_a_journal_says_was_taken(site, gateway):
    early = by_a_snapshot(site)
    with life_of(site, 100) as life:
        own = raised(life, place=(4,))
    abandoned = by_a_snapshot(site)
    early()
    with life_of(site, 200, gateway) as life:
        cleared(life, raised(life))
    abandoned()
    with life_of(site, 300, gateway) as life:
        assert life.base.alarms.receivers.current["day"].done < own.event


@pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot, by_an_empty_start])
def test_an_open_alarm_comes_back_under_its_number_with_its_acts(site, gateway, prepare):
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        number = raised(life).alarm
        life.base.alarms.act(Cause(life.now_ms, None, "ada", "crew sent"), Change.SHELVED, [number], 600_000)
        assert answer_to(life, "POST", "alarms/shelve") is None
        history = Register(life.base.store).history(number)
    lose()
    with life_of(site, 200, gateway) as life:
        register = Register(life.base.store)
        assert register.all() == [history[-1].alarm] and register.history(number) == history


@pytest.mark.parametrize("is_overruled", [False, True])
def test_it_stays_open_only_if_the_rule_that_raised_it_comes_back_too(site, gateway, is_overruled):
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        life.base.alarms.remove_rule(Cause(life.now_ms), "wet")
        set_rule(life, "wet", place=["node"], clear_after=3)
        alarm = raised(life.at(102))
    lose()
    with life_of(site, 200) as life:
        if is_overruled:
            life.base.alarms.remove_rule(Cause(life.now_ms), "wet")
        life.meet(gateway)
        assert Register(life.base.store).numbered(alarm.alarm).state == (
            "withdrawn" if is_overruled else "raised"
        )


def test_its_act_comes_back_even_if_it_has_gone_on_here(site, gateway):
    with life_of(site, 70, gateway) as life:
        alarm = raised(life)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        life.base.alarms.act(Cause(life.now_ms, user="ada"), Change.ACKNOWLEDGED, [alarm.alarm])
        life.at(106)
    lose()
    with life_of(site, 200) as life:
        with life.base.store.transaction(life.now_ms):
            Register(life.base.store).note_doubt(Cause(life.now_ms), alarm, "it is cut off", life.now_ms)
        life.meet(gateway)
        [now] = Register(life.base.store).all()
        assert (now.state, now.acknowledged_by, now.unknown_because) == (
            "acknowledged",
            "ada",
            "it is cut off",
        )


def test_an_alertmanager_that_still_holds_other_alerts_keeps_no_ending_from_the_journal(site, gateway):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        receivers, other = life.base.alarms.receivers, raised(life, place=(4,))
        cleared(life, raised(life))
        receivers.note(receivers.current["day"], paged=other.event - 1)
    lose()
    with life_of(site, 200, gateway) as life:
        assert was_told(life, (60_000, MILD)) and not owed(life)
        assert life.base.alarms.receivers.current["day"].paged == other.event - 1


@limit("flood-told-in-the-last-moments")
def test_so_is_one_whose_end_no_gateway_heard_of(site, gateway):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        life.cut(gateway)
        cleared(life, raised(life))
    lose()
    with life_of(site, 200, gateway) as life:
        promised(was_told(life, (60_000, MILD)), "it will be raised again")


@pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot])
@pytest.mark.parametrize(
    "is_cut_off", [False, pytest.param(True, marks=known_issue("cut-off-journal-repeats-a-flood"))]
)
def test_windows_wait_for_the_only_gateway_that_heard_of_a_flood(site, gateway, prepare, is_cut_off):
    other = Gateway(60)
    with life_of(site, 50, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
        life.meet(other)
    lose = prepare(site)
    with life_of(site, 100, other) as life:
        cleared(life, raised(life))
    lose()
    with life_of(site, 200, gateway) as life:
        if not is_cut_off:
            life.meet(other)
        life.at(230)._speak()
        is_safe = life.base.catalog_api.may_lack_fleet or was_told(life, (60_000, MILD))
        life.meet(other)
        assert was_told(life, (60_000, MILD))
        promised(is_safe, "its windows are reported, and raise it again, though a gateway has it")


@pytest.mark.slow
def test_a_webhook_hears_of_each_flood_once_though_its_windows_come_again(tmp_path):
    scenario, site, field = showers(tmp_path / "first"), tmp_path / "site", tmp_path / "field"
    wet = {3: 200, 4: 990, 5: 990}
    readings = {
        node: Trace(ts, (np.isin(ts // 200_000, (6, 17))[:, None] * wet[node]).astype(np.int16))
        for node, trace in scenario.readings.items()
        for ts in [trace.ts]
    }
    write_scenario(replace(scenario, folder=(folder := tmp_path / "scenario"), readings=readings))
    assert not meshjoin("init", site, "--scenario", folder, "--clock", "emulated", *ports()).returncode
    shutil.copytree(site, field)
    with commands(tmp_path / "log") as start, Client.for_run(site) as client, closing(Webhook()) as hook:

        def heard():
            return [each["change"] for each in hook.events if each["alarm"]["rule"] == "flash_flood"]

        base = start("serve", site)
        start("emulate", folder, "--base", field, "--speed", 60)
        once(lambda: client.set_receiver("hook", "webhook", hook.url, digest_s=0))
        client.set_alarm("flash_flood", place=["gauge"])
        assert not meshjoin("backup", site, tmp_path / "backup").returncode
        once(lambda: "cleared" in heard())
        time.sleep(1)
        base.kill()
        base.wait()
        shutil.rmtree(site)
        assert not meshjoin("restore", tmp_path / "backup", site).returncode
        start("serve", site)
        once(lambda: any(each.window_end_ms > 3_900_000 for each in client.reports("flash_flood")))
        assert any(each.total_rows for each in client.reports("flash_flood") if each.window_end_ms < 2e6)
        once(lambda: heard().count("cleared") >= 2)
        assert [each for each in heard() if "known" not in each] == ["raised", "cleared"] * 2
