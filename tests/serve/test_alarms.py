"""Alarms through the API and the command, and out to real receivers."""

import csv
import io
import re
from contextlib import closing
from xml.etree.ElementTree import fromstring

import pytest
from typer.testing import CliRunner

from meshjoin.alarms import records
from meshjoin.alarms.register import Register
from meshjoin.cli.main import app
from meshjoin.serve.callouts import alertmanager, dispatcher, wording
from meshjoin.serve.callouts.cap import ATOM, CAP
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, NotFound, Refused
from meshjoin.serve.host import NoEmulator
from meshjoin.serve.processes.relay import Reception
from meshjoin.serve.users import AccessWithUsers
from tests.support.alerts import let_couriers_look, seconds_until_quiet
from tests.support.receivers import Alertmanager, Mailbox, Webhook
from tests.support.served import WARMUP_S, VirtualMesh, eventually, flood, oddly_named


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setattr(dispatcher, "POLL_S", 0.05)
    monkeypatch.setattr(dispatcher, "LONGEST_RETRY_S", 0.2)
    with closing(VirtualMesh(tmp_path, change=oddly_named)) as mesh:
        yield mesh


@pytest.fixture
def hook():
    with closing(Webhook()) as hook:
        yield hook


def storm(mesh, client, for_s=10**6):
    client.set_alarm("flood", place=["gauge"], value="mm")
    mesh.advance(WARMUP_S)
    mesh.rain(for_s)
    mesh.advance(90)
    alarms = client.alarms()
    assert len(alarms) > 2
    return alarms


def changes(events):
    return [(event["change"], event["alarm"]["alarm"]) for event in events]


def test_a_query_that_is_matching_is_in_alarm_as_soon_as_it_is_made_one(flooded, client):
    client.set_alarm("FLOOD", place=["Gauge"], value="mm")
    [latest] = client.latest()
    assert {each.place["gauge"] for each in client.alarms()} == {
        r["gauge"] for r in client.rows(latest.report)
    }
    client.remove_alarm("flood")
    assert not client.alarms() and {each.state for each in client.ended_alarms()} == {"withdrawn"}


def test_a_rule_that_does_not_fit_is_refused_and_its_query_is_not_submitted(mesh, client):
    for rule, reason in [
        ({"place": ["guage"]}, "has only gauge, rain_ts"),
        ({"place": ["rain_ts"]}, "which is a time"),
        ({"severity_column": "mm"}, "cannot take its severity"),
    ]:
        with pytest.raises(Refused, match=reason):
            client.set_alarm("other", sql=flood("other"), **rule)
    with pytest.raises(ApiError, match="clear_after"):
        client.set_alarm("flood", clear_after=0)
    with pytest.raises(NotFound):
        client.set_alarm("other")
    assert not client.alarm_rules()


def test_a_query_that_still_waits_for_its_first_window_begins_at_once_when_it_is_made_an_alarm(mesh, client):
    mesh.advance(1_000)
    window = "WINDOW HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)"
    client.submit(f"CREATE QUERY slow AS SELECT node, sum(mm) FROM rain GROUP BY node {window}")
    assert client.query("slow").first_window_end_ms == 1_740_000
    client.set_alarm("slow", place=["node"])
    assert client.query("slow").first_window_end_ms == 1_140_000
    mesh.advance(200)
    assert {alarm.since_ms for alarm in client.alarms()} == {1_140_000}


def totals(over_mm, window):
    select = f"SELECT node, sum(mm) FROM rain GROUP BY node HAVING sum(mm) > {over_mm}"
    return f"CREATE QUERY wet AS {select} WINDOW {window}"


def test_a_replaced_text_that_still_reports_clears_no_alarm_of_its_successor(mesh, client):
    mesh.advance(WARMUP_S)
    client.submit(totals(90_000, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 30 SECONDS)"), override_energy=True)
    mesh.rain()
    mesh.advance(800)
    client.replace("wet", totals(10, "TUMBLING (SIZE 2 MINUTES)"), override_energy=True)
    mesh.advance(420)
    client.set_alarm("wet", place=["node"])
    assert client.alarms()
    mesh.advance(240)
    assert {each.change for each in client.alarm_events() if each.alarm.rule == "wet"} == {"raised"}


def test_a_dropped_text_of_the_same_name_raises_no_alarm(mesh, client):
    mesh.advance(1_200)
    client.submit(totals(-1, "TUMBLING (SIZE 30 SECONDS)"), override_energy=True)
    mesh.advance(240)
    client.drop("wet")
    client.set_alarm("wet", sql=totals(50, "TUMBLING (SIZE 10 MINUTES)"), place=["node"])
    assert [*client.reports("wet")] and "wet" not in [each.rule for each in client.alarms()]


def test_a_rule_that_is_refused_for_its_open_alarms_does_not_start_its_text(mesh, client):
    storm(mesh, client)
    client.drop("flood")
    with pytest.raises(Refused, match="open alarms by other places"):
        client.set_alarm("flood", sql=flood(mm=9), place=["probe"])
    assert client.query("flood").state == "dropped"


def test_users_answer_under_their_own_names_and_only_the_owner_sets_receivers(mesh, hook):
    mesh.stop_service()
    mesh.access = AccessWithUsers(mesh.access)
    mesh.start_service()
    owner = mesh.client()
    first, second, *_ = (alarm.alarm for alarm in storm(mesh, owner))
    duty, wall = (
        Client(mesh.access.url, owner.add_user(*u).token) for u in (("duty", "operator"), ("wall", "viewer"))
    )
    assert duty.acknowledge(first, user="another", note="on my way")[0].acknowledged_by == "duty"
    assert owner.acknowledge(first, user="late")[0].acknowledged_by == "duty"
    assert [(e.change, e.user, e.note) for e in wall.alarm_history(first)][1:] == [
        ("acknowledged", "duty", "on my way")
    ]
    with pytest.raises(Refused, match="give your name"):
        owner.acknowledge(second)
    with pytest.raises(Refused, match="no alarm 999999"):
        duty.acknowledge(second, 999_999)
    with pytest.raises(ApiError, match="read-only"):
        wall.shelve(second, for_s=60)
    assert len(wall.alarm_history(second)) == 1
    owner.set_receiver("hook", "webhook", hook.url)
    for call in (
        lambda name: duty.set_receiver(name, "webhook", hook.url),
        duty.test_receiver,
        duty.remove_receiver,
    ):
        with pytest.raises(ApiError, match="only with the operator's token"):
            call("hook")


def test_a_message_keeps_its_id_and_events_until_it_is_taken_though_the_base_is_killed(mesh, client, hook):
    hook.status = 500
    client.set_receiver("hook", "webhook", hook.url, digest_s=0)
    storm(mesh, client, for_s=100)
    eventually(lambda: client.receivers()[0].failure == "it answered 500")
    mesh.strike_base("crash", 10)
    mesh.advance(300)
    assert [(each.rule, each.name) for each in client.alarms()] == [
        ("mesh.failing_receiver", "receiver hook")
    ]
    hook.status = 200
    eventually(lambda: not client.receivers()[0].waiting)
    assert hook.taken[0] == hook.tries[0] and len(hook.taken) == 2
    assert changes(hook.events) == changes(event.model_dump() for event in client.alarm_events())
    assert "cleared" in dict(changes(hook.events)) and client.receivers()[0].failure is None
    assert hook.headers["Idempotency-Key"] == hook.taken[-1]["id"] and hook.headers["Authorization"]
    mesh.advance(60)
    assert not client.alarms()


def test_a_receiver_that_hangs_delays_no_other_and_a_new_one_is_told_what_is_open(mesh, client, hook):
    with closing(Webhook()) as slow:
        slow.may_answer.clear()
        client.set_receiver("a-slow-one", "webhook", slow.url)
        alarms = storm(mesh, client)
        eventually(lambda: slow.tries)
        client.set_receiver("picky", "webhook", hook.url, least_severity="severe")
        client.set_receiver("hook", "webhook", hook.url, rules=["Flood"])
        [message] = eventually(lambda: hook.taken)
        assert changes(message["events"]) == sorted(("raised", alarm.alarm) for alarm in alarms)
        assert "-hook-" in message["id"] and not slow.taken


def test_no_answer_and_no_file_holds_a_receivers_secret(mesh, client, hook):
    hook.status = 401
    client.set_receiver("hook", "webhook", hook.url)
    storm(mesh, client)
    eventually(lambda: client.receivers()[0].failure)
    answers = [mesh.http("GET", "/api/v1/receivers"), mesh.http("POST", "/api/v1/receivers/hook/test")]
    for body in [
        *(
            {"kind": kind, "url": "nonsense://hunter2"}
            for kind in ("webhook", "apprise", "mqtt", "alertmanager")
        ),
        {"kind": "pigeon", "url": hook.url},
        [hook.url],
    ]:
        answers.append(mesh.http("PUT", "/api/v1/receivers/bad", json=body))
    assert [answer.status_code for answer in answers] == [200, *[409] * 5, 422, 422]
    assert not any("hunter" in answer.text for answer in answers)
    mesh.stop_service()
    assert not [path for path in mesh.folder.rglob("*") if path.is_file() and b"hunter" in path.read_bytes()]
    assert "/receivers/hook" in (mesh.folder / "audit.jsonl").read_text()


def test_a_storm_is_one_mail_in_which_names_stay_text_and_only_worse_news_cuts_the_wait_short(
    mesh, client, monkeypatch
):
    monkeypatch.setattr(wording, "MOST_LINES", 2)
    with closing(Mailbox()) as mailbox:
        alarms = storm(mesh, client)
        with pytest.raises(Refused, match="a receiver of its own"):
            client.set_receiver("duty", "apprise", mailbox.url.replace("to=", "to=other@example.org,"))
        client.set_receiver("duty", "apprise", mailbox.url, digest_s=3_600)
        [mail] = eventually(lambda: mailbox.mails)
        assert mail["Subject"].startswith(f"{len(alarms)} raised. Raised: warning flood at =Llŷn <b>")
        assert not mail["Bcc"] and not re.search("^Bcc", mailbox.text, re.MULTILINE)
        assert not any(
            "<b>" in part.get_content() for part in mail.walk() if part.get_content_subtype() == "html"
        )
        assert "mm 25" in mailbox.text and f"and {len(alarms) - 2} more" in mailbox.text

        client.acknowledge(alarms[0].alarm, user="duty")
        client.set_alarm("worse", sql=flood("worse"), severity="severe", override_energy=True)
        mesh.advance(200)
        eventually(lambda: mailbox.mails[1:])
        assert mailbox.mails[1]["Subject"].startswith(
            "1 raised, 1 acknowledged. Raised: severe worse at basin"
        )


def test_worse_news_that_comes_as_a_digest_is_weighed_is_in_the_message_that_it_sets_off(
    mesh, client, hook, monkeypatch
):
    def and_then_worse(db, after, limit, read=records.numbers_after):
        if numbers := read(db, after, limit):
            monkeypatch.setattr(records, "numbers_after", read)
            client.set_alarm("flood", place=["gauge"], value="mm", severity="severe")
            mesh.advance(40)  # until the next report, which can be over 30 s after the last
        return numbers

    alarms = storm(mesh, client)
    client.set_receiver("hook", "webhook", hook.url, digest_s=3_600)
    eventually(lambda: hook.events)
    monkeypatch.setattr(records, "numbers_after", and_then_worse)
    client.acknowledge(alarms[0].alarm, user="duty")
    eventually(lambda: hook.events[-1]["change"] == "escalated")
    assert {event["change"] for event in hook.taken[1]["events"]} == {"acknowledged", "escalated"}


def test_an_alertmanager_that_has_forgotten_is_told_again(mesh, client, tmp_path, monkeypatch):
    monkeypatch.setattr(dispatcher, "REPEAT_ALERTS_S", 0.5)
    monkeypatch.setattr(alertmanager, "LEAST_PAGING_S", 0)
    with closing(Alertmanager(tmp_path)) as manager:
        client.set_receiver("pager", "alertmanager", manager.url)
        ids = {alarm.id for alarm in storm(mesh, client, for_s=100) if alarm.rule == "flood"}
        for _ in range(2):
            manager.close()
            manager.start()
            eventually(lambda: {alert["labels"]["alarm"] for alert in manager.firing("flood") or ()} == ids)
        client.test_receiver("pager")
        let_couriers_look()
        mesh.advance(200)
        assert seconds_until_quiet(mesh, manager, "flood") <= 170  # once it has had six minutes to page


@pytest.mark.parametrize("status", ["Exercise", "Actual"])
def test_an_alarm_of_an_earlier_release_is_actual_if_the_base_has_no_emulator(
    mesh, client, monkeypatch, status
):
    def no_emulator(_):
        raise NoEmulator("as in a real deployment")

    def unmarked(register, cause, change, alarm, record=Register._record):
        return record(register, cause, change, alarm.model_copy(update={"exercise": None}))

    monkeypatch.setattr(Register, "_record", unmarked)
    assert {alarm.exercise for alarm in storm(mesh, client)} == {None}
    if status == "Actual":
        monkeypatch.setattr(VirtualMesh, "emulator", property(no_emulator))
    for path in "cap", f"cap/{client.alarms()[0].alarm}":
        assert set(re.findall("<status>(.*?)<", mesh.http("GET", f"/api/v1/{path}").text)) == {status}


def test_the_alerts_of_a_base_with_no_emulator_are_actual(mesh, client):
    mesh.call(lambda base, _: setattr(base.alarms.exercises, "is_all", False))  # as on the wall clock
    storm(mesh, client)
    assert set(re.findall("<status>(.*?)<", mesh.http("GET", "/api/v1/cap").text)) == {"Actual"}


def test_cap_is_not_written_in_the_bases_process_where_its_readers_would_hold_up_the_loop(
    mesh, client, monkeypatch
):
    def noted(reception, passed, take=Reception._in_its_turn):
        passed_on.append(passed.scope["path"])
        return take(reception, passed)

    passed_on, paths = [], ["cap", f"cap/{storm(mesh, client)[0].alarm}", "status"]
    monkeypatch.setattr(Reception, "_in_its_turn", noted)
    assert [mesh.http("GET", f"/api/v1/{path}").status_code for path in paths] == [200] * 3
    assert passed_on == ["/api/v1/status"]


def test_the_cap_feed_gives_an_alert_and_then_an_all_clear_that_refers_to_it(mesh, client):
    def entries():
        return fromstring(mesh.http("GET", "/api/v1/cap").content).findall(f"{{{ATOM}}}entry")

    def fields(element):
        return {each.tag.removeprefix(f"{{{CAP}}}"): each.text for each in element.iter()}

    alarms = storm(mesh, client, for_s=100)
    assert len(entries()) == len(alarms)
    link = entries()[0].find(f"{{{ATOM}}}link").get("href")
    alert = fields(fromstring(mesh.http("GET", f"/api/v1/{link}").content))
    assert " ".join(alert) == (
        "alert identifier sender sent status msgType scope restriction info category event urgency severity "
        "certainty onset headline description area areaDesc circle"
    )
    assert (alert["status"], alert["msgType"], alert["severity"]) == ("Exercise", "Alert", "Moderate")
    assert re.fullmatch(r"2026-03-01T22:0\d:\d\d-00:00", alert["sent"])
    assert alert["areaDesc"].startswith('=Llŷn <b>&"]]>  Bcc')
    mesh.advance(200)
    ended = {each["references"]: each["responseType"] for each in map(fields, entries())}
    assert ended["{sender},{identifier},{sent}".format(**alert)] == "AllClear"


def test_the_commands(flooded, hook):
    def meshjoin(*words, **more):
        env = {"MESHJOIN_RUN": flooded.access.url, "MESHJOIN_TOKEN": flooded.access.operator_token}
        ran = CliRunner().invoke(app, words, env=env, catch_exceptions=False, **more)
        assert ran.exit_code == 0, ran.output
        return ran.stdout

    assert meshjoin("alarm", "set", flood(), "--place", "gauge", "--value", "mm") == "flood is an alarm.\n"
    assert "gauge" in meshjoin("alarm", "rules")
    _, *lines = meshjoin("alarm", "list").splitlines()
    assert len(lines) == len(flooded.client().alarms()) and "2026-03-01 22:0" in lines[0]
    number = lines[0].split()[0]
    assert "acknowledged by duty" in meshjoin("alarm", "ack", number, "--user", "duty")
    assert "shelved by" in meshjoin("alarm", "shelve", number, "--note", "+1 h")
    *_, last = csv.DictReader(io.StringIO(meshjoin("alarm", "history", number, "--csv")))
    assert last["place"].startswith("'=Llŷn") and last["note"] == "'+1 h"
    meshjoin("receiver", "set", "hook", "webhook", input=f"{hook.url}\r\n")
    assert "has taken" in meshjoin("receiver", "test", "hook")
    assert "hunter" not in meshjoin("receiver", "list") + meshjoin("receiver", "remove", "hook", "--json")
