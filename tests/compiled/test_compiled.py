"""The compiled simulator gives the runs that the source gives, and never stands in for other source."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from meshjoin import compiled
from meshjoin.compiled import build

SAVED = Path(__file__).parent.parent / "lab" / "first_dozen"
WHICH = """
from meshjoin import compiled
import meshjoin.cli.main
print(compiled.use())
import meshjoin.node.health as health
print(health.__file__.endswith(".py"), health.HEALTH_MS)
"""


@pytest.fixture
def python(tmp_path):
    """Runs a copy of the package, with an empty cache."""
    shutil.copytree(compiled.PACKAGE, tmp_path / "src" / "meshjoin")
    own = {"PYTHONPATH": str(tmp_path / "src"), "XDG_CACHE_HOME": str(tmp_path / "cache")}

    def run(*arguments, code=0, **variables):
        command = [sys.executable, *map(str, arguments)]
        done = subprocess.run(command, env=os.environ | own | variables, capture_output=True, text=True)
        assert done.returncode == code, done.stdout + done.stderr
        return done

    return run


@pytest.mark.slow
@pytest.mark.skipif(bool(build.lacking()) and not os.environ.get("CI"), reason="nothing to compile with")
def test_a_build_gives_the_same_runs_until_the_source_is_edited(python, tmp_path):
    command, archives = ("-m", "meshjoin.cli.main"), sorted(SAVED.iterdir())[:3]

    def tables(name):
        for archive, *options in [*zip(archives), (SAVED / "2.tar.xz", "--sampled")]:
            keep = tmp_path / name / archive.name
            python(*command, "swarm", "--replay", archive, "--keep", keep, *options)
            for table in ("frames", "reports", "saved"):
                yield pq.read_table(keep / "run" / f"{table}.parquet")

    plain = list(tables("plain"))
    python(*command, "compile", "--workers=4")
    assert python("-c", WHICH).stdout.split() == ["True", "False", "3300000"]
    assert all(len(table) for table in plain) and list(tables("compiled")) == plain
    imports = python("-v", *command, "swarm", "--replay", archives[0]).stderr
    assert "meshjoin_compiled__mypyc" in imports

    kept, shared = tmp_path / "plain" / archives[0].name, tmp_path / "shared"
    python(*command, "simulate", kept / "scenario", "--out", shared, "--workers=2")
    python(*command, "simulate", kept / "scenario", "--out", tmp_path / "alone", "--workers=0")
    assert (shared / "frames.parquet").read_bytes() == (tmp_path / "alone" / "frames.parquet").read_bytes()

    too_late = python("-c", f"import meshjoin.wire.bits\n{WHICH}")
    assert too_late.stdout.split() == ["False", "True", "3300000"]

    source = tmp_path / "src" / "meshjoin" / "node" / "health.py"
    times = source.stat()
    source.write_text(source.read_text().replace("HEALTH_MS = 3_300_000", "HEALTH_MS = 3_200_000"))
    os.utime(source, ns=(times.st_atime_ns, times.st_mtime_ns))
    shutil.rmtree(source.parent / "__pycache__", ignore_errors=True)
    assert python("-c", WHICH).stdout.split() == ["False", "True", "3200000"]


def test_with_no_compiler_it_says_what_is_lacking_and_the_source_runs(python, tmp_path):
    refused = python("-m", "meshjoin.cli.main", "compile", code=1, PATH=str(tmp_path), CC="no-such-cc")
    assert refused.stderr == "meshjoin: compiling needs a C compiler: there is no no-such-cc\n"
    assert python("-c", WHICH).stdout.split() == ["False", "True", "3300000"]


def test_what_is_rewritten_for_the_compiler_keeps_its_meaning_and_its_lines():
    source = (
        b"A, _B = 1, 2.0  # two\nC = [\n    A]\nlower = 'caf\xc3\xa9', min(3, (A), max(0, _B, 2),\n 1.0)\n"
        b"D = min(*C, 5, 6), max([], [1], [0, 0], key=len)\n"
    )
    rewritten = build.with_paired_extremes(build.with_final_constants(source))
    before, after = {}, {}
    exec(source, before)
    exec(rewritten, after)
    assert all(repr(after[name]) == repr(before[name]) for name in ("A", "_B", "C", "lower", "D"))
    assert rewritten.count(b"\n") == source.count(b"\n")
    assert b"_B: Final = 2.0" in rewritten and b"min(min(min(3, (A))" in rewritten
