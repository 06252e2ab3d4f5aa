"""Runs the `meshjoin` command as a user would."""

import os
import subprocess
import sys
from pathlib import Path


def meshjoin(*arguments):
    command = [sys.executable, "-m", "meshjoin.cli.main", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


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
