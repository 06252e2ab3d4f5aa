"""An alarm is raised by any sign of trouble, and cleared only by proof that it is over."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import AlarmRefused, Change, Rule
from meshjoin.alarms.register import Cause
from meshjoin.store.errors import StoreError
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, columns_of, query, summary

GAUGE, PROBE, FAR_GAUGE, FAR_PROBE = 1, 2, 4, 5
BY_GAUGE = Rule(place=["gauge"], value="mm")
TOTALS = "SELECT node, sum(mm) AS total FROM rain GROUP BY node HAVING sum(mm) > 20"
BY_NODE = Rule(place=["node"], value="total")


def two_valleys(seconds=900):
    return columns_of("base", "rain soil", "relay", "rain soil", seconds=seconds)


def watching(mesh, sql=FLASH_FLOOD, rule=BY_GAUGE):
    mesh.running(sql).base.alarms.set_rule(now(mesh), sql.split()[2], rule)
    return mesh


def flooded(mesh, **options):
    watching(mesh, **options).measure(**STORM)
    return mesh.run_to(330)


def now(mesh):
    return mesh.simulation.now_ms


def alarms(mesh, rule=None):
    found = mesh.archive.read(records.open_alarms)
    return {each.nodes[0]: each for each in found if (each.rule == rule if rule else "." not in each.rule)}


def events(mesh, node, rule=None):
    found = (each for each in mesh.archive.read(records.events) if each.alarm.nodes == [node])
    return [each for each in found if (each.alarm.rule == rule if rule else "." not in each.alarm.rule)]


def story(mesh, node, rule=None):
    return [each.change for each in events(mesh, node, rule)]


def test_a_storm_raises_an_alarm_at_each_place_and_its_end_clears_them():
    mesh = flooded(two_valleys())
    assert {node: (a.name, a.value, a.since_ms) for node, a in alarms(mesh).items()} == {
        GAUGE: ("gauge 1", 9.0, 270_000),
        FAR_GAUGE: ("gauge 4", 9.0, 270_000),
    }
    mesh.measure(**DRY)
    assert len(alarms(mesh.run_to(385))) == 2, "one quiet window is not enough"
    raised, cleared = events(mesh.run_to(420), GAUGE)
    assert (raised.report, cleared.report) == (mesh.reports(240)[0].report, mesh.reports(360)[0].report)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("lost", [FAR_GAUGE, FAR_PROBE])
def test_a_place_that_lacks_a_source_is_unknown_while_the_others_clear(lost):
    mesh = flooded(two_valleys())
    mesh.fault("partition", lost, for_s=200)
    mesh.measure(**{"rain" if lost == FAR_GAUGE else "soil": 0})
    [(node, alarm)] = alarms(mesh.run_to(520)).items()
    assert node == FAR_GAUGE and alarm.unknown_since_ms <= 330_000
    assert alarm.unknown_because == f"it lacks node {lost} (unreachable)"
    assert not alarms(mesh.run_to(800))
    assert story(mesh, FAR_GAUGE).count("raised") == 1


def test_a_stopped_sensor_clears_nothing_and_is_an_alarm_itself():
    mesh = flooded(two_valleys().not_sampling(GAUGE, 330, 600))
    mesh.measure(**DRY)
    assert alarms(mesh.run_to(590))[GAUGE].unknown_because == "it lacks node 1 (no reading)"
    assert [*alarms(mesh, "mesh.dead_sensor")] == [GAUGE]
    assert not mesh.run_to(750).archive.read(records.open_alarms)


def test_a_node_that_has_only_just_been_switched_on_has_no_dead_sensor():
    mesh = watching(two_valleys()).run_to(330)
    mesh.fault("crash", 0, GAUGE, PROBE, for_s=103)
    rules = [each.alarm.rule for each in mesh.run_to(600).archive.read(records.events)]
    assert "mesh.dead_sensor" not in rules


@pytest.mark.parametrize("for_s", [85, 88, 103, 119])
@pytest.mark.parametrize("is_wet", [False, True])
def test_nor_has_one_that_comes_back_to_a_base_that_stayed_up(for_s, is_wet):
    mesh = (flooded if is_wet else watching)(two_valleys()).run_to(330)
    mesh.fault("crash", GAUGE, PROBE, for_s=for_s)
    assert "mesh.dead_sensor" not in [
        each.alarm.rule for each in mesh.run_to(600).archive.read(records.events)
    ]


def test_a_sensor_that_stays_dead_after_a_power_cut_is_an_alarm_within_two_minutes():
    mesh = watching(two_valleys().not_sampling(GAUGE, 330, 9_000)).run_to(330)
    mesh.fault("crash", 0, GAUGE, PROBE, for_s=103)
    assert [*alarms(mesh.run_to(433 + 120), "mesh.dead_sensor")] == [GAUGE]


@pytest.mark.parametrize("raise_after", [1, 3])
def test_a_flood_that_was_over_before_anyone_heard_of_it_raises_one_alarm(raise_after):
    mesh = watching(two_valleys(), rule=Rule(place=["gauge"], raise_after=raise_after)).run_to(285)
    mesh.fault("partition", FAR_GAUGE, FAR_PROBE, for_s=300)
    mesh.run_to(330).measure(at=[FAR_GAUGE, FAR_PROBE], **STORM)
    mesh.run_to(480).measure(**DRY)
    assert not story(mesh.run_to(580), FAR_GAUGE)
    raised, *later = events(mesh.run_to(1_000), FAR_GAUGE)
    assert (raised.alarm.late, raised.alarm.since_ms) == (True, 360_000)
    assert later[-1].change == "cleared" and "raised" not in [each.change for each in later]


def test_a_provisional_total_that_is_over_its_threshold_raises_the_alarm():
    sql = summary("wet", "SELECT sum(mm) AS total FROM rain HAVING sum(mm) > 20")
    mesh = watching(two_valleys(), sql, Rule(value="total"))
    mesh.fault("partition", FAR_GAUGE)
    mesh.measure(**STORM)
    [alarm] = mesh.run_to(400).archive.read(records.open_alarms)
    assert (alarm.name, alarm.value, alarm.provisional) == ("story", 27.0, True)


def test_a_failed_window_clears_nothing():
    sql = summary("wet", "SELECT node, sum(mm * 10)::TINYINT AS total FROM rain WHERE mm > 1 GROUP BY node")
    mesh = watching(two_valleys(), sql, BY_NODE)
    mesh.measure(rain=2)
    mesh.run_to(330).measure(rain=90)
    assert alarms(mesh.run_to(500))[GAUGE].unknown_because.startswith("the window has no answer")


def test_a_pause_clears_nothing_and_the_quiet_windows_around_it_are_not_added_up():
    mesh = flooded(two_valleys())
    mesh.measure(**DRY)
    mesh.run_to(380).base.catalog_api.pause(now(mesh), "flash_flood")
    alarm = alarms(mesh.run_to(600))[GAUGE]
    assert (alarm.unknown_because, alarm.unknown_since_ms) == ("its query is paused", 380_000)
    mesh.base.catalog_api.resume(now(mesh), "flash_flood")
    assert story(mesh.run_to(745), GAUGE) == ["raised", "unknown", "known"]
    assert not alarms(mesh.run_to(780))


def test_a_replacement_keeps_the_alarms_and_cannot_take_their_columns_or_clear_what_it_ignores():
    mesh = flooded(two_valleys())
    refusal = mesh.base.catalog_api.replace(now(mesh), query(select="r.mm"))
    assert "takes its place from gauge" in refusal.reason
    assert mesh.base.catalog_api.replace(now(mesh), query(where="r.mm > 7 AND r.node = 1")).admitted
    found = alarms(mesh.run_to(700))
    assert story(mesh, GAUGE) == ["raised"]
    assert "no longer reads" in found[FAR_GAUGE].unknown_because

    cause = Cause(now(mesh), user="duty")
    with pytest.raises(AlarmRefused, match="not unknown"):
        mesh.base.alarms.act(cause, Change.WITHDRAWN, [found[FAR_GAUGE].alarm, found[GAUGE].alarm])
    [withdrawn] = mesh.base.alarms.act(cause, Change.WITHDRAWN, [found[FAR_GAUGE].alarm])
    assert withdrawn.state == "withdrawn" and [*alarms(mesh)] == [GAUGE]
    assert mesh.verdict(operated=True).ok


def test_an_alarm_comes_off_the_shelf_when_its_time_is_up_or_it_gets_worse():
    level = "CASE WHEN max(mm) > 20 THEN ' Severe' ELSE 'so-so' END"
    sql = summary("wet", f"SELECT node, {level} AS level FROM rain WHERE mm > 8 GROUP BY node")
    mesh = flooded(two_valleys(), sql=sql, rule=Rule(place=["NODE"], severity_column="level"))
    numbers = [each.alarm for each in alarms(mesh).values()]
    mesh.base.alarms.act(Cause(now(mesh), user="duty"), Change.SHELVED, numbers, 200_000)
    mesh.measure(at=[FAR_GAUGE], rain=30)
    states = [(a.nodes, a.state, a.severity) for a in alarms(mesh.run_to(450)).values()]
    assert states == [([FAR_GAUGE], "raised", "severe"), ([GAUGE], "shelved", "warning")]
    assert story(mesh.run_to(570), GAUGE) == ["raised", "shelved", "unshelved"]


def test_a_report_and_its_alarm_are_committed_together_or_not_at_all(monkeypatch):
    mesh = watching(two_valleys())
    copies = mesh.base.store._copies
    commit = copies._commit

    def refuse_alarms(now_ms):
        if any("alarm_events" in sql for sql, _ in copies._statements):
            raise StoreError("no room")
        commit(now_ms)

    monkeypatch.setattr(copies, "_commit", refuse_alarms)
    mesh.measure(**STORM)
    assert not mesh.run_to(320).reports() and not alarms(mesh)
    monkeypatch.undo()
    assert mesh.run_to(330).reports() and story(mesh, GAUGE) == ["raised"] and len(alarms(mesh)) == 2


def test_a_restart_neither_loses_nor_repeats_nor_clears_an_alarm():
    mesh = flooded(two_valleys(1_500))
    mesh.fault("partition", FAR_GAUGE, for_s=800)
    mesh.run_to(750).base.alarms.act(
        Cause(now(mesh), user="duty"), Change.ACKNOWLEDGED, [alarms(mesh)[GAUGE].alarm]
    )
    assert [*alarms(mesh, "mesh.silent_node")] == [FAR_GAUGE]
    mesh.fault("crash", 0, for_s=20)
    assert alarms(mesh.run_to(1_100))[GAUGE].acknowledged_by == "duty"
    assert story(mesh, FAR_GAUGE, "mesh.silent_node") == ["raised"]
    assert story(mesh.run_to(1_500), FAR_GAUGE, "mesh.silent_node") == ["raised", "cleared"]
    assert story(mesh, FAR_GAUGE) == ["raised", "unknown", "known"]


def test_the_rules_are_put_back_with_the_queries_after_a_wipe():
    mesh = flooded(two_valleys())
    before = alarms(mesh)[GAUGE].alarm
    mesh.fault("wipe", 0, for_s=10)
    assert alarms(mesh.run_to(700))[GAUGE].alarm > before


def test_a_healthy_mesh_has_no_alarm_in_three_dry_hours_but_for_a_weak_battery():
    mesh = columns_of("base", "relay relay", "rain soil", seconds=11_000, batteries_j={2: 900})
    [event] = mesh.running(FLASH_FLOOD).run_to(11_000).archive.read(records.events)
    assert (event.alarm.rule, event.alarm.nodes) == ("mesh.weak_battery", [2])


HOUR_BY_FIVE = "HOPPING (SIZE 1 HOUR, ADVANCE BY 5 MINUTES)"


def after_a_shower(*queries):
    """Twenty minutes ago, of which the base knows nothing."""
    mesh = two_valleys(6_000).running(*queries)
    mesh.run_to(3_000).measure(at=[FAR_GAUGE], rain=5)
    mesh.run_to(3_060).measure(**DRY)
    return mesh.run_to(4_250)


def test_a_query_that_begins_at_once_reads_its_first_window_from_the_logs():
    mesh = after_a_shower(FLASH_FLOOD)
    assert mesh.base.catalog_api.submit(
        now(mesh), summary("wet", TOTALS, HOUR_BY_FIVE), at_once=True
    ).admitted
    mesh.base.alarms.set_rule(now(mesh), "wet", BY_NODE)
    [alarm] = alarms(mesh.run_to(4_560)).values()
    assert (alarm.value, alarm.since_ms, alarm.provisional) == (30.0, 4_500_000, False)
    assert not mesh.verdict(operated=True).violations


@pytest.mark.parametrize("old", ["TUMBLING (SIZE 30 SECONDS)", "TUMBLING (SIZE 1 HOUR)", HOUR_BY_FIVE])
def test_an_alarm_that_is_replaced_or_resumed_goes_on_with_the_next_window_to_end(old):
    mesh = after_a_shower(summary("wet", TOTALS.replace("20", "50"), old))
    mesh.base.alarms.set_rule(now(mesh), "wet", BY_NODE)
    assert mesh.base.catalog_api.replace(now(mesh), summary("wet", TOTALS, HOUR_BY_FIVE)).admitted
    assert alarms(mesh.run_to(4_560))[FAR_GAUGE].since_ms == 4_500_000
    mesh.base.catalog_api.pause(now(mesh), "wet")
    mesh.run_to(5_200).base.catalog_api.resume(now(mesh), "wet")
    mesh.fault("crash", 0, for_s=10)
    assert alarms(mesh.run_to(5_460))[FAR_GAUGE].last_match_ms == 5_400_000
    assert not mesh.verdict(operated=True).violations


def test_reading_the_logs_is_priced_by_admission():
    mesh = columns_of("base", "relay", "rain", seconds=6_000, batteries_j={1: 900}).running(FLASH_FLOOD)
    catalog_api, sql = mesh.run_to(4_250).base.catalog_api, summary("wet", TOTALS, HOUR_BY_FIVE)
    catalog_api.enforces_season, catalog_api._admit = True, lambda *_: []
    refusal = catalog_api.submit(now(mesh), sql, at_once=True)
    assert refusal.can_override and "to read its first window from the logs" in refusal.reason
    assert catalog_api.submit(now(mesh), sql).admitted


def test_a_deployments_own_rule_is_set_once_and_one_that_does_not_fit_leaves_a_notice():
    mesh, rule = two_valleys(), BY_GAUGE.model_dump_json()
    mesh.deployment = replace(mesh.deployment, alarm_rules={"flash_flood": rule, "wet": rule})
    mesh.running(FLASH_FLOOD, summary("wet", TOTALS)).measure(**STORM)
    assert len(alarms(mesh.run_to(300))) == 2
    assert "wet is not an alarm" in mesh.archive.notices()[-1].text
    mesh.base.alarms.remove_rule(Cause(now(mesh)), "flash_flood")
    mesh.fault("crash", 0, for_s=10)
    assert not mesh.run_to(400).archive.read(records.rules)
