"""An act covers no flood, and no worsening, that is learnt only afterwards."""

import json
import re
import zlib
from collections import defaultdict
from contextlib import closing
from functools import partial
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.floods import SILENT_WINDOWS
from meshjoin.alarms.model import Change
from meshjoin.alarms.register import Cause
from meshjoin.cli.main import app
from meshjoin.serve.callouts.wording import sentence
from meshjoin.serve.errors import Refused
from meshjoin.store.migrations.v014_verdicts import migrate
from tests.support.floods import Floods


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


def acknowledge(mesh):
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")


@pytest.mark.parametrize("order", [(7, 6, 5, 4, 3, 2, 1), (1, 2, 3, 4, 5, 6, 7), (7, 1, 2, 4, 5, 6, 3)])
def test_a_second_flood_is_told_once_though_the_calm_before_it_is_proved_late(mesh, order):
    mesh.live("x")
    acknowledge(mesh)
    mesh.live("???????")
    for window in order:
        mesh.report(window, "x.....xx"[window])
    assert mesh.story() == ["raised extreme", "acknowledged extreme", "escalated extreme"]
    assert mesh.api.alarms()[0].state == "raised"


@pytest.mark.parametrize("order", [(1, 2, 3, 4), (4, 3, 2, 1)])
def test_a_second_flood_is_told_though_its_alarm_clears_before_the_calm_is_proved(mesh, order):
    mesh.live("x")
    acknowledge(mesh)
    mesh.live("????xx..")
    for window in order:
        mesh.report(window, ".")
    assert mesh.story()[2:] == ["cleared extreme", "raised extreme", "cleared extreme"]


def test_a_first_flood_is_told_at_its_worst_though_the_page_for_a_second_had_covered_that(mesh):
    mesh.live("a??s..")
    for window, letter in enumerate("s.."):
        mesh.report(window, letter)
    assert mesh.story() == ["raised advisory", "escalated severe", "cleared severe", "escalated severe"]
    assert "also severe at" in sentence(mesh.events()[-1].alarm)


@pytest.mark.parametrize("is_exercise", [False, True])
def test_windows_that_an_earlier_release_judged_are_told_once_and_can_still_be_parted(mesh, is_exercise):
    def through_the_log(store, sql, values=()):
        is_write = sql.startswith("UPDATE")
        return store.write(sql, values) if is_write else store.read(lambda db: db.execute(sql, values))

    def as_0_2_kept_them(base, _):
        rows = base.store.read(lambda db: db.execute("SELECT end_ms, record FROM alarm_windows").fetchall())
        with base.store.transaction():
            for end_ms, record in rows:
                new = defaultdict(list, json.loads(zlib.decompress(record)))
                new["matches"] = [place for place, _ in new["matches"]]
                names = "end_ms", "query_id", "follows_ms", "matches", "traced", "doubts"
                old = zlib.compress(json.dumps([new[name] for name in names]).encode())
                base.store.write("UPDATE alarm_windows SET record = ? WHERE end_ms = ?", [old, end_ms])
            migrate(SimpleNamespace(execute=partial(through_the_log, base.store)))

    mesh.call(lambda base, _: setattr(base.alarms.exercises, "is_all", is_exercise))
    mesh.live("xx??x")
    acknowledge(mesh)
    mesh.call(as_0_2_kept_them)
    mesh.live("w")
    assert mesh.story()[2:] == []
    for window in 2, 3:
        mesh.report(window, ".")
    assert mesh.story()[2:] == ["escalated extreme"]
    assert [(a.repeated_severities, a.exercise) for a in mesh.api.alarms()] == [(["extreme"], is_exercise)]


def test_a_calm_from_before_the_place_was_changed_still_parts_two_floods(mesh):
    mesh.live("?...?..")
    mesh.rule(place=[])
    for window in 0, 4:
        mesh.report(window, "x")
    assert mesh.story() == ["raised extreme", "cleared extreme"] * 2


def test_too_few_matches_after_a_calm_that_is_proved_late_ask_nobody_until_they_are_enough(mesh):
    mesh.rule(raise_after=3)
    mesh.live("xxx???x")
    for window in range(3, 6):
        mesh.report(window, ".")
    mesh.live("x")
    assert mesh.story() == ["raised extreme"]
    mesh.live("x")
    assert mesh.story() == ["raised extreme", "escalated extreme"]


def test_a_flood_is_told_once_though_the_rows_that_raised_it_are_taken_back(mesh):
    mesh.live("x")
    mesh.report(0, ".")
    mesh.live("xxxx..")
    for window in range(1, 4):
        mesh.report(window, ".")
    assert mesh.story() == ["raised extreme", "cleared extreme"]


def test_floods_that_are_longer_than_an_episode_is_looked_for_are_each_told_once(mesh, monkeypatch):
    monkeypatch.setattr("meshjoin.alarms.floods.SILENT_WINDOWS", 4)
    mesh.live("x" * 9 + "??" + "w" * 8 + "s..")
    for window in 9, 10:
        mesh.report(window, ".")
    assert mesh.story() == ["raised extreme", "cleared extreme", "raised severe", "cleared severe"]


@pytest.mark.parametrize("raise_after", [1, 2])
def test_a_match_after_a_silence_that_is_too_long_to_look_through_asks_again(mesh, raise_after):
    mesh.rule(raise_after=raise_after)
    mesh.live("xx")
    acknowledge(mesh)
    mesh.live("?" * SILENT_WINDOWS + "x")
    assert mesh.story()[2:] == ["escalated extreme"]


def test_a_lull_that_is_too_short_to_clear_it_makes_no_second_flood(mesh):
    mesh.live("x")
    acknowledge(mesh)
    mesh.live("?x.x")
    mesh.report(1, ".")
    assert mesh.story() == ["raised extreme", "acknowledged extreme"]


def test_a_worsening_that_is_learnt_late_asks_again_but_not_one_that_was_known(mesh):
    mesh.live("xw")
    acknowledge(mesh)
    mesh.live("?w")
    mesh.report(0, "x")
    assert mesh.api.alarms()[0].state == "acknowledged"
    mesh.report(2, "x")
    assert mesh.story()[-1] == "escalated extreme"


def command(mesh, line):
    env = {"MESHJOIN_RUN": mesh.access.url, "MESHJOIN_TOKEN": mesh.access.operator_token}
    assert CliRunner().invoke(app, ["alarm", *line.split()], env=env, catch_exceptions=False).exit_code == 0


@pytest.mark.parametrize("verb", ["ack", "shelve", "withdraw"])
@pytest.mark.parametrize("before, names_event", [("w", False), ("w", True), ("xw", True), ("xw", False)])
def test_a_command_covers_nothing_worse_than_was_listed_and_says_how_to_answer_that(
    mesh, verb, before, names_event
):
    mesh.live(before)
    [seen] = mesh.api.alarms()
    mesh.live("x?")
    events = mesh.events()
    with pytest.raises(Refused, match="It is extreme now") as refusal:
        command(mesh, f"{verb} {seen.alarm}" + f" --event {seen.event}" * names_event)
    assert mesh.events() == events
    command(mesh, f"{verb} {seen.alarm} " + re.search(r"--event \d+ --severity \w+", str(refusal.value))[0])
    assert mesh.events()[len(events)].user


def test_an_act_that_names_nothing_covers_what_its_maker_has_answered(mesh):
    mesh.live("wx")
    acknowledge(mesh)
    [alarm] = mesh.api.alarms()
    with pytest.raises(Refused, match="has got worse"):
        mesh.client().shelve(alarm.alarm, for_s=60, user="bea")
    assert mesh.client().shelve(alarm.alarm, for_s=60, user="ada")[0].state == "shelved"


@pytest.mark.parametrize("before", [".", "w"])
def test_the_removal_of_a_rule_withdraws_no_flood_that_came_since_the_list_was_read(mesh, before):
    mesh.live(before)
    mesh.api.alarms()
    mesh.live("x")
    for remove in lambda: mesh.api.remove_alarm("wet"), lambda: command(mesh, "remove wet"):
        with pytest.raises(Refused, match="the worst is extreme"):
            remove()
    assert mesh.http("DELETE", "/api/v1/alarm-rules/wet").status_code == 409
    [alarm] = mesh.api.alarms()
    for _ in range(2):
        command(mesh, f"remove wet --event {alarm.event}")
    assert mesh.story()[-1] == "withdrawn extreme" and not mesh.api.alarm_rules()


def test_a_new_fallback_severity_lowers_no_window_that_named_its_own(mesh):
    mesh.rule(severity="extreme", raise_after=4)
    mesh.live("xxw")
    mesh.rule(severity="warning", raise_after=4)
    mesh.live("w")
    assert mesh.story() == ["raised extreme"]


def test_an_exercise_lasts_while_any_of_its_gateways_is_heard(mesh):
    exercises = mesh.call(lambda base, _: Exercises(base.store))
    exercises.is_all = False
    for heard_ms in 900_000, 300_000:
        exercises.note(1_000, heard_ms)
    assert exercises.touch(600_000, 660_000) and not exercises.touch(960_000, 990_000)


def test_a_note_that_would_not_be_kept_is_refused(mesh):
    mesh.live("x")
    [alarm] = mesh.api.alarms()
    for _ in range(2):
        mesh.api.acknowledge(alarm, user="ada", note="crew sent")
    with pytest.raises(Refused, match="already acknowledged by ada"):
        mesh.api.acknowledge(alarm, user="bea", note="road closed")


def test_of_two_alarms_that_an_earlier_release_left_for_one_place_the_older_is_withdrawn(mesh):
    def as_text_too(base, now_ms):
        register = base.alarms._register
        [old] = register.all()
        twin = old.model_copy(update={"alarm": old.alarm + 1, "place": {"node": str(old.nodes[0])}})
        with base.store.transaction(now_ms):
            register._record(Cause(now_ms), Change.RAISED, twin)

    mesh.live("x")
    mesh.call(as_text_too)
    mesh.restart()
    mesh.advance(60)
    mesh.live("x..")
    assert [a.state for a in sorted(mesh.api.ended_alarms(), key=lambda a: a.alarm)] == [
        "withdrawn",
        "cleared",
    ]
    assert not mesh.api.alarms()
