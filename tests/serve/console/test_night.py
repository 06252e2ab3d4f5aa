"""A whole night at the flood desk, with real node processes, a real mail server, a webhook and mosquitto."""

import os
import re
import signal
from contextlib import closing
from math import dist

import pytest
from playwright.sync_api import expect

from meshjoin.alarms.model import Channel
from meshjoin.serve.alarm_client import AlarmClient
from tests.alarms.receivers import Mailbox, Subscriber, Webhook, news_in
from tests.emulator.processes.test_driver import pid_of
from tests.serve.console.browser import SCREENS, browsing, fits_its_screen, named, open_query, press, tile
from tests.serve.meshes import DOWNPOUR, eventually, live_mesh
from tests.serve.test_mqtt import Mosquitto

PASSWORD = "a wet night on the Tarrow"
DRY = {"rain": {"mm": 0}, "soil": {"saturation": 70}}
ALL_NIGHT_S = 50_000
JOINED_WITHIN_M = 250
CLEAR_AFTER = 3


class Night:
    def __init__(self, mesh, client, receivers):
        self.mesh, self.client, self.alarms = mesh, client, AlarmClient(client)
        self.webhook, self.mailbox, self.subscriber = receivers.values()
        self.stations = client.deployment().stations
        self._administer("/users/asha", role="operator", password=PASSWORD)
        for name, receiver in receivers.items():
            self._administer(f"/channels/{name}", **Channel(url=receiver.url, digest_s=0).model_dump())

    def kill_base(self):
        """Returns once the next one has published a report."""
        [last] = self.client.latest()
        os.kill(pid := pid_of(self.mesh.run, 0), signal.SIGKILL)
        eventually(lambda: self.mesh.is_up() and pid_of(self.mesh.run, 0) != pid)
        next(self.client.watch(after=last.report))

    def let_windows_pass(self, count):
        until_ms = self.client.status().now_ms + count * 30_000
        next(report for report in self.client.watch() if report.window_start_ms >= until_ms)

    def cut_off_round(self, place):
        near = (s.node for s in self.stations[1:] if dist((s.x, s.y), (place.x, place.y)) <= JOINED_WITHIN_M)
        self.client.inject("partition", list(near))

    def has_mailed(self, *words):
        texts = [message.get_body(["plain"]).get_content().lower() for message in self.mailbox.messages[:]]
        return any(all(word.lower() in text for word in words) for text in texts)

    def _administer(self, path, **body):
        answer = self.mesh.http("PUT", f"/api/v1{path}", self.mesh.access.administrator_token, json=body)
        assert answer.is_success, answer.text


@pytest.fixture
def night(tmp_path):
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(Subscriber(broker.port)) as subscriber,
        closing(Webhook()) as webhook,
        closing(Mailbox()) as mailbox,
        live_mesh(tmp_path, change=named) as mesh,
        mesh.client() as client,
    ):
        yield Night(mesh, client, {"pager": webhook, "duty_mail": mailbox, "broker": subscriber})


def sign_in_and_make_the_query_an_alarm(page):
    page.get_by_label("Name").fill("asha")
    page.get_by_label("Password").fill(PASSWORD)
    press(page, "Sign in")
    expect(tile(page, "Alarms")).to_have_text("Not set up")
    open_query(page)
    press(page, "Alarm")
    press(page, "Make it an alarm")
    page.get_by_label("Rank places by").select_option("mm")
    page.get_by_label("Windows to clear").fill(str(CLEAR_AFTER))
    press(page, "Save")
    expect(page.locator("#panel")).to_contain_text("Raised for each gauge")
    press(page, "Places")
    expect(tile(page, "Alarms")).to_have_text("None")


@pytest.mark.slow
@pytest.mark.parametrize("screen", SCREENS)
def test_an_alarm_is_told_acknowledged_and_cleared_only_by_proof_although_the_base_is_killed(night, screen):
    with browsing(night.mesh, screen) as page:
        page.goto(night.mesh.access.url)
        sign_in_and_make_the_query_an_alarm(page)

        # The storm breaks while the webhook is down, and the base dies before it could be told.
        night.webhook.stop()
        night.client.storm(0, 0, 10_000, ALL_NIGHT_S, DOWNPOUR)
        worst = page.locator(".group .place").first
        expect(worst).to_contain_text(re.compile(r"25 mm.*since \d\d:\d\d.*New"))
        expect(worst).to_be_in_viewport(ratio=1)
        worst.click()
        alarm = night.alarms.history(int(re.search(r"alarm=(\d+)", page.url)[1])).alarm
        panel, told = page.locator("#panel"), page.locator("#panel section", has_text="Who has been told")
        expect(panel.locator("h2")).to_have_text(night.stations[alarm.place.nodes[0]].static["name"])
        expect(told.locator("li", has_text="pager")).to_contain_text("waiting to be delivered")
        night.kill_base()
        night.webhook.start()
        for receiver in (night.webhook, night.subscriber):
            eventually(lambda receiver=receiver: "raised" in news_in(receiver.messages).get(alarm.id, []))
        eventually(lambda: night.has_mailed(alarm.place.name, "25 mm"))
        expect(told.locator("li")).to_have_count(3)
        expect(told).not_to_contain_text("not yet")

        page.get_by_label("Note").fill("crew sent")
        panel.get_by_role("button", name="Acknowledge").click()
        expect(panel).to_contain_text("Acknowledged by asha · crew sent")

        # Its area is cut off, the base dies again, and the rain stops unseen.
        night.cut_off_round(alarm.place)
        expect(panel).to_contain_text("Unknown since")
        night.kill_base()
        night.client.storm(0, 0, 10_000, ALL_NIGHT_S, DRY)
        night.let_windows_pass(CLEAR_AFTER + 3)
        assert night.alarms.history(alarm.id).alarm.state == "unknown"
        press(page, "Close")
        row = page.locator(".group .place", has_text=alarm.place.name)
        expect(row).to_contain_text(re.compile(r"✓ asha.*Unknown since \d\d:\d\d"))
        assert fits_its_screen(page)

        night.client.heal()
        expect(tile(page, "Alarms")).to_have_text("None")
        page.get_by_role("button", name="Ended alarms").click()
        expect(page.locator(f'.place[data-key="{alarm.id}"]')).to_contain_text("cleared")

    events = [event.type for event in night.alarms.history(alarm.id).events]
    assert events[:3] == ["raised", "acknowledged", "unknown"] and events[-1] == "cleared"
    for each in night.alarms.alarms("all", kind="query"):
        story = [event.type for event in night.alarms.history(each.id).events]
        for receiver in (night.webhook, night.subscriber):
            eventually(lambda r=receiver, id_=each.id, story=story: news_in(r.messages).get(id_) == story)
    eventually(lambda: night.has_mailed(alarm.place.name, "cleared"))
