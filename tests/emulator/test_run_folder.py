from contextlib import suppress
from pathlib import Path

import pytest

from meshjoin.emulator.run_folder import clear
from meshjoin.emulator.virtual import Simulation
from tests.emulator.meshes import line
from tests.emulator.programs import RELAYS
from tests.known_issues import known_issue, promised


@pytest.mark.parametrize("text", ['{"experiment": 7}', "[]", "not JSON"])
def test_a_folder_with_the_run_json_of_another_tool_is_left_alone(tmp_path, text):
    (tmp_path / "run.json").write_text(text)
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / "run.json").exists()


LIKE_OURS = ["base.sqlite-monday", "mesh.key.old", "mqtt.conf", "rows/flood.csv", "base.backups/mine.sqlite"]


@pytest.mark.parametrize("name", ["notes.txt", "scenario/scenario.toml", "base.sqlite.bak", *LIKE_OURS])
def test_so_is_a_run_that_holds_anything_that_it_did_not_write(tmp_path, name):
    Simulation(line(), tmp_path, software=RELAYS).finish()
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).touch()
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / name).exists() and (tmp_path / "run.json").exists()


@known_issue("force-deletes-foreign-folder")
def test_a_parquet_file_that_was_saved_among_the_rows_is_left_alone(tmp_path):
    Simulation(line(), tmp_path, software=RELAYS).finish()
    (mine := tmp_path / "rows" / "my_analysis.parquet").parent.mkdir(exist_ok=True)
    mine.touch()
    with suppress(FileExistsError):
        clear(tmp_path)
    promised(mine.exists(), "it was deleted")


@pytest.mark.parametrize("name", [".", "../link"])
def test_a_run_is_replaced_whatever_name_its_folder_goes_by(tmp_path, monkeypatch, name):
    Simulation(line(), run := tmp_path / "run", software=RELAYS).finish()
    (tmp_path / "link").symlink_to(run)
    monkeypatch.chdir(run)
    clear(Path(name))
    assert not [*run.iterdir()]
    Simulation(line(), Path(name), software=RELAYS).finish()
