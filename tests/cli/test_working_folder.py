"""A command is typed in a folder that holds somebody else's Python files. No process may import them."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.test_scenario import meshjoin
from tests.lab.test_swarm import QUICK_SEEDS

STRAYS = ("numpy", "pyarrow", "multiprocessing", "pickle", "struct", "meshjoin")


def typed_among_strays(folder, *args, env=os.environ, program="meshjoin"):
    """The strays that were imported."""
    for name in STRAYS:
        (folder / f"{name}.py").write_text(
            f"open({str(folder / name)!r} + '.ran', 'w')\nraise SystemExit(1)\n"
        )
    command = [Path(sys.executable).with_name(program), *args]
    plain = {name: value for name, value in env.items() if name != "PYTHONSAFEPATH"}
    ended = subprocess.run(command, cwd=folder, env=plain, capture_output=True, text=True)
    imported = [path.stem for path in folder.glob("*.ran")]
    assert imported or ended.returncode == 0, ended.stderr
    return imported


def test_the_processes_of_a_run_import_nothing_from_the_working_folder(tmp_path):
    options = ["--preset=small", "--nodes=12", "--queries=1", "--weather=steady", "--duration-s=600"]
    assert meshjoin("scenario", "new", tmp_path / "scenario", *options).returncode == 0
    assert typed_among_strays(tmp_path, "run", "scenario", "--out=run", "--speed=200") == []


def test_nor_do_those_of_a_swarm(tmp_path):
    assert typed_among_strays(tmp_path, "swarm", f"--first={QUICK_SEEDS[0]}", "--count=1") == []


@pytest.mark.parametrize(
    "code",
    [
        "from meshjoin.emulator.processes.children import Child; exit(Child('meshjoin.disk').process.wait())",
        "from meshjoin.query.sandbox.process import _Worker; _Worker()",
    ],
    ids=["medium", "sandbox"],
)
def test_nor_do_the_children_of_a_program_that_uses_the_package_without_the_command(tmp_path, code):
    assert typed_among_strays(tmp_path, "-P", "-c", code, program=Path(sys.executable).name) == []
