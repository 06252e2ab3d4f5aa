"""Apprise has a time limit, a pool, retries and options of its own. None decides what a receiver gets."""

import subprocess
import sys
import threading
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from meshjoin.alarms.receivers import MOST_RECEIVERS
from meshjoin.serve.callouts import senders
from meshjoin.serve.errors import Refused
from meshjoin.serve.parts import in_a_thread
from tests.support.receivers import Mailbox, Webhook
from tests.support.served import PATIENCE_S, eventually

LONG_S = 10 * PATIENCE_S


@pytest.fixture
def hook():
    with closing(Webhook()) as hook:
        hook.address = hook.url.replace("http", "json", 1)
        yield hook


def send(url, id_="1", mesh="vale"):
    senders.to_apprise(url, Mock(id=id_, events=[], mesh=mesh), LONG_S)


def test_a_mail_server_may_take_longer_than_apprise_gives_a_service_in_all(monkeypatch):
    class Slow(Mailbox):
        async def handle_DATA(self, *mail):
            threading.Event().wait(1)
            return await super().handle_DATA(*mail)

    monkeypatch.setattr("apprise.AppriseAsset._service_timeout", 0.2)
    with closing(Slow()) as mailbox:
        send(mailbox.url)
        assert len(mailbox.mails) == 1


def test_tries_that_hang_hold_up_no_other(hook):
    hook.may_answer.clear()
    hung = []
    for _ in range(MOST_RECEIVERS + 1):  # one by one, since the server resets a crowd
        hung.append(in_a_thread(lambda: send(hook.address)))
        eventually(lambda: len(hook.tries) == len(hung))
    with closing(Mailbox()) as mailbox:
        send(mailbox.url)
    assert not any(each.done() for each in hung)


def test_nor_the_end_of_the_process(hook):
    hook.may_answer.clear()
    script = f"""import sys
from unittest.mock import Mock
from meshjoin.serve.callouts.senders import to_apprise
from meshjoin.serve.parts import in_a_thread
in_a_thread(lambda: to_apprise({hook.address!r}, Mock(id="1", events=[], mesh="vale"), {LONG_S}))
sys.stdin.read()"""
    base = subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE)
    try:
        eventually(lambda: hook.tries)
        base.communicate(timeout=PATIENCE_S)
    finally:
        base.kill()
    assert base.returncode == 0


@pytest.mark.parametrize("option", ["optional=yes", "retry=3&wait=0"])
def test_an_option_neither_hides_a_failure_nor_repeats_a_try(hook, option):
    senders.check_url("apprise", url := f"{hook.address}?{option}")
    hook.status = 500
    with pytest.raises(senders.NotTaken):
        send(url)
    assert len(hook.tries) == 1


def test_no_option_makes_a_redirection_a_receipt(hook, monkeypatch):
    def sign_in(request):
        request.send_response(200 if request.command == "GET" else 302)
        request.send_header("Location", "/sign-in")
        request.send_header("Content-Length", "0")
        request.end_headers()

    for method in "do_GET", "do_POST":
        monkeypatch.setattr(hook._server.RequestHandlerClass, method, sign_in, raising=False)
    with pytest.raises(senders.NotTaken):
        send(f"{hook.address}?redirect=yes")


@pytest.fixture
def small(monkeypatch):
    monkeypatch.setattr("apprise.plugins.custom_json.NotifyJSON.body_maxlen", 20)
    monkeypatch.setattr("apprise.plugins.custom_json.NotifyJSON.request_rate_per_sec", 0)


def test_parts_that_read_alike_all_come(hook, small):
    send(hook.address, mesh="x" * 100)
    assert "".join(each["message"] for each in hook.taken).count("x") == 100


def test_other_receivers_messages_do_not_bring_a_part_again(hook, small, monkeypatch):
    monkeypatch.setattr(
        hook.may_answer, "wait", lambda: setattr(hook, "status", 429 if len(hook.tries) == 2 else 200)
    )
    with suppress(senders.NotTaken):
        send(hook.address)
    [first] = hook.taken
    with closing(Webhook()) as other:
        for number in range(MOST_RECEIVERS):
            send(other.url.replace("http", "json", 1), f"other-{number}")
    send(hook.address)
    assert len(hook.taken) > 1 and hook.taken.count(first) == 1


def test_a_test_is_answered_in_time_however_the_receiver_dawdles(mesh, client, monkeypatch):
    released = threading.Event()
    monkeypatch.setattr("meshjoin.serve.routes.receivers.TEST_ANSWER_S", 0.2)
    monkeypatch.setitem(senders.SENDERS, "apprise", lambda *_: released.wait(20))
    client.set_receiver("duty", "apprise", f"json://{mesh.access.host}:{mesh.access.port}")
    with pytest.raises(Refused, match="did not take the test"):
        client.test_receiver("duty")
    released.set()
