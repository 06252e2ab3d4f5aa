"""Whatever the queries, the plans, the trees and the losses, a window that the base has proved is exact.

Random joins run in random places. Their batches are merged along random trees, split, copied and lost, and
cross the wire. The base asks for what it lacks, and its answer is held against one join of the raw readings.
"""

from collections import Counter
from functools import cache
from random import Random

import numpy as np
import pytest
from hypothesis import given, note, settings
from hypothesis import strategies as st

from meshjoin.base.evidence.dossier import Dossier
from meshjoin.base.evidence.intake import Edition, Intake
from meshjoin.base.evidence.proof import find_gaps
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.history.bands import Bands
from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.node import fragments
from meshjoin.node.join import add_row, merge, start_batch
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placed import Placement
from meshjoin.planner.workload import Workload
from meshjoin.query.boxes import Readings
from meshjoin.query.digests import keeps_of
from meshjoin.query.logical import Flags, Matches, Totals
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.wire import band
from meshjoin.wire.batch import Batch, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.plan import Mode, Window
from tests.wire.strategies import patiently

END_MS = 120_000
COLUMNS = {"rain": ("v",), "soil": ("v",), "air": ("v", "w")}
TABLES = {
    name: Table(name, 10_000, 4, tuple(Column(c, 5, 0) for c in each)) for name, each in COLUMNS.items()
}
STATIONS = tuple(
    Station(3 * at, kind, 40 * at, 0, {"height": at % 3 - 1})
    for at, kind in enumerate(["base", *[*COLUMNS] * 3])
)
DEPLOYMENT = Deployment(Settings("digests", TABLES, 0, END_MS, must_last_season=False), STATIONS)
WORKLOAD, SOURCES = Workload(DEPLOYMENT), range(1, len(STATIONS))
MODES = {Matches: Mode.MATCHES, Flags: Mode.FLAGS, Totals: Mode.TOTALS}

WINDOWS = [
    *(f"TUMBLING (SIZE {size_s} SECONDS)" for size_s in (10, 45, 60, 120)),
    *(f"HOPPING (SIZE {s} SECONDS, ADVANCE BY {by} SECONDS)" for s, by in ((60, 20), (50, 15), (90, 30))),
]
OWN = [
    *["TRUE"] * 3, "{0}.v > 0", "{0}.v <= 2", "{0}.v BETWEEN -2 AND 3", "{0}.v <> 1", "abs({0}.v) > 2",
    "({0}.v < -3 OR {0}.v > 2)", "{0}.v IN (-2, 2)", "{0}.v > 2 * {0}.height", "{0}.v * {0}.height < 1",
]  # fmt: skip
JOINT = [
    *["TRUE"] * 5, "a.v > b.v + 3", "-2 * a.v >= b.v + 4", "abs(a.v - b.v) > 6", "abs(a.v - b.v) < 2",
    "a.v = b.v", "a.v <> b.v", "a.v * b.v > 8", "(a.v > 3 OR b.v < -3)", "(a.v > b.v + 6 OR a.v < b.v - 7)",
    "b.v > 3 * a.height", "a.v * b.height > 3", "NOT (a.v < 4 AND b.v < 4)", "abs(a.v) - abs(b.v) > 3",
    "abs(a.v - 1) + abs(a.v + b.v) > 9", "a.v > b.v AND a.v < b.v + 3", "(a.v > b.v + 5 OR a.v = 0)",
]  # fmt: skip
TERMS = [
    "a.v", "b.v", "a.v - 2 * b.v", "a.v * b.v", "abs(a.v - b.v)", "-abs(a.v + 1)", "a.v * a.v",
    "a.v * b.height", "abs(a.v) * b.v", "abs(b.v) - 3 * b.v",
]  # fmt: skip


def random_sql(random: Random, tables: tuple[str, str], window: str) -> str:
    where = [random.choice(OWN).format("a"), random.choice(OWN).format("b"), random.choice(JOINT)]
    where += [random.choice(["TRUE", "a.v > a.w", "a.w > b.v"])] * (tables[0] == "air")
    terms = ", ".join(
        f"{random.choice(['sum', 'sum', 'min', 'max'])}({random.choice(TERMS)}) AS t{at}"
        for at in range(random.randint(1, 2))
    )
    key = random.choice(["a.node", "b.node", "a.height"])
    select, more = random.choice(
        [
            ("a.node AS one, a.ts AS one_ts, b.node, b.ts", random.choice(["", " AND a.ts < b.ts"])),
            (f"DISTINCT {random.choice('ab')}.node", ""),
            (f"count(*) AS pairs, {terms}", ""),
            (f"{key}, count(*) AS pairs, {terms}", f" GROUP BY {key}"),
        ]
    )
    on = random.choice(["ST_DWithin(a.pos, b.pos, 130)", "ST_DWithin(a.pos, b.pos, 200) AND a.x < b.x"])
    source = f"{tables[0]} a JOIN {tables[1]} b ON {on}"
    return (
        f"CREATE QUERY q AS SELECT {select} FROM {source} WHERE {' AND '.join(where)}{more} WINDOW {window}"
    )


@cache
def planned(sql: str):
    return plan_query(sql, DEPLOYMENT)


def random_queries(random: Random) -> dict:
    """Mostly over the same tables and window, so that they share digests."""
    pairs = [("rain", "soil"), ("soil", "rain"), ("rain", "rain"), ("air", "rain"), ("air", "air")]
    tables, window, queries = random.choice(pairs), random.choice(WINDOWS), {}
    for number in range(random.randint(1, 4)):
        sql = random_sql(random, random.choice([tables] * 9 + pairs), random.choice([window] * 20 + WINDOWS))
        note(sql)
        queries[number, 0] = planned(sql)
    return queries


def random_edition(random: Random, queries: dict, places: list[str]) -> Edition:
    placed = {}
    for key, query in queries.items():
        (block,), place = query.blocks, random.choice(places)
        placed[key] = each = Placement(
            block, MODES[type(block.result)], window=Window(query.size_ms, query.advance_ms)
        )
        if place == "filter":
            placed[key] = Placement(block, Mode.FILTER)
        elif place != "readings":
            keeps = keeps_of(block, tuple(len(COLUMNS[name]) for name in block.tables))
            placed[key] = each._replace(keeps=keeps, is_at_base=place == "base" and each.mode >= Mode.FLAGS)
    log, serves = compile_plan(WORKLOAD, placed, random.choice([20_000, 30_000, 60_000]), b"")
    return Edition(fragments.load(log, DEPLOYMENT.settings), serves)


def random_logs(random: Random) -> dict[int, tuple]:
    """By station. The values are few, so that they often lie on the edge of a predicate."""
    logs = {}
    for station in SOURCES:
        low, share = random.randint(-6, 3), random.choice([0, 0.3, 1, 1, 1])
        high, columns = low + random.choice([0, 2, 5, 9]), COLUMNS[STATIONS[station].kind]
        times = range(random.randrange(3) * station, END_MS, random.choice([10_000, 10_000, 5_000]))
        logs[station] = tuple(
            (ts, tuple(random.randint(low, high) for _ in columns)) for ts in times if random.random() < share
        )
    return logs


def over_a_link(plan, batch: Batch) -> Batch:
    write_batch(out := BitWriter(), batch, plan, None, is_relative=False)
    return read_batch(BitReader.of(out.to_bytes()), batch.end_ms, plan, None)


def up_a_random_tree(random: Random, plan, end_ms: int, logs: dict, trouble: float) -> list[Batch]:
    """With trouble, a batch may be lost, or a copy of it may go round its parent."""
    stations, at_base = random.sample(SOURCES, len(SOURCES)), []
    arrived = {station: [] for station in (*stations, 0)}
    for place, station in enumerate(stations):
        log = between(logs[station], 0, end_ms)
        kept, onward = start_batch(plan, plan.number_of[STATIONS[station].node], end_ms, log, None), []
        for batch in arrived[station]:
            onward.append(batch) if random.random() < 0.15 else merge(plan, kept, batch)
        parent = random.choice([*stations[place + 1 :], 0][: random.choice([1, 3, 20])])
        for batch in (kept, *onward):
            at_base += [over_a_link(plan, batch)] * (random.random() < trouble)
            arrived[parent] += [over_a_link(plan, batch)] * (random.random() >= trouble / 2)
    return random.sample(at_base + arrived[0], len(at_base + arrived[0]))


def between(log: tuple, start_ms: int, end_ms: int) -> tuple:
    return tuple(reading for reading in log if start_ms <= reading[0] < end_ms)


class Base:
    """The evidence, and a store for it that is a list."""

    def __init__(self):
        self.saved = []
        self.restart()

    def readings_since(self, since_ms, width):
        return (np.column_stack(evidence.readings) for evidence in self.saved)

    def evidence_since(self, since_ms):
        return (record for evidence in self.saved for _, record in evidence.records)

    def save(self):
        self.saved.append(self.dossier.unsaved())
        self.dossier.mark_saved()

    def restart(self):
        self.dossier = Dossier(DEPLOYMENT, self, 0)
        self.intake = Intake(DEPLOYMENT, self.dossier, Subscriptions(self.dossier.ledger.anything, True))

    def prove(self, key, join, span, logs, random) -> set[int]:
        """Asks one source at a time, so that the proof ends as early as it can. Returns those asked."""
        asked = set()
        while gaps := find_gaps(join, view := self.dossier.view(key, *span), np.ones(len(STATIONS), int)):
            station = random.choice(gaps.wanted.tolist())
            assert station not in asked, "its answer has settled nothing"
            asked.add(station)
            lacking = view.span_to_ask_for(station)
            self.dossier.add_readings(station, *lacking, between(logs[station], *lacking))
        return asked

    def answer(self, key, join, span):
        if isinstance(join.block.result, Matches):
            return matches(join, self.dossier.view(key, *span).readings)
        return by_group(join, self.dossier.partials(key, join, *span, ())())


def matches(join, readings: Readings) -> Counter:
    i, j = join.matches(readings, readings)
    return Counter(zip(readings.station[i], readings.ts[i], readings.station[j], readings.ts[j], strict=True))


def by_group(join, partials) -> dict:
    result, groups = join.block.result, {}
    if isinstance(result, Flags):
        return dict(partials)
    for station, row in partials.items():
        add_row(groups, join.static_row(station, result.keys), row, [term.fold for term in result.terms])
    return groups


def truth(join, logs: dict, span):
    rows = [(s, ts, *values, 0)[:4] for s in SOURCES for ts, values in between(logs[s], *span)]
    table = np.array(rows, np.int64).reshape(-1, 4)
    readings = Readings(table[:, 0], table[:, 1], table[:, 2:])
    is_listing = isinstance(join.block.result, Matches)
    return matches(join, readings) if is_listing else by_group(join, join.partials(readings))


def windows_of(queries: dict):
    for key, query in queries.items():
        for start_ms in range(0, END_MS - query.size_ms + 1, query.advance_ms):
            yield key, WORKLOAD.join(query.blocks[0]), (start_ms, start_ms + query.size_ms)


@pytest.mark.slow
@settings(patiently, max_examples=120)
@given(st.integers(0, 2**32))
def test_if_nothing_is_lost_flags_and_totals_are_exact_and_no_reading_is_asked_for(seed):
    random, base = Random(seed), Base()
    queries, logs = random_queries(random), random_logs(random)
    edition = random_edition(random, queries, ["digests"] * 3 + ["base"])
    for end_ms in range(edition.plan.round_ms, END_MS + 1, edition.plan.round_ms):
        for batch in up_a_random_tree(random, edition.plan, end_ms, logs, trouble=0):
            assert not base.intake.take_batch(end_ms, batch, edition).readings
    is_listing = {key: isinstance(query.blocks[0].result, Matches) for key, query in queries.items()}
    for key, join, span in sorted(windows_of(queries), key=lambda window: is_listing[window[0]]):
        assert not base.prove(key, join, span, logs, random) or is_listing[key]
        assert base.answer(key, join, span) == truth(join, logs, span), (key, span)


@settings(patiently, max_examples=120)
@given(st.integers(0, 2**32))
def test_no_copy_loss_restart_or_change_of_plan_makes_a_proved_window_wrong(seed):
    random, base = Random(seed), Base()
    queries, logs = random_queries(random), random_logs(random)
    places = ["digests"] * 3 + ["base", "readings", "filter"]
    change_ms, overlap_ms = random.randrange(2 * END_MS), random.choice([0, 30_000, END_MS])
    for from_ms, until_ms in ((0, change_ms + overlap_ms), (change_ms, END_MS)):
        edition = random_edition(random, queries, places)
        for end_ms in range(edition.plan.round_ms, END_MS + 1, edition.plan.round_ms):
            if from_ms < end_ms <= until_ms:
                for batch in up_a_random_tree(random, edition.plan, end_ms, logs, random.choice([0.1, 0.4])):
                    base.intake.take_batch(end_ms, batch, edition, is_answer=random.random() < 0.2)
                random.choices([base.save, base.restart], [9, 1])[0]()
    random.choice([base.save, base.restart])()
    for key, join, span in windows_of(queries):
        base.prove(key, join, span, logs, random)
        assert base.answer(key, join, span) == truth(join, logs, span), (key, span)


@pytest.mark.slow
@settings(patiently, max_examples=60)
@given(st.integers(0, 2**32))
def test_what_the_history_concludes_from_a_batch_is_true_of_the_readings(seed):
    random, base = Random(seed), Base()
    queries, logs = random_queries(random), random_logs(random)
    edition = random_edition(random, queries, ["digests"] * 3 + ["base", "readings", "filter"])
    bands = Bands(DEPLOYMENT, lambda key: WORKLOAD.join(queries[key].blocks[0]))
    for batch in up_a_random_tree(random, edition.plan, END_MS, logs, trouble=0.4):
        for station, span in bands.proved_by(base.intake.take_batch(END_MS, batch, edition).coverage):
            measured = band.around(values for _, values in between(logs[station], *span[:2]))
            assert band.contains(span.unseen, measured), (station, span)
