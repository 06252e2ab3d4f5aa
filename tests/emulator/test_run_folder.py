import pytest

from meshjoin.emulator.run_folder import clear
from meshjoin.emulator.virtual import Simulation
from tests.emulator.meshes import line
from tests.emulator.programs import RELAYS


@pytest.mark.parametrize("text", ['{"experiment": 7}', "[]", "not JSON"])
def test_a_folder_with_the_run_json_of_another_tool_is_left_alone(tmp_path, text):
    (tmp_path / "run.json").write_text(text)
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / "run.json").exists()


@pytest.mark.parametrize("name", ["notes.txt", "scenario/scenario.toml", "base.sqlite.bak"])
def test_so_is_a_run_that_holds_anything_that_it_did_not_write(tmp_path, name):
    Simulation(line(), tmp_path, software=RELAYS).finish()
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).touch()
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    assert (tmp_path / name).exists() and (tmp_path / "run.json").exists()
