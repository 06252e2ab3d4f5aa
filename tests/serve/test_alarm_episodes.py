"""An alarm follows from its rule and its windows, in any order, and an act covers only what was seen."""

from contextlib import closing
from itertools import permutations

import pytest

from meshjoin.alarms.register import Register
from meshjoin.serve.errors import ApiError, NotFound, Refused
from meshjoin.store.errors import StoreError
from tests.support.floods import WET, WINDOW_MS, Floods
from tests.support.served import flood


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


def test_a_flood_that_is_learnt_afterwards_is_one_alarm_at_its_worst_in_any_order(mesh):
    for flood_number, order in enumerate(permutations(enumerate("axw")), 1):
        first = len(mesh.windows)
        mesh.live("???..")
        for window, letter in order:
            mesh.report(first + window, letter)
        ended = [(a.state, a.severity, a.severity_value, a.late) for a in mesh.api.ended_alarms()]
        assert ended == [("cleared", "extreme", 80, True)] * flood_number and not mesh.api.alarms()
    assert mesh.story()[:3] == ["raised advisory", "cleared advisory", "escalated extreme"]
    assert "Immediate" not in mesh.http("GET", "/api/v1/cap").text


def test_an_open_alarm_is_dated_from_its_floods_first_window_in_any_order(mesh):
    for order in permutations(range(3)):
        first = len(mesh.windows)
        mesh.live("???w")
        for window in order:
            mesh.report(first + window, "w")
        assert [each.since_ms for each in mesh.api.alarms()] == [(first + 2) * WINDOW_MS]
        mesh.live("..")
    assert mesh.story() == ["raised warning", "cleared warning"] * 6


def test_an_old_flood_escalates_a_milder_alarm_that_is_open(mesh):
    mesh.live("?...a")
    mesh.report(0, "x")
    assert mesh.story() == ["raised advisory", "escalated extreme"]
    assert [(a.last_severity, a.value, a.severity_value) for a in mesh.api.alarms()] == [("advisory", 10, 80)]


def test_two_floods_in_one_outage_are_two_alarms_though_the_calm_between_is_learnt_last(mesh):
    mesh.live("????..")
    for window, letter in (0, "x"), (3, "w"), (1, "."), (2, "."):
        mesh.report(window, letter)
    assert mesh.story() == ["raised extreme", "cleared extreme", "raised warning", "cleared warning"]


def test_an_alarm_is_raised_at_the_worst_of_the_windows_that_it_waited_for(mesh):
    mesh.rule(raise_after=3)
    mesh.live("xaa")
    assert mesh.story() == ["raised extreme"]


def test_a_changed_rule_judges_the_newest_window_at_once(mesh):
    mesh.rule(raise_after=3)
    mesh.live("w")
    mesh.rule(raise_after=1)
    assert [(a.measure, a.value) for a in mesh.api.alarms()] == [("peak", 20)]
    mesh.live(".")
    mesh.rule(clear_after=1)
    assert mesh.story() == ["raised warning", "cleared warning"]


def test_an_open_alarm_names_the_measure_of_its_value(mesh):
    mesh.live("w?")
    mesh.rule(value="total", worst="lowest")
    assert [(a.measure, a.value, a.worst) for a in mesh.api.alarms()] == [("peak", 20, "highest")]
    mesh.live("w")
    assert [(a.measure, a.value, a.worst) for a in mesh.api.alarms()] == [("total", 60, "lowest")]


def test_a_rule_its_text_and_its_first_alarms_are_one_commit(mesh, monkeypatch):
    def no_room(*_):
        raise StoreError("no room")

    mesh.live("w")
    mesh.api.remove_alarm("wet", mesh.events()[-1].event)
    monkeypatch.setattr(Register, "_record", no_room)
    with pytest.raises(ApiError, match="Nothing has changed"):
        mesh.rule()
    assert not mesh.api.alarm_rules()
    monkeypatch.setattr("meshjoin.base.alarms.keeper.Alarms._save", lambda *_, forgotten: no_room())
    with pytest.raises(ApiError, match="Nothing has changed"):
        mesh.api.set_alarm("other", sql=flood("other"), override_energy=True)
    assert "other" not in [each.name for each in mesh.api.queries()]


def test_a_rule_that_a_colleague_has_changed_is_not_overwritten(mesh):
    read = mesh.api.alarm_rules()[0].model_dump(exclude={"query", "warning"})
    for _ in range(2):
        mesh.rule(raise_after=2, replaces=read)
    for stale in read, None:
        with pytest.raises(Refused, match="changed since you read it"):
            mesh.rule(clear_after=5, replaces=stale)
    assert [(rule.raise_after, rule.clear_after) for rule in mesh.api.alarm_rules()] == [(2, 2)]


def test_a_text_that_a_colleague_has_replaced_is_not_dropped(mesh):
    def drop(version):
        return mesh.http("DELETE", "/api/v1/queries/wet", headers={"If-Match": f'"{version}"'}).status_code

    read = mesh.api.query("wet").version
    new = mesh.api.replace("wet", WET.replace("> 8", "> 9"), override_energy=True).version
    assert drop(read) == 412 and mesh.api.query("wet").state == "running"
    assert drop(new) == drop(new) == 200


def test_a_removal_is_safe_to_repeat(mesh):
    assert mesh.api.remove_alarm("wet") == mesh.api.remove_alarm("WET")
    mesh.api.set_receiver("idle", "webhook", mesh.access.url, rules=["none"])
    assert mesh.api.remove_receiver("idle") == mesh.api.remove_receiver("idle")
    for remove in mesh.api.remove_alarm, mesh.api.remove_receiver:
        with pytest.raises(NotFound):
            remove("flood")


ACTS = pytest.mark.parametrize("verb, more", [("acknowledge", {}), ("shelve", {"for_s": 7_200})])


@ACTS
def test_an_alarm_that_was_answered_when_it_had_eased_asks_again(mesh, verb, more):
    mesh.live("sw")
    getattr(mesh.api, verb)(mesh.api.alarms()[0].alarm, user="ada", **more)
    mesh.restart()
    mesh.live("wsws")
    assert mesh.story()[2:] == ["escalated severe"] and mesh.api.alarms()[0].state == "raised"
    getattr(mesh.api, verb)(mesh.api.alarms()[0].alarm, user="ada", **more)
    mesh.live("wsws")
    assert len(mesh.story()) == 4, "that was seen"


@ACTS
@pytest.mark.parametrize("before", ["w", "sw"])
def test_an_act_on_what_has_got_worse_since_it_was_read_is_refused(mesh, verb, more, before):
    mesh.live(before)
    [seen] = mesh.api.alarms()
    mesh.live("s")
    with pytest.raises(Refused, match="has got worse"):
        getattr(mesh.api, verb)(seen.alarm, user="ada", **more)
    assert mesh.api.alarms()[0].state == "raised"


@ACTS
def test_a_repeated_act_takes_effect_once(mesh, verb, more):
    def bare():
        return mesh.http(
            "POST", f"/api/v1/alarms/{verb}", json={"alarms": [seen.alarm], "user": "ada", **more}
        )

    mesh.live("w")
    [seen] = mesh.api.alarms()
    assert bare().json() == bare().json() and len(mesh.story()) == 2
    mesh.live("x")
    assert bare().status_code == 409
    assert getattr(mesh.api, verb)(seen, user="ada", **more)[0].state == "raised"
    assert getattr(mesh.api, verb)(*mesh.api.alarms(), user="ada", **more)[0].state != "raised"


def test_a_later_shelving_gives_more_time(mesh):
    mesh.live("w")
    [first] = mesh.api.shelve(mesh.api.alarms()[0].alarm, for_s=200, user="ada")
    mesh.advance(120)
    [second] = mesh.api.shelve(first.alarm, for_s=200, user="ada")
    assert second.shelved_until_ms == first.shelved_until_ms + 120_000


def test_an_exercise_stays_one_and_gives_way_to_a_real_flood(mesh):
    def drill_in_the_first_window(base, _):
        base.alarms.exercises.is_all = False
        base.alarms.exercises.note(0, 4_000_000)

    mesh.call(drill_in_the_first_window)
    mesh.live("x")
    mesh.api.acknowledge(*mesh.api.alarms(), user="ada")
    mesh.live("a")
    assert mesh.story()[2:] == ["withdrawn extreme", "raised advisory"]
    drill, _, _, real = (mesh.http("GET", f"/api/v1/cap/{each.event}").text for each in mesh.events())
    assert "<status>Exercise<" in drill and "<status>Actual<" in real


def test_no_exercise_clears_a_real_alarm(mesh):
    mesh.call(lambda base, _: setattr(base.alarms.exercises, "is_all", False))
    mesh.live("x")
    mesh.call(lambda base, _: base.alarms.exercises.note(8_000_000, 20_000_000))
    mesh.live("...")
    assert "an exercise" in mesh.api.alarms()[0].unknown_because


def test_an_alarm_that_has_cleared_does_not_take_in_a_flood_that_has_just_begun(mesh):
    mesh.live("x..")
    mesh.rule(raise_after=2, clear_after=3)
    mesh.live("w")
    mesh.rule(raise_after=1, clear_after=3)
    assert mesh.story()[2:] == ["raised warning"]


def test_a_withdrawal_does_not_cover_a_flood_that_came_after_it(mesh):
    mesh.live("x?")
    mesh.api.withdraw(mesh.api.alarms()[0].alarm, user="ada")
    mesh.live("??..")
    mesh.report(3, "s")
    assert mesh.story()[2:] == ["raised severe", "cleared severe"]


def test_a_rule_that_is_changed_during_a_pause_judges_no_stale_window(mesh):
    mesh.live("w.")
    mesh.api.pause("wet")
    mesh.rule(clear_after=1)
    assert mesh.story() == ["raised warning"]


def test_a_changed_rule_counts_the_matches_of_a_place_that_has_since_been_cut_off(mesh):
    mesh.rule(raise_after=3)
    mesh.live("x??")
    mesh.rule(raise_after=1)
    assert mesh.story() == ["raised extreme"]


@pytest.mark.parametrize(
    "order", [(0, 1, 2, 5, 6, 7, 3, 4), (7, 6, 5, 2, 1, 0, 4, 3), (0, 1, 7, 2, 6, 5, 3, 4)]
)
def test_two_floods_that_passed_for_one_are_each_told_at_their_own_severity(mesh, order):
    mesh.rule(raise_after=3)
    mesh.live("????????..")
    for window in order:
        mesh.report(window, "sss..xxx"[window])
    pages = (each.alarm for each in mesh.events() if each.change in ("raised", "escalated"))
    told = [
        (a.repeated_severities[-1], a.again_ms) if a.again_ms else (a.severity, a.severity_ms) for a in pages
    ]
    assert sorted((word, ms // WINDOW_MS - 2 < 3) for word, ms in told) == [
        ("extreme", False),
        ("severe", True),
    ]


def test_a_revision_that_names_a_hole_in_a_calm_does_not_join_two_showers(mesh):
    mesh.rule(raise_after=2)
    mesh.live("w.w")
    mesh.report(1, "?")
    assert not mesh.story()
