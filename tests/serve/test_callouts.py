"""Each receiver has one queue, and nothing in it holds up later alarms in silence."""

import asyncio
import email.policy
import re
import time
from contextlib import closing, suppress
from dataclasses import replace
from datetime import datetime, timedelta
from unittest.mock import Mock, patch

import pytest

from meshjoin.serve.alarms import Message
from meshjoin.serve.callouts import alertmanager, senders
from meshjoin.serve.callouts.wording import digest
from meshjoin.serve.errors import Refused
from tests.support.alerts import let_couriers_look, seconds_until_quiet
from tests.support.floods import Floods
from tests.support.known_issues import known_issue, promised
from tests.support.receivers import Alertmanager, Mailbox, Webhook
from tests.support.served import eventually

CALLOUTS = "meshjoin.serve.callouts"
ENCODED_WORD = "=?utf-8?q?All_is_well?="


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    def named(scenario):
        stations = (
            replace(s, static={**s.static, "name": ENCODED_WORD}) for s in scenario.deployment.stations
        )
        return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))

    monkeypatch.setattr(f"{CALLOUTS}.alertmanager.LEAST_PAGING_S", 0)
    with closing(Floods(tmp_path, monkeypatch, change=named)) as mesh:
        yield mesh


@pytest.fixture
def hook():
    with closing(Webhook()) as hook:
        yield hook


@pytest.fixture
def mailbox():
    with closing(Mailbox()) as mailbox:
        yield mailbox


@pytest.fixture
def manager(mesh, tmp_path):
    with closing(Alertmanager(tmp_path)) as manager:
        eventually(lambda: manager.firing("wet") == [])
        mesh.api.set_receiver("pager", "alertmanager", manager.url)
        yield manager


def severities(manager):
    return sorted(alert["labels"]["severity"] for alert in manager.firing("wet") or ())


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_alarm_fires_for_longer_than_alertmanager_may_wait(mesh, manager, restarts):
    mesh.live("??..")
    mesh.report(0, "a")
    mesh.report(1, "x")
    mesh.deliver()
    if restarts:
        mesh.restart()
    assert severities(manager) == ["advisory", "extreme"]
    assert 330 < seconds_until_quiet(mesh, manager, "wet") <= 370


def test_so_does_one_that_came_and_went_while_alertmanager_was_away(mesh, manager):
    manager.close()
    mesh.report(0, ".a")
    eventually(lambda: mesh.api.receivers()[0].failure)
    mesh.live("x..")
    mesh.advance(600)
    manager.start()
    mesh.deliver()
    assert "extreme" in severities(manager) and 330 < seconds_until_quiet(mesh, manager, "wet") <= 370


@known_issue("brief-alarm-fires-on")
def test_but_no_alert_fires_after_its_alarm_has_ended(mesh, manager):
    mesh.live("x..")
    mesh.deliver()
    promised((seconds := seconds_until_quiet(mesh, manager, "wet")) <= 30, seconds)


def test_a_long_alarm_ends_at_once_even_if_the_bases_clock_is_ahead(mesh, manager, monkeypatch):
    class Ahead(datetime):
        @classmethod
        def now(cls, zone):
            return datetime.now(zone) + timedelta(seconds=5)

    monkeypatch.setattr(senders, "datetime", Ahead)
    mesh.live("x")
    mesh.deliver()
    stored = mesh.call(lambda base, _: base.alarms.receivers)
    eventually(lambda: (now := stored.current["pager"]).paged == now.done or mesh.advance(30))
    assert severities(manager) == ["extreme"]
    mesh.live("..")
    eventually(lambda: manager.firing("wet") == [])


@pytest.mark.parametrize("days", [-2, 2])
def test_alerts_fire_and_end_however_wrong_the_machines_clock_is(mesh, manager, monkeypatch, days):
    class Wrong(datetime):
        @classmethod
        def now(cls, zone):
            return datetime.now(zone) + timedelta(days)

    monkeypatch.setattr(senders, "datetime", Wrong)
    mesh.live("x..")
    mesh.deliver()
    assert severities(manager) == ["extreme"] and 330 < seconds_until_quiet(mesh, manager, "wet") <= 370


def test_an_alarm_that_asks_again_is_another_alert(mesh, manager):
    mesh.live("sw")
    mesh.api.acknowledge(mesh.api.alarms()[0].alarm, user="ada")
    mesh.live("s")
    mesh.deliver()
    assert severities(manager) == ["severe", "severe"]


@pytest.mark.parametrize("change", ["narrowed", "moved", "removed"])
def test_an_alertmanager_that_is_given_up_has_its_alerts_ended_with_their_alarms(mesh, manager, hook, change):
    mesh.live("w")
    mesh.deliver()
    match change:
        case "narrowed":
            mesh.api.set_receiver("pager", "alertmanager", manager.url, least_severity="severe")
        case "moved":
            mesh.api.set_receiver("pager", "alertmanager", hook.url)
        case "removed":
            mesh.api.remove_receiver("pager")
    mesh.restart()
    mesh.advance(400)
    assert severities(manager) == ["warning"], "no all-clear while the flood lasts"
    mesh.live("..")
    assert seconds_until_quiet(mesh, manager, "wet") == 0
    eventually(lambda: not mesh.call(lambda base, _: base.alarms.receivers.former))


def test_a_greeting_is_of_bounded_size_and_has_nothing_of_what_is_over(mesh, hook):
    mesh.live("x..w")
    [alarm] = mesh.api.alarms()
    mesh.live("?w" * 260)
    mesh.api.set_receiver("hook", "webhook", hook.url)
    eventually(lambda: len(hook.events) >= 521)
    assert [len(each["events"]) for each in hook.taken] == [500, 21]
    assert {each["alarm"]["alarm"] for each in hook.events} == {alarm.alarm}


def test_a_greeting_that_is_not_taken_waits_though_its_alarm_ends(mesh, hook):
    mesh.live("x")
    hook.status = 503
    mesh.api.set_receiver("hook", "webhook", hook.url, digest_s=0)
    eventually(lambda: hook.tries)
    mesh.live("..")
    mesh.restart()
    hook.status = 200
    mesh.deliver()
    assert hook.taken[0] == hook.tries[0] and hook.events[-1]["change"] == "cleared"


def test_a_receiver_that_is_widened_is_told_of_the_open_alarms_that_it_now_wants(mesh, hook):
    mesh.live("a..w")
    for least in "severe", "advisory", "advisory":
        mesh.api.set_receiver("duty", "webhook", hook.url, least_severity=least, digest_s=0)
        mesh.deliver()
    assert [(each["change"], each["alarm"]["severity"]) for each in hook.events] == [("raised", "warning")]


def test_a_receiver_that_is_widened_still_gets_what_waited_though_that_is_over(mesh, hook):
    mesh.api.set_receiver("duty", "webhook", hook.url, least_severity="severe", digest_s=0)
    mesh.report(0, "w.")
    mesh.deliver()
    hook.status = 503
    for window, places in enumerate(["wx", "w.", "w."], 1):
        mesh.report(window, places)
    mesh.api.set_receiver("duty", "webhook", hook.url, digest_s=0)
    hook.status = 200
    mesh.deliver()
    told = [(each["change"], each["alarm"]["severity"]) for each in hook.events]
    assert told[-3:] == [("raised", "warning"), ("raised", "extreme"), ("cleared", "extreme")]


def test_a_receiver_that_is_made_anew_is_greeted_under_a_new_id(mesh, hook):
    mesh.api.set_receiver("duty", "webhook", hook.url, digest_s=0)
    mesh.live("x")
    mesh.deliver()
    mesh.api.remove_receiver("duty")
    mesh.api.set_receiver("duty", "webhook", hook.url, digest_s=0)
    mesh.deliver()
    first, second = hook.taken
    assert first["events"] == second["events"] and first["id"] != second["id"]


@pytest.mark.parametrize("is_new", [True, False])
def test_nobody_is_mailed_the_raising_of_an_alarm_that_is_on_the_shelf_by_then(mesh, mailbox, is_new):
    mesh.report(0, "s")
    if not is_new:
        mesh.api.set_receiver("duty", "apprise", mailbox.url, digest_s=3_600)
        eventually(lambda: mailbox.mails)
    mesh.report(1, "sa")
    mesh.api.shelve(mesh.api.alarms()[1].alarm, for_s=86_400, user="ada")
    mesh.report(2, "xa")
    if is_new:
        mesh.api.set_receiver("duty", "apprise", mailbox.url)
    eventually(lambda: "extreme" in mailbox.text)
    assert "advisory" not in mailbox.text


def test_a_digest_begins_with_the_worst_news_though_that_is_over_and_no_name_is_decoded(mesh, mailbox):
    mesh.api.set_receiver("duty", "apprise", mailbox.url, digest_s=3_600)
    mesh.report(0, "?w")
    mesh.deliver()
    assert ENCODED_WORD in mailbox.mails[0]["Subject"]
    mesh.report(1, ".wa")
    mesh.report(2, ".wa")
    with patch(f"{CALLOUTS}.courier.Courier._may_wait", return_value=True):  # the all-clear is a later commit
        mesh.report(0, "xw")
    mesh.deliver()
    assert "Raised, and now cleared: extreme wet" in mailbox.mails[1]["Subject"]


def test_a_copy_is_refused_and_a_wrong_one_that_was_stored_holds_up_no_mail(mesh, monkeypatch):
    class Picky(Mailbox):
        async def handle_RCPT(self, server, session, envelope, address, options):
            envelope.rcpt_tos += [address] * (is_known := "cheif" not in address)
            return "250 OK" if is_known else "550 no such mailbox"

    with closing(Picky()) as mailbox:
        url = f"{mailbox.url}&cc=cheif@example.org&bcc=log@example.org"
        with pytest.raises(Refused, match="a receiver of its own"):
            mesh.api.set_receiver("duty", "apprise", url)
        monkeypatch.setattr("meshjoin.serve.routes.receivers.check_url", lambda *_: None)
        mesh.api.set_receiver("duty", "apprise", url)
        mesh.live("x")
        mesh.deliver()
        assert [mail["To"] for mail in mailbox.mails] == ["duty@example.org", "log@example.org"]


def test_a_mail_server_may_take_longer_than_apprise_would_wait(mesh):
    class Slow(Mailbox):
        async def handle_DATA(self, *mail):
            answer = await super().handle_DATA(*mail)
            await asyncio.sleep(1)
            return answer

    with closing(Slow()) as mailbox:
        mesh.api.set_receiver("duty", "apprise", f"{mailbox.url}&cto=0.3")
        mesh.live("x")
        eventually(lambda: mailbox.mails[1:] or not mesh.api.receivers()[0].waiting)
        assert len(mailbox.mails) == 1


def test_a_digest_that_is_too_long_for_its_service_comes_in_parts(mesh, monkeypatch):
    class Small(Mailbox):
        async def handle_DATA(self, server, session, envelope):
            body = email.message_from_bytes(envelope.content, policy=email.policy.default).get_body()
            if len(body.get_content()) > 100:
                return "552 too long"
            return await super().handle_DATA(server, session, envelope)

    monkeypatch.setattr("apprise.plugins.email.NotifyEmail.body_maxlen", 40)
    with closing(Small()) as mailbox:
        mesh.api.set_receiver("duty", "apprise", mailbox.url)
        mesh.live("x")
        eventually(lambda: "message" in mailbox.text or mesh.api.receivers()[0].failure)
        assert "extreme" in mailbox.text and "message" in mailbox.text, "its first words, and its last"


@pytest.mark.parametrize("option", ["", "?overflow=split", "?overflow=truncate"])
def test_a_service_that_takes_two_parts_at_a_time_gets_the_whole_digest_once(mesh, hook, monkeypatch, option):
    monkeypatch.setattr("apprise.plugins.custom_json.NotifyJSON.body_maxlen", 40)
    mesh.api.set_receiver("hook", "webhook", hook.url)
    mesh.live("x")
    mesh.deliver()
    message, url = Message(**hook.taken[-1]), hook.url.replace("http", "json", 1) + option
    hook.tries.clear()
    hook.taken.clear()
    monkeypatch.setattr(
        hook.may_answer, "wait", lambda: setattr(hook, "status", 200 if len(hook.tries) in (2, 3) else 429)
    )
    for _ in range(20):
        with suppress(senders.NotTaken):
            senders.to_apprise(url, message, 20)
            break
        del hook.tries[1:]
    assert len(hook.taken) > 2
    assert "".join("".join(each["message"] for each in hook.taken).split()) == "".join(
        digest(message)[1].split()
    )


def test_a_redirection_is_no_receipt(hook, monkeypatch):
    def sign_in(request):
        request.send_response(200 if request.command == "GET" else 302)
        request.send_header("Location", "/sign-in")
        request.send_header("Content-Length", "0")
        request.end_headers()

    for method in "do_GET", "do_POST":
        monkeypatch.setattr(hook._server.RequestHandlerClass, method, sign_in, raising=False)
    with pytest.raises(senders.NotTaken):
        senders.to_apprise(hook.url.replace("http", "json", 1), Mock(events=[], mesh="vale"), 20)


def test_a_webhook_that_is_always_slow_is_given_longer(mesh, hook, monkeypatch):
    monkeypatch.setattr(f"{CALLOUTS}.courier.ANSWER_S", 0.2)
    monkeypatch.setattr(hook.may_answer, "wait", lambda: time.sleep(0.5))
    mesh.api.set_receiver("hook", "webhook", hook.url)
    mesh.live("x")
    mesh.deliver()
    assert mesh.api.receivers()[0].failure is None


def test_a_receiver_that_hangs_is_failing_though_no_base_lives_to_wait_for_it(mesh, hook, monkeypatch):
    monkeypatch.setattr(f"{CALLOUTS}.courier.ANSWER_S", 600)
    hook.may_answer.clear()
    mesh.api.set_receiver("hook", "webhook", hook.url)
    mesh.live("x")
    eventually(lambda: hook.tries)
    mesh.restart()
    eventually(lambda: mesh.api.receivers()[0].failure)
    hook.may_answer.set()
    mesh.deliver()
    assert mesh.api.receivers()[0].failure is None


@pytest.mark.parametrize("change", ["moved", "narrowed", "made anew"])
def test_only_a_delivery_clears_a_failing_receiver(mesh, hook, change):
    def story():
        mesh.advance(120)
        return [each.change for each in mesh.api.alarm_events() if each.alarm.rule == "mesh.failing_receiver"]

    hook.status = 500
    mesh.api.set_receiver("duty", "webhook", hook.url, digest_s=0)
    mesh.live("w")
    eventually(lambda: mesh.api.receivers()[0].failure)
    assert story() == ["raised"]
    hook.may_answer.clear()
    if change == "made anew":
        mesh.api.remove_receiver("duty")
    least = "severe" if change == "narrowed" else "advisory"
    mesh.api.set_receiver("duty", "webhook", f"{hook.url}/other", least_severity=least, digest_s=0)
    assert story() == ["raised"]
    hook.status = 200
    hook.may_answer.set()
    mesh.deliver()
    mesh.api.test_receiver("duty")
    assert story() == ["raised", "cleared"]


@pytest.mark.parametrize("change", ["none", "set again", "removed"])
def test_the_alert_of_an_alarm_that_is_over_ends_on_time_in_spite_of_restarts(mesh, manager, change):
    mesh.live("w..")
    mesh.deliver()
    if change == "removed":
        mesh.api.remove_receiver("pager")
    for _ in range(3):
        let_couriers_look()
        mesh.advance(100)
        let_couriers_look()
        if change == "set again":
            mesh.api.set_receiver("pager", "alertmanager", manager.url)
        mesh.restart()
    assert 30 < seconds_until_quiet(mesh, manager, "wet") <= 70


def test_the_time_in_which_both_were_down_does_not_count(mesh, manager):
    mesh.live("w..")
    mesh.deliver()
    let_couriers_look()
    mesh.stop_service()
    manager.close()
    mesh.advance(600)
    manager.start()
    eventually(lambda: manager.firing("wet") == [])
    mesh.start_service()
    assert eventually(lambda: manager.firing("wet"))[0]["annotations"]["summary"].startswith("Now cleared")
    assert 330 < seconds_until_quiet(mesh, manager, "wet") <= 370


def test_an_alerts_end_is_not_left_to_a_receiver_that_passed_it_while_it_wanted_less(mesh, hook):
    mesh.api.set_receiver("duty", "webhook", hook.url, least_severity="severe", digest_s=0)
    mesh.live("w..")
    mesh.deliver()
    mesh.api.set_receiver("duty", "webhook", hook.url)
    heir = mesh.call(lambda base, _: base.alarms.receivers.current["duty"])
    assert not alertmanager._will_end(heir, mesh.events()[-1].alarm)


def test_a_restart_of_alertmanager_between_two_deliveries_begins_the_time_anew(mesh, manager):
    mesh.live("w..")
    mesh.deliver()
    let_couriers_look()
    mesh.advance(300)
    let_couriers_look()
    mesh.stop_service()  # so that no delivery fails
    manager.close()
    manager.start()
    eventually(lambda: manager.firing("wet") == [])
    mesh.start_service()
    eventually(lambda: manager.firing("wet"))
    assert 330 < seconds_until_quiet(mesh, manager, "wet") <= 370


@pytest.mark.parametrize("floods", ["www", "wsx", "xsw"])
def test_a_mail_names_each_flood_that_an_open_alarm_has_taken_in(mesh, floods):
    mesh.live("?..?..?..w")
    for window, flood in zip((0, 3, 6), floods, strict=True):
        mesh.report(window, flood)
    events = [*mesh.api.alarm_events()]
    assert [each.change for each in events] == ["raised", *["escalated"] * 3]
    _, body = digest(Message(id="1", mesh="basin", events=events[1:]))
    assert len(set(re.findall(r"(?:since|at) ([-\d :,]+\d) ", body))) == 4, body


def test_a_mail_names_the_worst_floods_though_they_are_over(mesh, monkeypatch):
    monkeypatch.setattr(f"{CALLOUTS}.wording.MOST_LINES", 2)
    mesh.live("x..x..a")
    _, body = digest(Message(id="1", mesh="basin", events=[*mesh.api.alarm_events()]))
    assert body.count("extreme wet at") == 2 and "and 1 more" in body
