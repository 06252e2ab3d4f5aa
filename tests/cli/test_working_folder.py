"""A command is typed in a folder that holds somebody else's Python files. No process may import them."""

import sys
from pathlib import Path

import pytest

from tests.support.commands import meshjoin, typed_among_strays
from tests.support.seeds import QUICK_SEEDS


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
