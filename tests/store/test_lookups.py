"""What it costs to read the tables in force does not grow with those that were ever loaded."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from meshjoin.deployment import Lookup
from meshjoin.service.changes import contents
from meshjoin.store.lookups import FLEET, TableVersion
from meshjoin.store.store import Store
from tests.support.answering import Base
from tests.support.known_issues import known_issue, promised


def holding(value):
    return Lookup(("n",), ((value,),))


def store_of(path, *names):
    store = Store(path, False, 0)
    for version, name in enumerate(names, 1):
        store.add_table(TableVersion(version, name, 0, holding(f"{path.stem} {version}")))
    return closing(store)


@pytest.mark.parametrize(("upto", "versions"), [(None, [2, 4, 5, 6]), (3, [2, 3, 5]), (0, [2, 5])])
def test_the_fleet_has_all_its_versions_and_any_other_table_its_last(tmp_path, upto, versions):
    with store_of(tmp_path / "a.sqlite", "limits", FLEET, "Limits", "rating", FLEET, "LIMITS") as store:
        assert [each.version for each in store.table_versions(upto)] == versions


def test_one_stores_rows_are_not_taken_for_anothers(tmp_path):
    with store_of(tmp_path / "a.sqlite", "t") as one, store_of(tmp_path / "b.sqlite", "t", "u") as other:
        for _ in range(2):
            assert [each.lookup for each in one.table_versions()] == [holding("a 1")]
            assert [each.lookup for each in other.table_versions()] == [holding("b 1"), holding("b 2")]


def test_neither_a_start_nor_a_reader_decodes_a_table_that_has_been_replaced(tmp_path, monkeypatch):
    base = Base(tmp_path / "base.sqlite")
    for issue in range(20):
        base.api.load_table(0, "forecast", holding(issue))
    base.submit("SELECT node, n FROM rain, forecast")
    monkeypatch.setattr(Lookup, "of_json", decoding := Mock(wraps=Lookup.of_json))
    base.restart()
    assert base.archive.answerer(1).deployment.lookups["forecast"] == holding(19)
    assert decoding.call_count == 1


@known_issue("old-tables-stay-in-memory")
def test_a_load_has_no_older_version_read_again_for_the_journal(tmp_path, monkeypatch):
    with store_of(tmp_path / "a.sqlite", *["forecast"] * 20) as store:
        store.read((reader := contents.ContentsReader()).read)
        store.add_table(TableVersion(21, "forecast", 0, holding("new")))
        monkeypatch.setattr(contents, "version_named", hashing := Mock(wraps=contents.version_named))
        store.read(reader.read)
    promised(hashing.call_count <= 1, f"{hashing.call_count} versions were read")
