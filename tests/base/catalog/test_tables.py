"""Changing a lookup table under running queries."""

from decimal import Decimal

import pytest

from meshjoin.base.results.publisher import Statement, UnsavedEvidence
from meshjoin.deployment import Lookup
from meshjoin.store.errors import StoreError
from tests.support.answering import TOTALS, Base
from tests.support.catchments import readings
from tests.support.publishing import published

WARNINGS = "SELECT node, warning_mm FROM rain JOIN thresholds USING (catchment) WHERE mm > warning_mm"
LOWER = Lookup(("catchment", "warning_mm"), ((1, Decimal("1.500")), (2, None)))


@pytest.fixture
def base(tmp_path, disk):
    base = Base(tmp_path / "base.sqlite")
    base.submit(WARNINGS, name="warnings")
    base.submit(TOTALS, name="totals")
    return base


def owed(base, start_ms):
    owing = (entry for entry in base.catalog.owing if entry.record.name == "warnings")
    [entry] = [each for each in owing if each.next_start_ms <= start_ms and base.catalog.owes(each, start_ms)]
    return entry


def publish(base, entry, start_ms, tenths, previous=None):
    held = readings(*((1, start_ms + 1_000 * n, value) for n, value in enumerate(tenths)))
    statement = Statement(entry, start_ms, previous, {3: "late"}, (), (), False, held)
    return published(base.publisher, start_ms + 40_000, [statement], UnsavedEvidence(held, (), 0))[0]


def test_a_change_applies_from_the_stated_window_and_never_to_an_earlier_one(base):
    first = publish(base, owed(base, 120_000), 120_000, [50, 70])
    change = base.api.load_table(170_000, "Thresholds", LOWER)
    assert change.first_windows_ms == {"warnings": 270_000}
    base.restart()
    revision = publish(base, base.catalog.entry(first.query_id), 120_000, [50, 70, 60, 80], previous=first)
    before, after = (publish(base, owed(base, start_ms), start_ms, [50]) for start_ms in (240_000, 270_000))
    assert [base.rows(report) for report in (first, revision, before, after)] == [
        [(1, 6.5)],
        [(1, 6.5)],
        [],
        [(1, 1.5)],
    ]
    assert [record.name for record in base.catalog.records] == ["warnings", "totals", "warnings"]


def test_a_table_that_a_running_query_could_not_use_is_refused_and_nothing_changes(base):
    base.submit("SELECT count(*) FROM rain JOIN thresholds USING (catchment)", name="counts")
    base.submit(WARNINGS, name="last")
    base.api.drop(0, "warnings")
    records = base.catalog.records
    change = base.api.load_table(10_000, "thresholds", Lookup(("catchment",), ((1,),)))
    assert change.reason.startswith("last could not run with this table: line 1, column")
    base.restart()
    assert (base.catalog.records, base.archive.table_versions()) == (records, [])


def test_a_load_that_finds_the_disk_full_changes_nothing(base, disk):
    records = base.catalog.records
    disk.fill()
    with pytest.raises(StoreError):
        base.api.load_table(10_000, "thresholds", LOWER)
    disk.make_room()
    assert (base.catalog.records, base.catalog.tables_version, len(base.catalog.owing)) == (records, 0, 2)
    assert base.api.load_table(10_000, "thresholds", LOWER).first_windows_ms == {"warnings": 120_000}


def test_later_and_resumed_queries_see_the_newest_tables(base):
    base.api.pause(0, "warnings")
    assert "there is no table crews" in base.submit("SELECT crew FROM rain, crews", name="calls").reason
    assert base.api.load_table(0, "crews", Lookup(("crew",), (("A",),))).first_windows_ms == {}
    assert base.api.load_table(0, "thresholds", LOWER).first_windows_ms == {}
    base.restart()
    assert base.submit("SELECT crew FROM rain, crews", name="calls").admitted
    base.api.resume(0, "warnings")
    assert base.rows(publish(base, owed(base, 120_000), 120_000, [50])) == [(1, 1.5)]


@pytest.mark.parametrize("successors", [[TOTALS], [WARNINGS], [TOTALS, WARNINGS], [WARNINGS, TOTALS]])
def test_a_change_applies_to_a_text_that_reports_until_its_successor_begins(base, successors):
    for select, minutes in zip(successors, (7, 9), strict=False):
        sql = f"CREATE QUERY warnings AS {select} WINDOW TUMBLING (SIZE {minutes} MINUTES)"
        assert base.api.replace(100_000, sql).admitted
    starts_ms = (240_000, 270_000, 390_000, 420_000, 540_000)
    texts = [owed(base, start_ms).record.sql for start_ms in starts_ms]
    change = base.api.load_table(170_000, "thresholds", LOWER)
    assert change.first_windows_ms == {"warnings": 270_000}
    for _ in range(2):
        records = [owed(base, start_ms).record for start_ms in starts_ms]
        assert [record.sql for record in records] == texts
        assert [record.tables_version for record in records] == [0, *[change.version] * 4]
        assert base.catalog.latest("warnings") == records[-1] and records[-1].state == "running"
        base.restart()


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        lambda api, now_ms: api.pause(now_ms, "warnings"),
        lambda api, now_ms: api.drop(now_ms, "warnings"),
        lambda api, now_ms: api.load_table(now_ms, "thresholds", LOWER),
    ],
    ids=["pause", "drop", "table"],
)
def test_a_change_whose_answer_was_lost_takes_effect_once_and_is_answered_alike(base, disk, change, is_full):
    first = change(base.api, 170_000)
    base.restart()
    records = base.catalog.records
    if is_full:
        disk.fill()
    assert (change(base.api, 260_000), base.catalog.records) == (first, records)


def test_an_earlier_table_or_one_of_other_types_is_a_new_version(base):
    whole, decimal = (Lookup(LOWER.columns, ((1, two),)) for two in (2, Decimal("2.000")))
    loads = [
        base.api.load_table(10_000, "thresholds", each, ["Warning_mm"]) for each in (whole, decimal, whole)
    ]
    assert 0 < loads[0].version < loads[1].version < loads[2].version


def test_a_type_changes_only_if_that_was_asked_for(base):
    change = base.api.load_table(10_000, "thresholds", Lookup(LOWER.columns, ((1, 2),)))
    assert change.reason == "warning_mm is now a column of type decimal, and a table keeps its types"


def test_a_column_that_has_lost_its_values_keeps_its_type_and_its_readers(base):
    emptied = Lookup(LOWER.columns, ((1, None),), LOWER.types)
    assert base.api.load_table(0, "thresholds", emptied).reason is None
    base.restart()
    assert base.archive.table_versions()[0].lookup.types == ("integer", "decimal")
    assert base.rows(publish(base, owed(base, 120_000), 120_000, [50])) == []


WORDY = Lookup(LOWER.columns, (("1", Decimal("6.500")), ("2", Decimal("7.500")), ("4b", Decimal("7.000"))))
CASTING = [
    WARNINGS,
    "SELECT node FROM rain LEFT JOIN thresholds t ON t.catchment = rain.catchment AND mm > warning_mm",
    "WITH t AS (FROM thresholds) SELECT node FROM rain JOIN t USING (catchment) WHERE mm BETWEEN 5 AND 6",
    "SELECT node FROM rain r WHERE EXISTS (FROM thresholds t WHERE t.catchment = r.catchment AND mm > 3)",
    "SELECT node, t.catchment::INT + mm AS n FROM rain, thresholds t WHERE mm = 12.3",
    "SELECT r.node FROM rain r, soil s, thresholds t WHERE t.catchment = s.catchment "
    "AND r.mm > t.warning_mm AND s.saturation < t.warning_mm",
]


@pytest.mark.parametrize("select", CASTING)
def test_a_cast_that_would_fail_refuses_the_table_or_the_query_whichever_comes_last(tmp_path, select):
    base = Base(tmp_path / "base.sqlite")
    assert base.submit(select).admitted
    assert "q could not run" in base.api.load_table(0, "thresholds", WORDY, ["catchment"]).reason
    base.api.pause(0, "q")
    assert base.api.load_table(0, "thresholds", WORDY, ["catchment"]).reason is None
    for decision in (base.api.resume(0, "q"), base.submit(select, name="other")):
        assert "a cast would fail" in decision.reason and "'4b'" in decision.reason


@pytest.mark.parametrize(
    "on", ["t.catchment = r.catchment::VARCHAR", "TRY_CAST(t.catchment AS INT) = r.catchment"]
)
def test_a_query_that_expects_words_lets_the_type_change(tmp_path, on):
    base = Base(tmp_path / "base.sqlite")
    base.submit(f"SELECT node FROM rain r JOIN thresholds t ON {on} WHERE mm > warning_mm", name="warnings")
    assert base.api.load_table(0, "thresholds", WORDY, ["catchment"]).reason is None
    assert base.rows(publish(base, owed(base, 120_000), 120_000, [70])) == [(1,)]


@pytest.mark.parametrize(
    ("window", "loaded_s", "first_s"),
    [
        ("TUMBLING (SIZE 20 MINUTES)", 100, 1_200),  # its own first
        ("TUMBLING (SIZE 20 MINUTES)", 2_280, 1_200),
        ("TUMBLING (SIZE 20 MINUTES)", 2_281, 2_400),
        ("HOPPING (SIZE 30 MINUTES, ADVANCE BY 1 MINUTE)", 2_000, 360),
    ],
)
def test_a_change_applies_to_the_first_window_that_ends_two_minutes_later(
    tmp_path, window, loaded_s, first_s
):
    base = Base(tmp_path / "base.sqlite")
    base.submit(WARNINGS, "warnings", window)
    windows = base.catalog.running[0].query.windows
    starts_ms = range(windows.first_from(120_000), 3_600_000 - windows.size_ms + 1, windows.advance_ms)
    for _ in range(2):
        change = base.api.load_table(1000 * loaded_s, "thresholds", LOWER)
        assert change.first_windows_ms == {"warnings": 1000 * first_s}
        is_new = [bool(owed(base, start_ms).record.tables_version) for start_ms in starts_ms]
        assert is_new == [start_ms >= 1000 * first_s for start_ms in starts_ms]
        base.restart()


def test_a_table_may_bring_a_tie_to_a_running_query(base):
    assert base.submit(f"{WARNINGS} ORDER BY node, ts LIMIT 3", name="first").admitted
    twice = Lookup(LOWER.columns, ((1, Decimal("1.500")), (1, Decimal("2.500"))))
    assert "first" in base.api.load_table(0, "thresholds", twice).first_windows_ms
