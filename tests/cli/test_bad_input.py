"""Bad input gets exit code 2 and no traceback, and changes nothing."""

import sys
from contextlib import closing

import pytest

from meshjoin.cli.main import main
from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import Recipe
from tests.support.run_folders import copy_of_run
from tests.support.served import VirtualMesh, flood


@pytest.fixture
def complaint(monkeypatch, capsys):
    def run(*words):
        monkeypatch.setattr(sys, "argv", ["meshjoin", *map(str, words)])
        monkeypatch.setattr(sys, "excepthook", sys.excepthook)  # Typer replaces it
        for name in ("use_one_thread_for_arrays", "keep_working_folder_off_import_path"):
            monkeypatch.setattr(f"meshjoin.cli.main.{name}", lambda: None)  # they would outlast the test
        with pytest.raises(SystemExit) as ended:
            main()
        assert ended.value.code == 2
        return capsys.readouterr().err

    return run


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with closing(VirtualMesh(tmp_path_factory.mktemp("mesh"))) as mesh:
        mesh.access.save(mesh.folder)
        (mesh.folder / "latin.sql").write_bytes(flood("odd").replace("r.mm,", "'é',").encode("latin-1"))
        yield mesh


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    folder = tmp_path_factory.mktemp("played")
    scenario = generate(Recipe(nodes=6, queries=1, warmup_s=180, duration_s=240), folder / "scenario")
    simulate(scenario, folder / "run", "auto", 1)
    return folder


@pytest.mark.parametrize(
    "words",
    [
        ["query", "once", "", "--from", "0"],
        ["query", "add", "create query x as select '\udcff'"],
        ["query", "add", "latin.sql"],
        ["query", "drop", "../emulator/faults"],
        ["fault", "crash", "1", "--for", "inf"],
        ["table", "show", "."],
        ["table", "show", ""],
    ],
    ids=ascii,
)
def test_to_a_running_mesh(mesh, complaint, monkeypatch, words):
    monkeypatch.chdir(mesh.folder)
    assert complaint(*words, "--run", mesh.folder).count("\n") == 1
    with mesh.client() as client:
        assert [query.name for query in client.queries()] == ["flood"]


@pytest.mark.parametrize("text", ["", "[]", "{}", '{"host": 1}'])
def test_a_damaged_file_of_tokens(tmp_path, complaint, text):
    (tmp_path / "api.json").write_text(text)
    assert "api.json is damaged" in complaint("status", "--run", tmp_path)


@pytest.mark.parametrize("url", ["http://\n", "http://127.0.0.1:x"])
def test_an_address_that_is_none(complaint, monkeypatch, url):
    monkeypatch.setenv("MESHJOIN_TOKEN", "token")
    assert "is not an address" in complaint("status", "--run", url)


@pytest.mark.parametrize("option", ["--speed=nan", "--seed=-1", "--mqtt=mqtt://a..b"])
def test_an_option_is_checked_before_the_earlier_run_is_deleted(played, tmp_path, complaint, option):
    run = copy_of_run(played / "run", tmp_path / "run")
    assert option.partition("=")[0] in complaint("run", played / "scenario", "--out", run, "--force", option)
    assert (run / "frames.parquet").read_bytes() == (played / "run" / "frames.parquet").read_bytes()


@pytest.mark.parametrize("file", ["run.json", "frames.parquet", "mesh.key"])
def test_a_damaged_run(played, tmp_path, complaint, file):
    (copy_of_run(played / "run", tmp_path / "run") / file).write_text("{torn")
    assert file in complaint("trace", tmp_path / "run", "--scenario", played / "scenario")


@pytest.mark.parametrize("option", ["--duration-s", "--queries", "--faults", "--mass-failures", "--nodes"])
def test_a_scenario_that_no_machine_could_generate(tmp_path, complaint, monkeypatch, option):
    monkeypatch.setattr("meshjoin.scenario.generate.build.generate", None)
    assert "must be between" in complaint("scenario", "new", tmp_path, option, 10**9)


def test_one_that_this_machine_cannot(tmp_path, complaint, monkeypatch):
    monkeypatch.setattr("meshjoin.scenario.generate.build.generate", lambda *_: bytearray(2**62))
    assert "too large for this machine" in complaint("scenario", "new", tmp_path)
