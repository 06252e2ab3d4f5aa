from contextlib import closing, suppress
from pathlib import Path

import pytest

from meshjoin.emulator.run_folder import RunFolder, clear
from meshjoin.emulator.virtual import Simulation
from meshjoin.folder_lock import FolderLock
from meshjoin.lab.review.played import scenario_folder
from meshjoin.scenario.model import ScenarioError
from tests.support.known_issues import promised
from tests.support.mesh import line_of, summary
from tests.support.programs import RELAYS
from tests.support.scenarios import line


@pytest.mark.parametrize("text", ['{"experiment": 7}', "[]", "not JSON"])
def test_a_folder_with_the_run_json_of_another_tool_is_left_alone(tmp_path, text):
    (tmp_path / "run.json").write_text(text)
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / "run.json").exists()


LIKE_OURS = ["base.sqlite-monday", "mesh.key.old", "mqtt.conf", "rows/flood.csv", "base.backups/mine.sqlite"]
LIKE_OURS += ["readings/mine.parquet", "rows/old/q.parquet", "base.backups/notes.log", "nodes/mine.flash"]


@pytest.mark.parametrize("name", ["notes.txt", "scenario/scenario.toml", "base.sqlite.bak", *LIKE_OURS])
def test_so_is_a_run_that_holds_anything_that_it_did_not_write(tmp_path, name):
    Simulation(line(), tmp_path, software=RELAYS).finish()
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).touch()
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / name).exists() and (tmp_path / "run.json").exists()


def test_a_parquet_file_that_was_saved_among_the_rows_is_left_alone(tmp_path):
    Simulation(line(), tmp_path, software=RELAYS).finish()
    (mine := tmp_path / "rows" / "my_analysis.parquet").parent.mkdir(exist_ok=True)
    mine.touch()
    with suppress(FileExistsError):
        clear(tmp_path)
    promised(mine.exists(), "it was deleted")


@pytest.fixture
def with_rows():
    """A run with a storm, whose query was replaced by another select list."""
    mesh = line_of("base", "rain", seconds=400).running(summary("q2", "SELECT node FROM rain"))
    mesh.simulation.world.storm(0, 0, 1e6, 10_000, {"rain": {0: 250}})
    assert mesh.base.catalog_api.replace(
        mesh.simulation.now_ms, summary("q2", "SELECT mm, ts FROM rain")
    ).admitted
    mesh.verdict()
    assert {path.name for path in mesh.folder.glob("r*/*")} >= {"q2.parquet", "q2.2.parquet", "rain.parquet"}
    return mesh


def test_its_own_rows_and_readings_are_told_from_files_that_are_named_like_them(with_rows):
    (mine := with_rows.folder / "rows" / "q2.2024.parquet").touch()
    with pytest.raises(FileExistsError, match=mine.name):
        clear(with_rows.folder)
    mine.unlink()
    clear(with_rows.folder)
    assert not [*with_rows.folder.iterdir()]


def test_resuming_deletes_only_its_own_rows(with_rows):
    (mine := with_rows.folder / "rows" / "my_analysis.parquet").touch()
    with closing(FolderLock(with_rows.folder)) as lock:
        RunFolder(with_rows.folder, with_rows.deployment, RELAYS, lock)
    assert [*mine.parent.iterdir()] == [mine]


@pytest.mark.parametrize("name", [".", "../link"])
def test_a_run_is_replaced_whatever_name_its_folder_goes_by(tmp_path, monkeypatch, name):
    Simulation(line(), run := tmp_path / "run", software=RELAYS).finish()
    (tmp_path / "link").symlink_to(run)
    monkeypatch.chdir(run)
    clear(Path(name))
    assert not [*run.iterdir()]
    Simulation(line(), Path(name), software=RELAYS).finish()


@pytest.mark.parametrize("given", [None, Path("scenario")])
def test_a_run_that_was_resumed_and_then_killed_is_not_taken_for_one_that_has_ended(with_rows, given):
    with closing(FolderLock(with_rows.folder)) as lock:
        RunFolder(with_rows.folder, with_rows.deployment, RELAYS, lock)
    with pytest.raises(ScenarioError, match="not the folder of a run that has ended"):
        scenario_folder(with_rows.folder, given)
