"""Publishing through a real mosquitto, from a mesh of real processes."""

import json
import os
import re
import resource
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import islice
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from paho.mqtt.client import Client
from paho.mqtt.publish import multiple

from meshjoin.serve.access import LOOPBACK
from meshjoin.serve.backend import Backend
from meshjoin.serve.bases import BROKER_CURSOR, BROKER_NAME, acknowledged_in
from meshjoin.serve.broker import Broker
from meshjoin.serve.logs import LOG_NAME
from meshjoin.serve.mqtt import Publisher
from tests.support.commands import meshjoin
from tests.support.known_issues import known_issue, promised
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.processes import pid_of
from tests.support.served import WARMUP_S, VirtualMesh, eventually, flood, live_mesh, scrape, wipe


def test_no_report_is_lost_when_the_broker_is_away_and_the_base_is_killed_meanwhile(tmp_path):
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(Consumer(broker.port)) as consumer,
        live_mesh(tmp_path, f"--mqtt=mqtt://{LOOPBACK}:{broker.port}/basin") as mesh,
        mesh.client() as client,
    ):

        def wait_for_more_reports():
            """Returns how many there then are."""
            so_far = list(client.reports())
            return len([*so_far, *islice(client.watch(after=so_far[-1].report), 3)])

        eventually(lambda: consumer.messages and acknowledged_in(mesh.run))
        for kill_base in (False, True):
            broker.stop()
            wait_for_more_reports()
            assert "meshjoin_mqtt_connected 0" in mesh.http("GET", "/metrics").text
            if kill_base:
                last = client.latest()[0].report
                os.kill(pid_of(mesh.run, 0), signal.SIGKILL)
                assert len(list(islice(client.watch(after=last), 4))) == 4
            broker.start()
            newest = wait_for_more_reports()
            eventually(lambda newest=newest: len(consumer.reports()) >= newest)

        published = [report.model_dump(mode="json") for report in client.reports()]
        assert consumer.reports()[:newest] == published[:newest]
        assert {message.topic for message in consumer.messages} == {"basin/reports/flood"}


def test_a_run_that_ends_while_the_broker_is_away_fails_and_can_send_its_reports_later(tmp_path):
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    meshjoin("scenario", "new", scenario, "--preset=small", "--nodes=6", "--duration-s=420")
    impatient = (
        "from meshjoin.serve import mqtt; mqtt.LAST_WAIT_S = 1; from meshjoin.cli.main import main; main()"
    )
    with closing(Mosquitto(tmp_path)) as broker, closing(Consumer(broker.port)) as consumer:
        words = [
            "run",
            scenario,
            "--out",
            run,
            "--speed=200",
            f"--mqtt=mqtt://{LOOPBACK}:{broker.port}/basin",
        ]
        broker.stop()
        ran = subprocess.run(
            [sys.executable, "-c", impatient, *words], capture_output=True, text=True, check=False
        )
        numbers = pq.read_table(run / "reports.parquet")["report"].to_pylist()
        assert (ran.returncode, f"{len(numbers)} reports have not reached" in ran.stderr) == (1, True)

        (run / BROKER_NAME).write_bytes(b"\0\0")  # as a power cut may leave it
        broker.start()
        (edit := scenario / "tables" / "added.csv").parent.mkdir(exist_ok=True)
        edit.write_text("mm\n1\n")
        assert "edited" in meshjoin(*words, "--resume").stderr
        edit.unlink()
        assert meshjoin(*words, "--resume").returncode == 0
        eventually(lambda: len(consumer.reports()) == len(numbers))
        assert [report["report"] for report in consumer.reports()] == numbers


def test_a_report_that_the_broker_refuses_waits_and_is_not_overtaken(tmp_path):
    with (
        closing(Mosquitto(tmp_path, has_access_list=True)) as broker,
        closing(Consumer(broker.port)) as consumer,
        closing(
            VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"))
        ) as mesh,
        mesh.client() as client,
    ):
        broker.let_write("basin/reports/flood")
        client.submit(flood("other"))
        mesh.stop_service()
        mesh.advance(WARMUP_S + 170)
        mesh.start_service()
        numbers, log = [report.report for report in client.reports()], mesh.folder / LOG_NAME
        eventually(lambda: "mqtt refused" in log.read_text() or acknowledged_in(mesh.folder) == numbers[-1])
        assert acknowledged_in(mesh.folder) < next(client.reports("other")).report
        broker.let_write("#")
        eventually(lambda: len(consumer.messages) >= len(numbers))
        assert [json.loads(message.payload)["report"] for message in consumer.messages] == numbers


@pytest.mark.parametrize("limit", ["max_packet_size 200\n", "message_size_limit 200\n"])
def test_a_report_that_is_too_large_for_the_broker_is_logged_as_refused_and_waits(tmp_path, limit):
    with (
        closing(Mosquitto(tmp_path, limit)) as broker,
        closing(Consumer(broker.port)) as consumer,
        closing(
            VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"))
        ) as mesh,
        mesh.client() as client,
    ):
        mesh.advance(WARMUP_S + 170)
        numbers, log = [report.report for report in client.reports()], mesh.folder / LOG_NAME
        eventually(lambda: log.read_text().count("mqtt refused") + log.read_text().count("mqtt disc") > 2)
        assert re.search("mqtt refused.*too large", log.read_text())
        broker.forget(limit)
        eventually(lambda: [report["report"] for report in consumer.reports()] == numbers)


def test_a_broker_that_is_set_up_as_the_guide_says_keeps_a_long_absences_reports(tmp_path):
    guide = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    settings = "".join(re.findall(r"^    (max_queued_\w+ \d+\n)", guide, re.MULTILINE))
    with closing(Mosquitto(tmp_path, settings)) as broker:
        Consumer(broker.port).close()
        multiple([("basin/reports/flood", str(n), 1, False) for n in range(1_200)], LOOPBACK, broker.port)
        with closing(Consumer(broker.port)) as consumer:
            eventually(lambda: consumer.messages)
            multiple([("basin/reports/flood", "end", 1, False)], LOOPBACK, broker.port)
            eventually(lambda: consumer.messages[-1].payload == b"end")
            assert len(consumer.messages) == 1_201


def test_a_consumer_can_see_and_fill_the_gap_that_a_brokers_full_queue_leaves(tmp_path):
    with (
        closing(Mosquitto(tmp_path, "max_queued_messages 2\nmax_inflight_messages 1\n")) as broker,
        closing(
            VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"))
        ) as mesh,
        mesh.client() as client,
    ):
        Consumer(broker.port).close()
        mesh.advance(WARMUP_S + 350)
        missed = client.latest()[0].report
        eventually(lambda: acknowledged_in(mesh.folder) == missed)
        with closing(Consumer(broker.port)) as consumer:
            eventually(lambda: len(consumer.messages) >= 2)
            mesh.advance(30)
            eventually(lambda: consumer.reports()[-1]["report"] > missed)
        had = [0]
        for report in consumer.reports():
            if report["follows"] > had[-1]:
                had += [
                    each.report for each in client.reports(after=had[-1]) if each.report < report["report"]
                ]
            had.append(report["report"])
        assert len(consumer.reports()) < had[-1] and had == list(range(had[-1] + 1))


@known_issue("broker-backlog-is-slow")
def test_a_backlog_does_not_take_a_round_trip_for_each_report(tmp_path, monkeypatch):
    """The publisher's count of acknowledged reports, as each goes out, tells how many are on their way."""
    publishers, acknowledged, run, publish = [], [], Publisher.run, Client.publish
    monkeypatch.setattr(Publisher, "run", lambda own, stop: publishers.append(own) or run(own, stop))
    monkeypatch.setattr(
        Client, "publish", lambda *given: acknowledged.append(publishers[-1].acknowledged) or publish(*given)
    )
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(
            VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"))
        ) as mesh,
        mesh.client() as client,
    ):
        mesh.stop_service()
        mesh.advance(WARMUP_S + 350)
        mesh.start_service()
        last = list(client.reports())[-1].report
        eventually(lambda: acknowledged_in(mesh.folder) == last)
    assert len(acknowledged) >= 10
    promised(len(set(acknowledged)) <= 2, acknowledged)


def test_a_base_with_over_a_thousand_connections_open_still_reaches_its_broker(tmp_path):
    limits, stop = resource.getrlimit(resource.RLIMIT_NOFILE), threading.Event()
    if 0 <= limits[1] < 2048:
        pytest.skip("no process here may open so many files")
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(VirtualMesh(tmp_path / "run")) as mesh,
        ExitStack() as undo,
    ):
        mesh.advance(WARMUP_S + 80)
        results = Backend(mesh, mesh.access, None).results
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], 2048), limits[1]))
        undo.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        for _ in range(1100):
            undo.enter_context(socket.socket())
        publisher = Publisher(Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}"), results, mesh.folder)
        assert publisher.backlog
        undo.enter_context(ThreadPoolExecutor(1)).submit(publisher.run, stop)
        undo.callback(stop.set)
        eventually(lambda: not publisher.backlog)


def test_a_base_restored_from_a_standbys_backup_goes_on_from_the_cursor_in_its_store(tmp_path):
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(Consumer(broker.port)) as consumer,
        closing(VirtualMesh(tmp_path / "run")) as mesh,
    ):
        mesh.advance(WARMUP_S + 140)
        results = Backend(mesh, mesh.access, None).results
        *_, sent, unsent = results.archive.reports()
        mesh.call(lambda base, _: base.store.put_state(BROKER_CURSOR, sent.report))
        alone = Publisher(Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}/basin"), results, mesh.folder)
        alone.finish(threading.Event())
        eventually(consumer.reports)
        assert consumer.reports()[0]["report"] == unsent.report


def test_a_broker_that_cannot_be_reached_is_logged_with_the_cause(tmp_path):
    with socket.socket() as deaf:
        deaf.bind((LOOPBACK, 0))
        broker = Broker.parse(f"mqtt://{LOOPBACK}:{deaf.getsockname()[1]}")
        with closing(VirtualMesh(tmp_path, broker)) as mesh:
            eventually(lambda: "mqtt unreachable" in (mesh.folder / LOG_NAME).read_text())
            assert "Connection refused" in (mesh.folder / LOG_NAME).read_text()


def test_a_frozen_broker_ceases_to_count_as_connected_within_the_deadline(tmp_path):
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}"))) as mesh,
    ):
        eventually(lambda: scrape(mesh)[("mqtt_connected",)])
        broker.signal(signal.SIGSTOP)
        frozen_s = time.monotonic()
        try:
            eventually(lambda: not scrape(mesh)[("mqtt_connected",)])
            assert time.monotonic() - frozen_s < 60
        finally:
            broker.signal(signal.SIGCONT)
        eventually(lambda: scrape(mesh)[("mqtt_connected",)])


def test_a_backlog_that_a_restore_sends_again_is_the_very_same_and_needs_no_retained_message(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("meshjoin.serve.mqtt.BATCH_REPORTS", 2)
    with (
        closing(Mosquitto(tmp_path, "retain_available false\n")) as broker,
        closing(Consumer(broker.port)) as consumer,
        closing(VirtualMesh(tmp_path / "run")) as mesh,
        mesh.client() as client,
    ):
        mesh.advance(WARMUP_S + 240)
        results, published = Backend(mesh, mesh.access, None).results, list(client.reports())
        for _ in "sent", "sent again":
            (mesh.folder / BROKER_NAME).write_text("0")  # as in a backup from when the broker was away
            url = f"mqtt://{LOOPBACK}:{broker.port}/basin"
            Publisher(Broker.parse(url), results, mesh.folder).finish(threading.Event())
        eventually(lambda: len(consumer.messages) == 2 * len(published))
        assert [json.loads(each.payload) for each in consumer.messages] == 2 * [
            report.model_dump(mode="json") for report in published
        ]
        assert (mesh.folder / LOG_NAME).read_text().count("mqtt connected") == 2


@pytest.mark.parametrize("may_write", ["#", "basin/reports/#"])
def test_a_subscriber_is_told_of_the_windows_that_a_wipe_took_while_they_waited(tmp_path, may_write):
    """If the broker refuses the announcement, the reports still come, and bear the epoch."""
    with (
        closing(Mosquitto(tmp_path, has_access_list=True)) as broker,
        closing(Consumer(broker.port, "basin/#")) as consumer,
        closing(VirtualMesh(tmp_path / "run")) as mesh,
        mesh.client() as client,
    ):
        broker.let_write(may_write)
        mesh.advance(WARMUP_S + 170)
        waiting = client.latest()[0]
        wipe(mesh)
        [epoch], reports = client.epochs(), list(client.reports())
        results, url = Backend(mesh, mesh.access, None).results, f"mqtt://{LOOPBACK}:{broker.port}/basin"
        Publisher(Broker.parse(url), results, mesh.folder).finish(threading.Event())
        expected = [("basin/epochs", epoch)] * (may_write == "#") + [
            ("basin/reports/flood", r) for r in reports
        ]
        eventually(lambda: len(consumer.messages) >= len(expected))
        assert [(each.topic, json.loads(each.payload)) for each in consumer.messages] == [
            (topic, each.model_dump(mode="json")) for topic, each in expected
        ]
        assert epoch.resumes_ms == waiting.window_end_ms == reports[0].window_start_ms
        assert {report.epoch for report in reports} == {epoch.epoch} != {waiting.epoch}


@pytest.mark.parametrize(
    ("limit", "reason"), [("max_qos 0\n", "only QoS 0"), ("max_packet_size 200\n", "takes 200")]
)
def test_nothing_is_sent_beyond_the_limits_that_the_broker_has_stated(tmp_path, limit, reason):
    with (
        closing(Mosquitto(tmp_path, limit)) as broker,
        closing(VirtualMesh(tmp_path / "run", Broker.parse(f"mqtt://{LOOPBACK}:{broker.port}"))) as mesh,
    ):
        mesh.advance(WARMUP_S + 80)
        eventually(lambda: (mesh.folder / LOG_NAME).read_text().count(reason) >= 2)
        assert "mqtt disconnected" not in (mesh.folder / LOG_NAME).read_text()
        assert not acknowledged_in(mesh.folder)
