"""A backup is the store at one moment, and a restore puts back all of it or none."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from sqlalchemy import select

from meshjoin.base.errors import LeaseLost, StoreError, UnreadableStore
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database, Store, schema
from meshjoin.base.store.backup import back_up, restore
from meshjoin.base.store.identity import claim
from meshjoin.base.store.lease import Lease
from tests import postgres
from tests.base.disk import files_limited_to
from tests.base.store.test_lease import PATIENT
from tests.base.store.test_migrations import written_by
from tests.base.store.test_store import publish
from tests.base.test_full_disk import in_full, outcome, stormy_mesh
from tests.stories.mesh import deployment_of


def contents(database):
    tables = (table for table in schema.all_tables() if table.name != "lease")
    return {table.name: database.rows(select(table).order_by(*table.primary_key)) for table in tables}


@pytest.mark.slow
def test_a_base_moves_to_postgresql_in_a_storm_and_back_and_no_window_is_lost_or_repeated(tmp_path):
    mesh = stormy_mesh()
    with closing(Database(postgres.new_database())) as server, closing(Database(tmp_path / "new")) as file:
        for name, target in (("first", server), ("second", file)):
            back_up(mesh.base.store.database, tmp_path / name)
            mesh.fault("crash", 0, for_s=20)
            restore(tmp_path / name, target, "creek")
            assert contents(target) == contents(mesh.archive.database)
            mesh.simulation.store_path, mesh.archive = target, Archive(target, mesh.deployment)
            mesh.fault("sleep", 2, for_s=100)
            assert mesh.run_to(mesh.now_s + 130).base.store.database is target
        assert outcome(mesh) == in_full("flash_flood", 240, 600)


def test_a_backup_that_is_taken_while_the_base_writes_is_of_one_moment(store, database, tmp_path):
    stop = threading.Event()

    def keep_publishing():
        while not stop.is_set():
            publish(store, store.last_report)

    publish(store, 0)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(keep_publishing)
        try:
            for number in range(3):
                back_up(database, path := tmp_path / f"backup-{number}")
                archive = Archive(path, deployment_of("base"))
                assert archive.totals()[0].reports == archive.count_after(0) > 0
                assert path.stat().st_mode & 0o777 == 0o600
        finally:
            stop.set()
        writing.result()


def test_a_restore_takes_the_store_from_the_active_base(location, database, tmp_path):
    lease = Lease(database, "north", lambda reason: lease.release(), PATIENT)
    assert lease.take()
    store = Store(database, durable=False, now_ms=0)
    publish(store, 0)
    back_up(database, tmp_path / "backup")
    before = contents(database)
    publish(store, 1)
    with closing(Database(location)) as other:
        restore(tmp_path / "backup", other, "creek")
    with pytest.raises(LeaseLost):
        publish(store, 2)
    assert contents(database) == before
    with closing(Database(location)) as other:
        again = Lease(other, "north", timing=PATIENT)
        assert again.take() and again.fence > lease.fence
        again.release()


def test_a_backup_of_an_older_schema_is_migrated_on_the_way_and_left_as_it_was(database, tmp_path):
    (tmp_path / "old").mkdir()
    back_up(Database(written_by("version_2.sql", tmp_path / "old")), backup := tmp_path / "backup")
    before = backup.read_bytes()
    restore(backup, database, "creek")
    with closing(Database(database.url.render_as_string())) as restored:
        store = Store(restored, durable=False, now_ms=0)
        store.add_evidence([(40_000, b"c")], floor_ms=0)
        assert (store.last_report, list(store.evidence_since(0))) == (8, [b"b", b"a", b"c"])
    assert backup.read_bytes() == before


SPOILT = {
    "no backup": lambda path: path.unlink(),
    "is not a store": lambda path: path.write_text("node,ts\n" * 100),
    "damaged|malformed": lambda path: path.write_bytes(path.read_bytes()[:-4096] + bytes(4096)),
    "belongs to the deployment alder": lambda path: claim(Database(path), "alder"),
}


@pytest.mark.slow_after(6)
@pytest.mark.parametrize("complaint", SPOILT)
def test_a_backup_that_is_not_sound_changes_nothing_and_stops_no_base(store, database, tmp_path, complaint):
    back_up(database, tmp_path / "backup")
    SPOILT[complaint](tmp_path / "backup")
    lease = Lease(database, "north", timing=PATIENT)
    assert lease.take()
    with (
        closing(Database(database.url.render_as_string())) as other,
        pytest.raises(UnreadableStore, match=complaint),
    ):
        restore(tmp_path / "backup", other, "creek")
    publish(store, 0)
    lease.release()


def test_a_backup_that_finds_no_room_leaves_no_file_and_none_is_overwritten(store, database, tmp_path):
    (folder := tmp_path / "backups").mkdir()
    back_up(database, folder / "monday")
    with files_limited_to(40_000), pytest.raises(StoreError):
        back_up(database, folder / "tuesday")
    with pytest.raises(FileExistsError):
        back_up(database, folder / "monday")
    assert [path.name for path in folder.iterdir()] == ["monday"]
