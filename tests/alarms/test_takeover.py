"""Two bases on one PostgreSQL, and an emulated mesh. The active one is frozen in the middle of a delivery."""

import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress

import pytest

from meshjoin.alarms.model import Channel
from meshjoin.scenario.model import RULES_NAME
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import LOOPBACK, reserve_port
from meshjoin.serve.alarm_client import AlarmClient
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from tests import postgres
from tests.alarms.receivers import news_in
from tests.alarms.test_night import DRY
from tests.cli.test_store import MESHJOIN, events, meshjoin, serving
from tests.serve.meshes import DOWNPOUR, dry_basin, eventually, flood


def start_storm(client, values):
    def attempt():
        with suppress(ApiError):  # until the base has reached its gateway
            return client.storm(0, 0, 1e6, 1e6, values)

    eventually(attempt)


@pytest.mark.slow
def test_a_standby_carries_on_with_the_same_alarms_and_sends_the_unconfirmed_message_again(tmp_path, webhook):
    scenario, north, south = tmp_path / "scenario", tmp_path / "north", tmp_path / "south"
    write_scenario(dry_basin(scenario))
    (scenario / RULES_NAME).write_text('[rules.flood]\nquery = "flood"\nplace = ["gauge"]')
    with ExitStack() as stack:

        def start(*arguments):
            process = stack.enter_context(
                subprocess.Popen([*MESHJOIN, *arguments], stdout=subprocess.DEVNULL)
            )
            stack.callback(process.terminate)

        def freeze_it_before_answering():
            if len(webhook.requests) == 1:
                active.send_signal(signal.SIGSTOP)
            return 200

        port, store = stack.enter_context(reserve_port(LOOPBACK, 0)).getsockname()[1], postgres.new_database()
        assert (
            meshjoin("init", north, "--from", scenario, f"--gateway=tcp://{LOOPBACK}:{port}").returncode == 0
        )
        shutil.copytree(north, south)
        start("emulate", scenario, "--deployment", north, "--out", tmp_path / "run", "--speed=20")
        active = stack.enter_context(serving(north, "--store", store))
        stack.callback(active.send_signal, signal.SIGCONT)
        start("serve", south, "--port=0", "--store", store)
        webhook.answer = freeze_it_before_answering
        with Client.for_run(north) as client:
            AlarmClient(client).put_channel("duty", Channel(url=webhook.url, kinds=["query"], digest_s=0))
            start_storm(client, DOWNPOUR)
            assert client.submit(flood()).admitted

        eventually(lambda: len(webhook.requests) >= 2 and "serving" in events(south))
        assert webhook.requests[0][1] == webhook.requests[1][1]
        active.send_signal(signal.SIGCONT)
        eventually(lambda: "lease lost" in events(north))
        with Client.for_run(south) as client:
            desk, stories = AlarmClient(client), {}
            start_storm(client, DRY)
            eventually(lambda: not desk.alarms(kind="query"))
            for event in (event for event in desk.events() if event.alarm.kind == "query"):
                stories.setdefault(event.alarm.id, []).append(event.type)
            eventually(lambda: news_in(webhook.messages) == stories)
            places = [alarm.key for alarm in desk.alarms("all", kind="query")]
        assert len(set(places)) == len(places) >= len(webhook.messages[0]["alarms"])
        assert all((story[0], story[-1]) == ("raised", "cleared") for story in stories.values())
