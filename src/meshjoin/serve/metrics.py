"""Prometheus metrics, worked out at each scrape from the same status and tally that the API gives.

Counters come from the store, so they do not fall back to zero when the base restarts. A query has all
its counters from its admission, at zero, or `increase` would miss their first step. A gauge shows only the
newest window, and a scrape sees few of those, so whatever must not be missed is a counter. There is no
label for a node: a thousand series for each figure would be of no use to an alert.
"""

import shutil
from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import product
from typing import Any

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from meshjoin.serve.backend import Backend
from meshjoin.serve.mqtt import Publisher

NODE_STATES = ("dormant", "quiet", "sending", "doubted", "unreachable")
GATEWAY_STATES = ("working", "deaf", "disconnected", "relaying")
STATUSES = ("complete", "incomplete")
SENSOR_STATES = ("ok", "no readings", "unknown")


class Metrics(Collector):
    def __init__(self, backend: Backend, publisher: Publisher | None) -> None:
        self._backend, self._publisher = backend, publisher
        self._registry = CollectorRegistry()
        self._registry.register(self)

    def render(self) -> bytes:
        return generate_latest(self._registry)

    def collect(self) -> Iterator[Metric]:
        yield from self._of_mesh()
        self._backend.tally.catch_up()  # so that no window is older than what was just said of the mesh
        yield from self._of_results()
        free_bytes = shutil.disk_usage(self._backend.host.store_path).free
        yield _gauge(
            "store_bytes", "The base's store, which never shrinks.", self._backend.archive.size_bytes()
        )
        yield _gauge("disk_free_bytes", "What is left on the store's disk.", free_bytes)
        if publisher := self._publisher:
            backlog = publisher.backlog
            yield _gauge("mqtt_connected", "Whether the broker is connected.", publisher.connected)
            yield _gauge("mqtt_backlog_reports", "Reports that the broker has not acknowledged.", backlog)

    def _of_mesh(self) -> Iterator[Metric]:
        status = self._backend.status()
        states = dict.fromkeys(NODE_STATES, 0) | Counter(node.state for node in status.nodes)
        hottest_w = max((node.radio_mw for node in status.nodes), default=0) / 1000
        yield _gauge("clock_seconds", "The mesh's clock.", status.now_ms / 1000)
        yield _gauge("battery_days_left", "Days until the first battery is empty.", status.days_left)
        yield _gauge("hottest_radio_watts", "Radio power of the busiest node.", hottest_w)
        yield _gauge(
            "incomplete_windows", "Windows that are waiting for a source.", status.incomplete_windows
        )
        yield _family(GaugeMetricFamily, "nodes", "Nodes, as the base sees them.", ["state"], states)
        gateways = dict.fromkeys(GATEWAY_STATES, 0) | Counter(each.state for each in status.gateways)
        yield _family(GaugeMetricFamily, "gateways", "Gateways, with node 0's.", ["state"], gateways)
        sensors = dict.fromkeys(SENSOR_STATES, 0) | Counter(
            node.sensor for node in status.nodes if node.sensor
        )
        yield _family(GaugeMetricFamily, "sensors", "Sensors, as the base sees them.", ["health"], sensors)
        yield CounterMetricFamily(
            "meshjoin_rejected_frames",
            "Forged, stale or broken frames at the base.",
            status.rejected_frames,
        )
        yield CounterMetricFamily(
            "meshjoin_repeated_frames",
            "Fresh copies of frames that the base already had: retries, or prompt replays.",
            status.repeated_frames,
        )
        if delay := status.delay:
            delays_s = {"0.5": delay.p50_ms / 1000, "0.99": delay.p99_ms / 1000, "1": delay.max_ms / 1000}
            meaning = "From a window's end to its first report, over recent windows."
            yield _family(GaugeMetricFamily, "report_delay_seconds", meaning, ["quantile"], delays_s)

    def _of_results(self) -> Iterator[Metric]:
        tally, queries = self._backend.tally, self._backend.newest_windows()
        newest = {query.name: report for query, report in queries if report and query.state == "running"}
        states = Counter(query.state for query, _ in queries)
        yield _family(GaugeMetricFamily, "queries", "Queries.", ["state"], states)
        labels = ["query", "status", "revision"]
        names = [query.name for query, _ in queries if query.admitted]
        reports = dict.fromkeys(product(names, STATUSES, (False, True)), 0) | tally.reports()
        rows = dict.fromkeys(names, 0) | dict(tally.rows())
        yield _family(CounterMetricFamily, "reports", "Reports published.", labels, reports)
        yield _family(CounterMetricFamily, "rows", "Rows published.", ["query"], rows)
        for name, meaning, figure in (
            ("window_rows", "Rows in the newest window.", lambda report: report.total_rows),
            ("window_provisional_rows", "Of those, the rows in doubt.", lambda r: r.provisional_rows or 0),
            ("window_failed", "Whether the newest window has no answer.", lambda r: int(bool(r.failure))),
            (
                "window_missing_nodes",
                "Nodes that the newest window lacks.",
                lambda report: len(report.missing),
            ),
            (
                "window_no_reading_nodes",
                "Sources that took no reading in the newest window.",
                lambda report: len(report.no_reading),
            ),
            (
                "window_end_seconds",
                "When the newest window ended.",
                lambda report: report.window_end / 1000,
            ),
        ):
            figures = {query: figure(report) for query, report in newest.items()}
            yield _family(GaugeMetricFamily, name, meaning, ["query"], figures)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"meshjoin_{name}", meaning, value)


def _family(kind: Any, name: str, meaning: str, labels: list[str], values: Mapping[Any, float]) -> Metric:
    family = kind(f"meshjoin_{name}", meaning, labels=labels)
    for key, value in values.items():
        parts = key if isinstance(key, tuple) else (key,)
        family.add_metric([str(part).lower() if isinstance(part, bool) else part for part in parts], value)
    return family
