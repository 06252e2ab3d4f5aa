"""A window that one release began is read, and revised, by another that plans its text differently."""

from dataclasses import replace

import pytest

from meshjoin.base.catalog import planning
from meshjoin.base.results import published
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Matches
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox import session
from tests.support.offline import START_MS, Offline, as_tuples

PAIRS = "SELECT DISTINCT r.node, s.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 900)"
NEAREST = (
    "SELECT r.node, r.ts, n.node FROM rain r JOIN nodes n NEAREST 1 BY DISTANCE ST_Distance(r.pos, n.pos)"
)


class Upgraded(Offline):
    """Node 3 is cut off until after the upgrade."""

    def __init__(self, folder, select, sensors="rain rain rain", window="TUMBLING (SIZE 60 SECONDS)"):
        super().__init__(folder, (sensors,), f"CREATE QUERY q AS {select} WINDOW {window}")
        self.end_ms = self.catalog.entry(1).query.windows.end_of(START_MS)
        self.now_ms = self.end_ms + 1_000

    def reopen(self):
        self.restart()
        self.archive = published.Published(self._path, self.deployment)

    def hear(self, *nodes, cut_off=()):
        for node in nodes:
            self.take_log(node, START_MS, self.end_ms)
        self.step(cut_off, end_ms=self.end_ms)
        return self.reports()[-1]

    def published(self):
        return [[self.archive.rows(report, whole) for whole in (False, True)] for report in self.reports()]

    def added(self):
        return sorted((row for added, _ in self.published() for row in as_tuples(added)), key=repr)


def plan_as(change, patch):
    for module in planning, published:
        patch.setattr(module, "plan_query", lambda *given, **more: change(plan_query(*given, **more)))


def as_the_other_kind(query):
    return replace(query, is_summary=not query.is_summary)


def as_plain_pairs(query):
    return replace(query, blocks=(replace(query.blocks[0], result=Matches()),), over_partials=None)


def across(base, upgrade):
    """Returns the last report. The two before it, from before the upgrade, read back as they were."""
    base.reopen()
    base.hear(1, cut_off=[2, 3])
    assert base.hear(2, cut_off=[3]).total_rows
    before = base.published()
    upgrade()
    base.reopen()
    assert base.published() == before and len(before) == 2
    last = base.hear(1, 2, 3)
    assert (last.status, last.revision) == ("complete", 2) and base.published()[:2] == before
    return last


def test_pairs_that_are_now_joined_by_digests_come_once(tmp_path, monkeypatch):
    plan_as(as_plain_pairs, monkeypatch)
    base = Upgraded(tmp_path, PAIRS, "rain soil soil", "HOPPING (SIZE 120 SECONDS, ADVANCE BY 30 SECONDS)")
    last = across(base, monkeypatch.undo)
    assert base.catalog.entry(1).query.over_partials
    assert base.added() == base.rows(last) == [(1, 2), (1, 3)]


def test_so_do_pairs_that_were_and_now_are_a_plain_listing(tmp_path, monkeypatch):
    base = Upgraded(tmp_path, PAIRS, "rain soil soil", "HOPPING (SIZE 120 SECONDS, ADVANCE BY 30 SECONDS)")
    for end_ms in base.end_ms - 60_000, base.end_ms:
        base.take_batch([1, 2], end_ms=end_ms)
    assert base.rows(first := base.hear(cut_off=[3])) == [(1, 2)]
    plan_as(as_plain_pairs, monkeypatch)
    base.reopen()
    assert base.rows(first) == [(1, 2)]
    assert base.rows(base.hear(1, 2, 3)) == base.added() == [(1, 2), (1, 3)]


@pytest.mark.parametrize("recalled", [2, 3])
def test_pairs_that_a52fd72_counted_from_a_questions_readings_can_be_read(tmp_path, monkeypatch, recalled):
    base = Upgraded(tmp_path, PAIRS, "rain soil soil")
    add_readings = base.store.add_readings

    def add_apart(rows):
        if len(live := rows[rows[:, 0] != recalled]):
            add_readings(live)
        base.store.add_recalled(START_MS, base.end_ms, rows[rows[:, 0] == recalled], b"")

    monkeypatch.setattr(base.store, "add_readings", add_apart)
    base.hear(1, 2, cut_off=[3])
    base.hear(3)
    assert [[*map(as_tuples, each)] for each in base.published()] == [
        [[(1, 2)]] * 2,
        [[(1, 3)], [(1, 2), (1, 3)]],
    ]


def test_a_listing_whose_text_is_now_a_summary_goes_on_as_a_listing(tmp_path, monkeypatch):
    plan_as(as_the_other_kind, monkeypatch)
    last = across(base := Upgraded(tmp_path, NEAREST), monkeypatch.undo)
    assert not last.is_summary and (last.rows, last.total_rows) == (6, 18)
    assert base.added() == base.truth(last)


def test_unless_one_of_its_rows_has_become_false(tmp_path, monkeypatch):
    plan_as(as_the_other_kind, monkeypatch)
    select = "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY node) FROM rain"
    last = across(base := Upgraded(tmp_path, select), monkeypatch.undo)
    assert last.is_summary and base.rows(last) == [(3,)]


def test_a_summary_whose_text_is_now_a_listing_goes_on_as_a_summary(tmp_path, monkeypatch):
    plan_as(as_the_other_kind, monkeypatch)
    last = across(base := Upgraded(tmp_path, "SELECT node, ts FROM rain"), monkeypatch.undo)
    assert last.is_summary and last.rows == 18 and base.rows(last) == base.truth(last)


@pytest.mark.parametrize("date", ["epoch_ms(ts)", "to_timestamp(ts / 1000)"])
def test_a_listing_that_has_dated_its_rows_from_1970_dates_the_others_so_too(tmp_path, date):
    base = Upgraded(tmp_path, f"SELECT node, ts, year({date}) FROM rain")

    def upgrade():
        settings = replace(base.deployment.settings, start_unix_ms=1_772_323_200_000)
        base.deployment = replace(base.deployment, settings=settings)
        base.workload = Workload(base.deployment)

    last = across(base, upgrade)
    readings = [(node, ts, 1970) for node in (1, 2, 3) for ts, _ in base.log(node, START_MS, base.end_ms)]
    assert base.added() == base.rows(last) == readings
    base.now_ms, base.end_ms = base.now_ms + 60_000, base.end_ms + 60_000
    base.hear(1, 2, cut_off=[3])
    assert [year for *_, year in base.rows(base.hear(3))] == [2026] * 18


def test_a_listing_keeps_the_names_that_its_columns_had(tmp_path, monkeypatch):
    monkeypatch.setattr(session, "RESERVED_COLUMNS", ("report", "provisional"))
    last = across(base := Upgraded(tmp_path, "SELECT ts, mm AS window_status FROM rain"), monkeypatch.undo)
    assert base.archive.rows(last).column_names == ["ts", "window_status"]
    assert base.added() == base.truth(last)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT DISTINCT node, to_milliseconds(ts) FROM rain",
        "SELECT DISTINCT ts, kind COLLATE NOCASE FROM rain",
        "SELECT r.ts FROM rain r JOIN BY (TYPE LEFT) nodes n ON r.node = n.node",
        "SELECT r.ts FROM nodes n JOIN BY (TYPE right_semi) rain r ON r.node = n.node",
        f"SELECT ts, {'CASE WHEN mm > 99 THEN 1 ELSE ' * 26} 0 {'END ' * 26} FROM rain",
        f"SELECT ts FROM rain WHERE {' OR '.join(f'ts > INTERVAL {n} SECOND' for n in range(45))}",
        f"SELECT {', '.join('*' * 150)} FROM rain",
    ],
    ids=lambda select: select[:50],
)
def test_a_text_that_fc189c9_admitted_goes_on_though_it_would_now_be_refused(tmp_path, select):
    base = Upgraded(tmp_path, "SELECT ts FROM rain")
    [record] = base.catalog.records
    base.store.put_query(record := record._replace(sql=record.sql.replace("SELECT ts FROM rain", select)))
    with pytest.raises(QueryError):
        plan_query(record.sql, base.deployment)
    base.reopen()
    report = base.hear(1, 2, 3)
    assert report.status == "complete" and len(base.rows(report)) == 18
