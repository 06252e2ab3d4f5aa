"""The publisher with no mesh: statements and evidence in, reports out."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.results.published import Published
from meshjoin.base.results.publisher import Publisher, Statement, UnsavedEvidence
from meshjoin.query.boxes import Readings
from meshjoin.store.errors import StoreError
from meshjoin.store.store import Store
from tests.support.mesh import FLASH_FLOOD, deployment_of
from tests.support.publishing import published

DEPLOYMENT = deployment_of("base", "rain soil soil")
RAIN, SOIL, LATE_SOIL = (1, 241_000, 90), (2, 242_000, 970), (3, 243_000, 970)


def readings(*rows):
    table = np.array(rows, np.int64).reshape(-1, 3)
    return Readings(table[:, 0], table[:, 1], table[:, 2:])


def evidence(*rows, records=(), floor_ms=0):
    return UnsavedEvidence(readings(*rows), records, floor_ms)


def publisher(store):
    return Publisher(store, Catalog(DEPLOYMENT, store))


@pytest.fixture
def store(tmp_path, disk):
    return Store(tmp_path / "base.sqlite", durable=False, now_ms=0)


@pytest.fixture
def first(store):
    """Of the first window, which lacks one probe."""
    catalog = Catalog(DEPLOYMENT, store)
    CatalogEdits(catalog, lambda query, others: [], enforces_season=True).submit(0, FLASH_FLOOD)
    return Statement(catalog.owing[0], 240_000, None, {3: "late"}, (), (), False, readings(RAIN, SOIL))


def test_a_failed_publication_changes_nothing_and_can_be_made_again(store, first, disk):
    call = 280_000, [first], evidence(RAIN, SOIL, records=((270_000, b"proof"),))
    disk.fill()
    with pytest.raises(StoreError):
        published(publisher(store), *call)
    assert (first.entry.next_start_ms, store.last_chunk, list(store.evidence_since(0))) == (240_000, 0, [])
    disk.make_room()
    [report] = published(publisher(store), *call)
    assert (report.report, report.rows, first.entry.next_start_ms) == (1, 1, 270_000)
    assert (store.open_reports(0), list(store.evidence_since(0))) == ([report], [b"proof"])


@pytest.mark.parametrize("news", [{"final": True}, {"missing": {2: "late"}}, {"no_reading": (2,)}])
def test_a_revision_is_published_only_if_it_says_something_new(store, first, news):
    publish = partial(published, publisher(store))
    [report] = publish(280_000, [first], evidence(RAIN, SOIL))
    again = replace(first, previous=report)
    assert publish(290_000, [again], evidence()) == [None]
    assert [report.revision for report in publish(300_000, [replace(again, **news)], evidence())] == [1]


def test_a_reading_that_is_saved_twice_makes_no_row_twice(store, first, tmp_path):
    publish, archive = partial(published, publisher(store)), Published(tmp_path / "base.sqlite", DEPLOYMENT)
    [report] = publish(280_000, [first], evidence(RAIN, SOIL))
    whole = replace(first, previous=report, missing={}, readings=readings(RAIN, SOIL, LATE_SOIL))
    [revision] = publish(290_000, [whole], evidence(RAIN, SOIL, LATE_SOIL))
    assert [archive.rows(each)["probe"].to_pylist() for each in (report, revision)] == [[2], [3]]
    assert revision.final


def test_evidence_is_kept_in_order_until_it_falls_below_the_floor(store):
    publisher(store).submit(0, [], evidence(records=((30, b"c"), (10, b"a"), (20, b"b"))))
    publisher(store).submit(0, [], evidence(floor_ms=20))
    assert list(store.evidence_since(0)) == [b"c", b"b"]


def test_a_window_is_reported_as_failed_while_no_engine_starts_and_is_answered_later(
    store, first, monkeypatch
):
    def no_engine(*_):
        raise OSError("Cannot allocate memory")

    with monkeypatch.context() as patch:
        patch.setattr("meshjoin.base.results.publisher.listing", no_engine)
        (trying := publisher(store)).submit(280_000, [first], evidence(RAIN, SOIL))
        assert trying.publish(280_000) == trying.publish(280_100) == {}
        [report] = trying.publish(281_000).values()
    assert "Cannot allocate memory" in report.failure and not report.final
    [revision] = published(trying, 300_000, [replace(first, previous=report)], evidence())
    assert (revision.failure, revision.total_rows) == (None, 1)
