"""Weeks of an input's reports are written straight into a store, and the queries over them follow."""

from dataclasses import replace
from datetime import UTC, datetime
from decimal import Decimal
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.derived.runner import Derived
from meshjoin.base.results.answers import stated
from meshjoin.base.results.published import Published
from meshjoin.base.results.workers import AtOnce
from meshjoin.base.turn import Turn
from meshjoin.deployment import DAY_MS
from meshjoin.store.store import Report, Store
from tests.support.derived import EXAMPLES, LOWER_GAUGE, UPPER_GAUGE, as_stations, catchments
from tests.support.mesh import summary

QUARTER_MS = 900_000
GAUGES = UPPER_GAUGE, LOWER_GAUGE
HOURLY = summary("hourly", "SELECT station, sum(mm) FROM rain_15 GROUP BY station", "TUMBLING (SIZE 1 HOURS)")


class CatalogApi:
    def __init__(self, folder, *readers, deployment=None, days=40):
        self.deployment = as_stations(deployment or catchments(days * DAY_MS // 1000).deployment)
        self.gauges = [each for each in self.deployment.stations if each.kind == "rain"]
        self.tenths = np.random.default_rng(7).integers(0, 80, (96 * days, len(self.gauges)))
        self.store = Store(folder / "base.sqlite", False, 0)
        self.archive = Published(folder / "base.sqlite", self.deployment)
        self.restart()
        for sql in EXAMPLES["rain_15"], *readers:
            decision = CatalogEdits(self.catalog, lambda *_: (), False).submit(0, sql)
            assert decision.admitted, decision.reason

    def restart(self):
        self.catalog = Catalog(self.deployment, self.store)
        self.derived = Derived(
            self.store, self.catalog, AtOnce(), Mock(), Turn(), lambda ms: ms + 60_000, Mock()
        )

    def report_until(self, until_ms, **fields):
        [entry] = self.catalog.owing
        with self.store.transaction(until_ms):
            while (start_ms := entry.next_start_ms) < until_ms:
                self.report(start_ms, until_ms, **fields)
                entry.next_start_ms += QUARTER_MS

    def report(self, start_ms, now_ms, revision=0, **fields):
        [entry], store = self.catalog.owing, self.store
        cells = zip(self.gauges, self.tenths[start_ms // QUARTER_MS].tolist(), strict=True)
        rows = [{**s.static, "mm": Decimal(tenths) / 10} for s, tenths in cells]
        answer = stated(entry.answerer, pa.Table.from_pylist(rows, entry.answerer.schema), (), None)
        report = Report(
            store.next_report, entry.record.id, "rain_15", start_ms, start_ms + QUARTER_MS, now_ms, revision,
            [], [], len(rows), len(rows), 0, 0, True, follows=store.last_report, provisional_rows=0,
            follows_in_query=store.last_reports().get("rain_15", 0),
        )  # fmt: skip
        store.add_report(report._replace(**fields), answer.stored)

    def rows(self, report):
        return sorted(tuple(row.values()) for row in self.archive.rows(report).to_pylist())

    def within(self, report):
        return self.tenths[report.window_start // QUARTER_MS : report.window_end // QUARTER_MS]


def test_the_decaying_index_and_the_30_day_total_through_restarts(tmp_path):
    catalog_api = CatalogApi(tmp_path, EXAMPLES["rain_index"], EXAMPLES["rain_30_days"])
    for day in 10, 22, 23, 31, 33:
        catalog_api.report_until(day * DAY_MS)
        catalog_api.restart()
        catalog_api.derived.step(day * DAY_MS + 1_000)
    indices, totals = (catalog_api.archive.reports(query=name) for name in ("rain_index", "rain_30_days"))
    assert [each.window_end for each in totals] == [day * DAY_MS for day in (31, 32, 33)]
    assert [each.window_start for each in indices] == [*range(DAY_MS // 4, 12 * DAY_MS + 1, DAY_MS // 4)]
    for report in totals:
        sums = (Decimal(tenths) / 10 for tenths in catalog_api.within(report).sum(axis=0).tolist())
        assert catalog_api.rows(report) == [(node, mm, False) for node, mm in zip(GAUGES, sums, strict=True)]
    for report in indices:
        index = np.zeros(2)
        for tenths in catalog_api.within(report):
            index = index * 0.9 ** (1 / 96) + tenths / 10
        assert catalog_api.rows(report) == [
            (n, pytest.approx(mm), False) for n, mm in zip(GAUGES, index, strict=True)
        ]


def test_it_keeps_its_deadline_without_an_input_that_is_late_and_is_revised_when_that_comes(tmp_path):
    catalog_api, end_ms = CatalogApi(tmp_path, HOURLY), 8 * QUARTER_MS
    catalog_api.report_until(end_ms - QUARTER_MS)
    assert catalog_api.derived.step(end_ms + 59_000) and not catalog_api.archive.reports(query="hourly")
    catalog_api.derived.step(end_ms + 59_800)
    catalog_api.report_until(end_ms)
    catalog_api.derived.step(end_ms + 70_000)
    first, second = catalog_api.archive.reports(query="hourly")
    assert (first.missing, first.causes, first.provisional_rows) == ([*GAUGES], ["late"] * 2, 2)
    assert (second.revision, second.status, second.provisional_rows) == (1, "complete", 0)


def test_an_inputs_failed_window_lacks_all_its_sources(tmp_path):
    catalog_api, end_ms = CatalogApi(tmp_path, HOURLY), 8 * QUARTER_MS
    catalog_api.report_until(end_ms - QUARTER_MS)
    catalog_api.report_until(end_ms, failure="it overflowed", rows=0, total_rows=0)
    catalog_api.derived.step(end_ms + 1_000)
    [report] = catalog_api.archive.reports(query="hourly")
    assert (report.causes, report.final) == (["hole"] * 2, True)
    assert [*map(tuple, report.gaps)] == [(node, end_ms - QUARTER_MS, end_ms) for node in GAUGES]


def test_a_window_whose_sql_fails_says_so_and_holds_up_no_other(tmp_path):
    select = "SELECT if(window_end = 7200000, error('no good'), 1) FROM rain_15"
    catalog_api = CatalogApi(tmp_path, summary("picky", select, "TUMBLING (SIZE 1 HOURS)"))
    catalog_api.report_until(12 * QUARTER_MS)
    catalog_api.derived.step(12 * QUARTER_MS + 1_000)
    failed, answered = catalog_api.archive.reports(query="picky")
    assert "no good" in failed.failure and failed.final and answered.rows == 8


def test_a_full_disk_only_puts_a_report_off(tmp_path):
    catalog_api = CatalogApi(tmp_path, HOURLY)
    catalog_api.report_until(12 * QUARTER_MS)
    catalog_api.store.refusal = "the disk is full"
    assert catalog_api.derived.step(12 * QUARTER_MS + 1_000) and not catalog_api.archive.reports(
        query="hourly"
    )
    catalog_api.store.refusal = None
    assert not catalog_api.derived.step(12 * QUARTER_MS + 2_000)
    assert [each.window_end // QUARTER_MS for each in catalog_api.archive.reports(query="hourly")] == [8, 12]


@pytest.mark.parametrize(("month", "day", "hours"), [(3, 26, 23), (10, 29, 25)])
def test_water_days_add_up_when_the_clocks_change(tmp_path, month, day, hours):
    deployment = catchments(6 * DAY_MS // 1000).deployment
    start_unix_ms = 1000 * int(datetime(2027, month, day, tzinfo=UTC).timestamp())
    deployment = replace(deployment, settings=replace(deployment.settings, start_unix_ms=start_unix_ms))
    select, zone = "SELECT station, sum(mm) AS mm FROM {} GROUP BY station", "TIME ZONE 'Europe/London'"
    daily = summary("daily", select.format("rain_15"), f"TUMBLING (SIZE 1 DAY, OFFSET 9 HOURS, {zone})")
    window = f"HOPPING (SIZE 3 DAYS, ADVANCE BY 1 DAY, OFFSET 9 HOURS, {zone})"
    catalog_api = CatalogApi(
        tmp_path, daily, summary("three", select.format("daily"), window), deployment=deployment, days=6
    )
    catalog_api.report_until(5 * DAY_MS)
    catalog_api.derived.step(5 * DAY_MS + 1_000)
    totals = catalog_api.archive.reports(query="three")
    assert [(each.window_end - each.window_start) // 3_600_000 for each in totals] == [48 + hours] * 2
    for report in totals:
        sums = [Decimal(tenths) / 10 for tenths in catalog_api.within(report).sum(axis=0).tolist()]
        assert catalog_api.rows(report) == [(UPPER_GAUGE, sums[0], False), (LOWER_GAUGE, sums[1], False)]
