"""A night on a mesh of real processes, with real receivers that go down, and a base that is killed."""

import os
import signal
import threading
from contextlib import closing, suppress

import pytest

from meshjoin.alarms.model import Channel, Rule
from meshjoin.serve.alarm_client import AlarmClient
from meshjoin.serve.client import Client
from meshjoin.serve.errors import Unreachable
from tests.alarms.receivers import Subscriber, news_in
from tests.emulator.processes.test_driver import pid_of
from tests.serve.meshes import DOWNPOUR, eventually, live_mesh
from tests.serve.test_mqtt import Mosquitto

RULE = Rule(query="flood", place=["gauge"], value="mm", unit="mm", clear_after=2)
DRY = {"rain": {"mm": 0}}


def once_it_is_back(ask):
    def attempt():
        with suppress(Unreachable):
            return ask()

    return eventually(attempt)


@pytest.mark.slow
def test_no_alarm_and_no_message_is_lost_when_receivers_are_down_and_the_base_is_killed(
    tmp_path, webhook, mailbox
):
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(Subscriber(broker.port)) as subscriber,
        live_mesh(tmp_path) as mesh,
        Client.for_run(mesh.run) as client,
    ):
        desk, is_killed = AlarmClient(client), threading.Event()

        def kill_base():
            os.kill(pid_of(mesh.run, 0), signal.SIGKILL)

        def kill_the_base_before_answering():
            if not is_killed.is_set():
                kill_base()
                is_killed.set()
            return 200

        def until(holds):
            return once_it_is_back(lambda: holds(found := desk.history(alarm.id).alarm) and found)

        def wait_for_windows(count):
            last_ms = client.latest()[0].reported_at_ms + count * 30_000
            eventually(lambda: any(r.window_start_ms >= last_ms for r in client.latest(limit=20)))

        desk.put_rule("flood", RULE)
        for name, receiver in {"hook": webhook, "mail": mailbox, "mqtt": subscriber}.items():
            desk.put_channel(name, Channel(url=receiver.url, kinds=["query"], digest_s=0))

        # The mail server is down when the storm comes. The base dies when the webhook has its first message.
        mailbox.stop()
        webhook.answer = kill_the_base_before_answering
        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        eventually(lambda: len(webhook.requests) >= 2)
        assert webhook.requests[0][1] == webhook.requests[1][1]
        alarm = desk.alarms(kind="query")[0]
        assert alarm.value == 25
        eventually(lambda: any(channel.failure for channel in desk.channels() if channel.name == "mail"))
        mailbox.start()
        assert alarm.place.name in eventually(lambda: mailbox.messages)[0].get_content()
        eventually(lambda: alarm.id in news_in(subscriber.messages))

        # It is acknowledged, and its gauge is cut off. The storm ends, and the base dies again.
        desk.acknowledge([alarm.id], "crew sent")
        webhook.stop()
        broker.stop()
        client.inject("partition", alarm.place.nodes)
        unknown = until(lambda alarm: alarm.state == "unknown")
        client.storm(0, 0, 1e6, 1e6, DRY)
        kill_base()
        once_it_is_back(client.status)
        wait_for_windows(2 * RULE.clear_after)
        held = desk.history(alarm.id).alarm
        assert (held.state, held.acknowledged_by) == ("unknown", "administrator")
        assert held.unknown_since_ms == unknown.unknown_since_ms

        # Only when it is back does the alarm clear. The receivers return, and each has the whole story.
        client.heal()
        until(lambda alarm: alarm.state == "cleared")
        eventually(lambda: not desk.alarms(kind="query"))
        webhook.start()
        broker.start()
        stories = {}
        for event in (event for event in desk.events() if event.alarm.kind == "query"):
            stories.setdefault(event.alarm.id, []).append(event.type)
        eventually(lambda: news_in(webhook.messages) == news_in(subscriber.messages) == stories)
        assert stories[alarm.id].count("raised") == stories[alarm.id].count("cleared") == 1
        assert [each.id for each in desk.alarms("all", "flood") if each.place == alarm.place] == [alarm.id]

        eventually(lambda: not any(channel.waiting for channel in desk.channels()))
        told = {f"<{each.message}@tarrow.example>" for each in desk.messages("mail")}
        assert {mail["Message-ID"] for mail in mailbox.messages} == told
        assert any("cleared" in mail["Subject"] for mail in mailbox.messages)
