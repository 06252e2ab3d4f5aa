"""A store is made or brought up to date by migrations, or else refused. It is never misread."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.script import ScriptDirectory
from sqlalchemy import text

from meshjoin.base.errors import StoreError, UnreadableStore
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database, Notice, QueryRecord, Report, Store, Total, migrations, schema
from tests import postgres
from tests.base.disk import files_limited_to
from tests.stories.mesh import deployment_of


def written_by(script, folder):
    with closing(sqlite3.connect(path := folder / "base.sqlite")) as db:
        db.executescript(Path(__file__).with_name(script).read_text())
    return path


def differences_from_the_schema(database):
    assert schema.all_tables()
    with database.read() as db:
        return compare_metadata(MigrationContext.configure(db), schema.metadata)


def test_the_migrations_are_one_line_in_the_order_of_their_names():
    scripts = list(ScriptDirectory(migrations.FOLDER).walk_revisions())[::-1]
    assert [script.revision for script in scripts] == migrations.REVISIONS
    assert [script.down_revision for script in scripts] == [None, *migrations.REVISIONS[:-1]]


@pytest.mark.slow_after(8)
@pytest.mark.parametrize("first", migrations.REVISIONS)
def test_from_any_revision_they_lead_to_the_schema(database, first):
    database.migrate(first)
    database.migrate()
    assert differences_from_the_schema(database) == []


def test_two_bases_may_find_the_same_database_empty():
    url = postgres.new_database()
    with closing(Database(url)) as one, closing(Database(url)) as other, ThreadPoolExecutor() as pool:
        list(pool.map(Database.migrate, (one, other)))
        assert differences_from_the_schema(one) == []


def test_a_store_from_before_alembic_keeps_all_that_it_held(tmp_path):
    path = written_by("version_2.sql", tmp_path)
    with pytest.raises(UnreadableStore, match="older schema: start a base on it"):
        Archive(path, deployment_of("base")).reports()
    store, archive = Store(path, durable=False, now_ms=31_000), Archive(path, deployment_of("base"))
    assert differences_from_the_schema(store.database) == []
    query = QueryRecord(1, "flood", "the text", True, None, "dear", 5, 90_000, True, None, "energy", 3)
    assert store.queries() == [query]
    report = Report(8, 1, "flood", 0, 30_000, 31_000, 0, [7], ["late"], 2, 2, 0, 1, False, (7,), (9,), 6, 1)
    assert archive.reports() == store.open_reports(0) == [report]
    assert (store.answer(8), archive.totals()) == (b"\1\2", [Total("flood", "incomplete", False, 1, 2)])
    assert (list(store.evidence_since(0)), list(store.recalled_evidence(0, 1))) == ([b"b", b"a"], [b"\5"])
    assert [store.state(key) for key in ("query plan", "parents", "harsh air")] == [b"[1]", [1], None]
    assert store.notices() == [Notice(2, "first"), Notice(1, "second")]
    assert (store.last_chunk, store.questions(unfinished=True)) == (1, [{"id": 2}])


def test_a_migration_that_finds_no_room_changes_nothing(tmp_path):
    Database(tmp_path / "other.sqlite").migrate()  # so that nothing is left to import
    database = Database(written_by("version_2.sql", tmp_path))
    with files_limited_to(database.path.stat().st_size), pytest.raises(StoreError, match="cannot be written"):
        database.migrate()
    assert database.revision() == migrations.BEFORE_ALEMBIC
    assert Store(database, durable=False, now_ms=0).last_report == 8


def test_a_store_from_80551f9_is_refused_and_left_as_it_was(tmp_path):
    before = (path := written_by("80551f9.sql", tmp_path)).read_bytes()
    with pytest.raises(UnreadableStore, match=r"schema version 0.*read it with the meshjoin that wrote it"):
        Store(path, durable=False, now_ms=0)
    assert path.read_bytes() == before


def test_a_store_from_a_later_meshjoin_is_refused(store, database):
    with database.write() as db:
        db.execute(text("UPDATE alembic_version SET version_num = '9999'"))
    for use in (database.migrate, Archive(database, deployment_of("base")).reports):
        with pytest.raises(UnreadableStore, match=r"revision 9999.*upgrade meshjoin"):
            use()


def test_a_database_that_holds_something_else_is_refused(database):
    with database.write() as db:
        db.execute(text("CREATE TABLE payroll (id INTEGER)"))
    with pytest.raises(UnreadableStore, match="not a store, and not empty: it has a table called payroll"):
        database.migrate()
