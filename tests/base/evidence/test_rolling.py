"""Digests from real logs, merged on random trees and coded, with batches lost and repeated, and no radio."""

from contextlib import closing
from random import Random

import numpy as np
import pytest

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.evidence.intake import Edition, Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.results.completeness import Standing
from meshjoin.base.results.published import Published
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.windows import Windows
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.node import fragments
from meshjoin.node.join import may_merge, merge
from meshjoin.node.source import Source
from meshjoin.node.waves import pack, unpack
from meshjoin.planner.compiler import compile_plan
from meshjoin.store.store import Store
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import DIGESTS, Digested, Request
from tests.support.offline import as_tuples
from tests.support.rolling import DEPLOYMENT, SELECTS, WORKLOAD, Sensor, in_mesh, readings_of, sql_of

START_MS, END_MS = 240_000, 480_000


class Base:
    """It owes one window."""

    def __init__(self, path, name, random, holes=0, slice_ms=None) -> None:
        self.now_ms, self.store, self.asked = END_MS + 1_000, Store(path, durable=False, now_ms=0), []
        self.sensors = {n: Sensor(n, random, self.now_ms, random.choice((0, 0, holes))) for n in range(1, 10)}
        api = CatalogEdits(catalog := Catalog(DEPLOYMENT, self.store), lambda query, others: [], False)
        assert api.submit(0, sql_of(name, 240, 60)).admitted
        placed = in_mesh({1: catalog.entry(1).query})
        placed = {key: each._replace(slice_ms=slice_ms or each.slice_ms) for key, each in placed.items()}
        log, serves = compile_plan(WORKLOAD, placed, 30_000, (), b"")
        self.edition = Edition(fragments.load(log, DEPLOYMENT.settings), serves)
        assert self.edition.plan.rolling
        self.archive = Published(path, DEPLOYMENT)
        self.restart()

    def restart(self) -> None:
        self.catalog = catalog = Catalog(DEPLOYMENT, self.store)
        self.windows = Windows(WORKLOAD, self.store, catalog, Publisher(self.store, catalog), self.now_ms)
        (plan, serves), evidence = self.edition, self.windows.evidence
        self.windows.completeness.running = {
            key: (plan.running[number],) for key, (number,) in serves.items()
        }
        self.intake = Intake(DEPLOYMENT, evidence, Subscriptions(evidence.ledger.anything, True))

    def take_batch(self, nodes, random, end_ms=END_MS) -> None:
        plan = self.edition.plan
        batches = [self.sensors[node].batch(plan, end_ms, END_MS + 1_000) for node in nodes]
        while len(batches) > 1:
            random.shuffle(batches)
            other = batches.pop()
            assert unpack(pack(other, plan), plan) == other
            if may_merge(plan, batches[0], other):
                merge(plan, batches[0], other)
        self.intake.take_batch(self.now_ms, unpack(pack(batches[0], plan), plan), self.edition)

    def settle(self, cut_off=()) -> None:
        """The others answer whatever they are asked."""
        is_cut_off, needs = np.isin(np.arange(10), cut_off), {}
        for _ in range(6):
            self.now_ms += 200
            since_ms = np.where(is_cut_off, self.now_ms, -1)
            standing = Standing(
                ~is_cut_off, is_cut_off, since_ms, since_ms, since_ms, is_cut_off, ~is_cut_off
            )
            self.windows.open_ended(self.now_ms, END_MS, standing)
            lacking = self.windows.settle(self.now_ms, standing)
            needs = lacking.excused | lacking.urgent | self.windows.catch_up(self.now_ms, standing)
            for node in needs.keys() - set(cut_off):
                self._ask(node, needs[node])
        assert needs.keys() <= set(cut_off)

    def _ask(self, node, need) -> None:
        sensor, band = self.sensors[node], WORKLOAD.failing_bands(need.joins)[node] if need.joins else NOTHING
        transport = Transport(node, DEPLOYMENT.settings, bytes(16), Outbox(), sensor.memory, Random(0))
        (source := Source(sensor.log, transport, 10_000)).follow(self.edition.plan)
        self.asked.append(need.asks)
        for fact in source.answer(END_MS + 1_000, Request(need.start_ms, need.end_ms, band, need.asks)):
            if isinstance(fact, Digested):
                self.intake.take_digests(node, fact, self.edition)
            else:
                self.intake.take_fact(node, fact)

    def assert_true(self, may_name=()) -> None:
        report, entry = self.archive.reports(limit=99)[-1], self.catalog.entry(1)
        table = self.archive.rows(report, whole_window=True)
        rows = as_tuples(table.select([name for name in table.column_names if name != "provisional"]))

        def truth(*left_out):
            readings = readings_of(self.sensors.values(), START_MS, END_MS, *left_out)
            return as_tuples(entry.answerer.answer(readings))

        whole = {
            n
            for n, s in self.sensors.items()
            if s.log.read(START_MS, END_MS, END_MS + 1_000)[0][:2] == (START_MS, END_MS)
        }
        assert set(report.missing) & whole <= set(may_name) and set(report.excluded) <= set(may_name)
        if entry.query.is_summary:
            assert rows == truth(report.excluded, report.gaps)
        else:
            assert set(truth(report.missing)) <= set(rows) <= set(truth())
        assert may_name or (report.final and rows == truth())


@pytest.mark.parametrize("name", SELECTS)
def test_whatever_is_lost_repeated_or_cut_off_each_report_is_true_and_the_last_is_whole(tmp_path, name):
    for seed in range(8):
        random, nodes = Random(f"{name} {seed}"), range(1, 10)
        base = Base(tmp_path / f"{seed}.sqlite", name, random, holes=seed % 3)
        with closing(base.store):
            for _ in range(random.randrange(4)):
                base.take_batch(random.choices(nodes, k=random.randint(1, 9)), random)
            if seed % 4 == 3:  # the mesh has dropped the query, so only readings can be had
                base.windows.completeness.running = {}
            base.settle(cut_off := random.sample(nodes, random.randrange(3)))
            base.assert_true(cut_off)
            base.restart()
            base.take_batch(random.sample(nodes, random.randint(1, 9)), random)
            base.settle()
            base.assert_true()


@pytest.mark.parametrize("name", sorted(SELECTS.keys() - {"listing"}))
def test_slices_stand_exactly_for_what_a_source_that_is_cut_off_or_wiped_cannot_say(tmp_path, name):
    salvaged = 0
    for seed in range(6):
        random, nodes = Random(f"slices {name} {seed}"), range(1, 10)
        base = Base(tmp_path / f"{seed}.sqlite", name, random, seed % 3, random.choice((60_000, 120_000)))
        with closing(base.store):
            wiped, cut_off = (random.sample(nodes, random.randrange(3)) for _ in range(2))
            for end_ms in range(START_MS, END_MS + 1, 60_000):
                for node in wiped * (end_ms == 420_000):
                    base.sensors[node].wipe(390_000)
                for _ in range(random.randrange(3)):
                    base.take_batch(random.sample(nodes, random.randint(4, 9)), random, end_ms)
            base.settle(cut_off)
            base.assert_true(cut_off + wiped)
            gaps = base.archive.reports(limit=99)[-1].gaps
            salvaged += any(
                gap.node in cut_off + wiped and gap.start_ms % 60_000 == 0 < gap.start_ms - START_MS
                for gap in gaps
            )
            base.restart()
            base.settle()
            base.assert_true(wiped)
    assert salvaged or not base.catalog.entry(1).query.is_summary


def test_the_sources_of_a_lost_batch_are_asked_only_for_digests_and_a_restart_asks_for_nothing_again(
    tmp_path,
):
    base = Base(tmp_path / "base.sqlite", "bag", random := Random(1))
    base.take_batch([1, 2, 3, 4], random)
    base.settle(cut_off=[9])
    base.restart()
    base.settle()
    base.assert_true()
    assert base.asked == [DIGESTS] * 5 and not len(base.windows.evidence.ledger.readings(0, END_MS).ts)


def test_a_digest_that_no_answer_can_hold_gives_way_to_the_readings(tmp_path, monkeypatch):
    base = Base(tmp_path / "base.sqlite", "bag", Random(1))
    monkeypatch.setattr("meshjoin.node.digests.MOST_ROWS", 5)
    base.settle()
    base.assert_true()
    assert DIGESTS in base.asked and len(base.windows.evidence.ledger.readings(0, END_MS).ts) > 200


def test_a_source_that_has_rebooted_stays_in_the_batch_and_its_gap_is_stated(tmp_path):
    base = Base(tmp_path / "base.sqlite", "sums", random := Random(2), holes=2)
    base.take_batch(range(1, 10), random)
    base.settle()
    base.assert_true()
    [report] = base.archive.reports()
    assert not base.asked and report.gaps and all(end - start <= 35_000 for _, start, end in report.gaps)


def test_readings_from_a_short_hole_are_left_out_once_the_mesh_has_dropped_their_partners(tmp_path):
    base = Base(tmp_path / "base.sqlite", "sums", random := Random(1))
    with closing(base.store):
        sensor, wiped_ms = base.sensors[1], START_MS + 40_000
        fetched = tuple(each for each in sensor.readings if START_MS <= each[0] < wiped_ms)
        base.windows.evidence.add_readings(1, START_MS, wiped_ms, fetched)
        sensor.wipe(wiped_ms)
        base.take_batch(range(1, 10), random)
        base.settle()
        base.assert_true([1])
        assert [gap.node for gap in base.archive.reports()[-1].gaps] == [1]
