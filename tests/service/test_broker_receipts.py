"""What the broker has taken of a backlog outlives the store, with the gateways."""

import threading
from contextlib import closing
from types import SimpleNamespace

import pytest

from meshjoin.base.results.archive import Archive
from meshjoin.serve.access import LOOPBACK
from meshjoin.serve.bases import BROKER_NAME, SharedCursor
from meshjoin.serve.broker import Broker
from meshjoin.serve.mqtt import Publisher
from meshjoin.serve.results import Results
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.served import eventually
from tests.support.site_changes import hear, run
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


def send(life, port, before_each_call=lambda: None):
    """On this thread, which is the base's. Returns the numbers of all the store's reports."""

    def call(function):
        before_each_call()
        return function(life.base, life.now_ms)

    archive = Archive(life.store_path, life.deployment)
    shared = SharedCursor(SimpleNamespace(call=call), archive, None)
    broker = Broker.parse(f"mqtt://{LOOPBACK}:{port}/basin")
    publisher = Publisher(
        broker, Results(archive, life.deployment, None, "run"), life.store_path.parent, shared
    )
    publisher.run(SimpleNamespace(is_set=lambda: not publisher.backlog, wait=threading.Event().wait))
    return [report.report for report in archive.reports()]


@pytest.mark.parametrize("dials_after_calls", [0, 3])
def test_a_backlog_is_not_sent_again_though_the_broker_takes_only_reports(
    tmp_path, monkeypatch, dials_after_calls
):
    monkeypatch.setattr("meshjoin.serve.mqtt.BATCH_REPORTS", 2)  # and so the most that may be repeated
    monkeypatch.setattr("meshjoin.serve.mqtt.GATEWAY_WAIT_S", 600)
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()) as life:
        hear(life)
        run(life, 10, 600)
    snapshot, calls = snapshot_of(site), iter(range(1_000_000))
    with (
        closing(Mosquitto(tmp_path, has_access_list=True)) as broker,
        closing(Consumer(broker.port, "basin/#")) as consumer,
    ):
        broker.let_write("basin/#")
        with life_of(site, 600, gateway) as life:
            assert len(backlog := send(life, broker.port)) > 6
        go_back(site, snapshot)
        (site / BROKER_NAME).unlink(missing_ok=True)
        with life_of(site, 700) as life:
            send(life, broker.port, lambda: next(calls) == dials_after_calls and life.meet(gateway))
            run(life, 700, 800)
            numbers = send(life, broker.port)
        eventually(lambda: [report["report"] for report in consumer.reports()] == numbers)
        assert len(numbers) > len(backlog) and len(consumer.messages) - len(numbers) <= 2
