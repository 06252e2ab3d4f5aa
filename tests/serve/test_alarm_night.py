"""A duty operator's night, in a browser, against real processes and real receivers."""

import json
import os
import signal
from contextlib import ExitStack, closing
from itertools import islice

import pytest
from playwright.sync_api import expect

from meshjoin.serve.access import LOOPBACK
from tests.support.browser import browsing, press, tile
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.processes import pid_of
from tests.support.receivers import Alertmanager, Mailbox, Webhook
from tests.support.served import DOWNPOUR, eventually

ODD_NAME = "<img src=x onerror=alert(1)> Siân"


@pytest.mark.parametrize("width, height", [(1500, 950), (390, 844)], ids=["desktop", "phone"])
def test_a_night_of_alarms(live, tmp_path, width, height):
    with ExitStack() as stack, live.client() as client, browsing(live) as page:
        hook, mailbox = (stack.enter_context(closing(each())) for each in (Webhook, Mailbox))
        manager, broker = (stack.enter_context(closing(each(tmp_path))) for each in (Alertmanager, Mosquitto))
        consumer = stack.enter_context(closing(Consumer(broker.port, "basin/alarms/flood")))
        urls = {"webhook": hook.url, "apprise": mailbox.url, "alertmanager": manager.url}
        for kind, url in (urls | {"mqtt": f"mqtt://{LOOPBACK}:{broker.port}/basin"}).items():
            client.set_receiver(kind, kind, url, rules=["flood"], digest_s=1)
        client.set_alarm("flood", place=["gauge"], value="mm")

        page.set_viewport_size({"width": width, "height": height})
        page.goto(live.access.console_url)
        places = page.get_by_role("region", name="Places")
        expect(places).to_contain_text("No place was in alarm at ")

        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        node = eventually(client.alarms)[-1].nodes[0]
        [worst] = (each for each in client.deployment().stations if each.node == node)
        client.storm(worst.x, worst.y, 1, 1e6, {"rain": {"mm": 40}})
        first = places.get_by_role("listitem").first
        expect(first).to_contain_text(f"gauge {node}40 mm")
        expect(places.get_by_role("listitem").nth(2)).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        raised = {alarm.id for alarm in client.alarms() if alarm.rule == "flood"}
        expect(tile(page, "Matches")).to_have_text(f"{len(raised)} alarms")

        def told(change):
            """To both the webhook and the broker."""
            heard = hook.events, [json.loads(message.payload) for message in consumer.messages[:]]
            return set.intersection(
                *({e["alarm"]["id"] for e in each if e["change"] == change} for each in heard)
            )

        def firing():
            return {alert["labels"]["alarm"] for alert in manager.firing("flood") or ()}

        eventually(lambda: told("raised") == firing() == raised)
        eventually(lambda: mailbox.text.count("RAISED") >= len(raised))

        first.get_by_role("button", name="Acknowledge").click()
        expect(page.locator("#banner")).to_contain_text("Give your name first")
        page.get_by_label("Your name").fill(ODD_NAME)
        first.get_by_role("button", name="Acknowledge").click()
        expect(first).to_contain_text(f"Acknowledged by {ODD_NAME}")
        places.get_by_role("button", name="Shelve 1 h").nth(1).click()
        expect(places).to_contain_text(f"Shelved by {ODD_NAME} until")

        client.inject("partition", [node])
        expect(first).to_contain_text("Unknown since")
        last = client.latest()[0].report
        os.kill(pid_of(live.run, 0), signal.SIGKILL)
        assert len(list(islice(client.watch(after=last), 3))) == 3
        assert {alarm.id for alarm in client.alarms() if alarm.rule == "flood"} == raised

        client.storm(0, 0, 1e6, 1e6, {"rain": {"mm": 0}})
        page.get_by_label("Search places").fill("FLOOD gauge")
        expect(places.get_by_role("listitem")).to_have_count(1)
        expect(first).to_contain_text(f"it lacks node {node}")
        expect(first).to_contain_text(f"Acknowledged by {ODD_NAME}")
        eventually(lambda: len(firing()) == 1 and told("cleared") == raised - firing())

        client.heal()
        expect(places).to_contain_text("No place fits the search.")
        eventually(lambda: told("cleared") == raised and manager.firing("flood") == [])
        eventually(lambda: mailbox.text.count("CLEARED") >= len(raised))
        assert told("raised") == raised
        press(page, "Ended")
        expect(places.get_by_text("Cleared at")).to_have_count(len(raised))
