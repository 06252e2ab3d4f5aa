"""Turns the modules in which a simulation spends its time into C, with mypyc, and that into a library.

Compiled code checks its annotations as it runs, and its classes can be neither patched nor subclassed by
modules that are not compiled. journal/decisions/simulation-speed.md says how the modules were chosen.
"""

import ast
import json
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from importlib.util import find_spec
from pathlib import Path

from meshjoin.compiled import SUFFIX, folder_for, sources

COMPILED = (
    "node/*",
    "net/*",
    "wire/*",
    "query/code",
    "planner/tree",
    "emulator/parallel/*",
    *(
        f"emulator/processes/{name}"
        for name in ("datagrams", "exchanges", "remote", "remote_base", "switchboard", "worker")
    ),
    *(f"gateway/{name}" for name in ("hearing", "program", "radio", "remote")),
    *(f"emulator/{name}" for name in ("agenda", "base_mote", "board", "energy", "flash", "links", "medium")),
    *(f"emulator/{name}" for name in ("backhaul", "mote", "sensor", "timetable", "virtual")),
    *(
        f"emulator/{name}"
        for name in ("sampled_medium", "sampled_radio", "crystal", "radio_clock", "ticking")
    ),
)
PLAIN = ("*/__init__", "net/ports", "wire/frame", "wire/messages")  # they only declare
KEPT_BUILDS = 8
# Sums must round as Python's do, so no multiplication is fused with an addition.
C_FLAGS = (
    "-O3",
    "-w",
    "-DNDEBUG",
    "-fPIC",
    "-fno-plt",
    "-fwrapv",
    "-fvisibility=hidden",
    "-ffp-contract=off",
)

_TRANSLATE = """
import json, sys
from mypyc.build import mypycify
options = ["--config-file=", "--ignore-missing-imports", "--follow-imports=silent"]
made = mypycify(options + sys.argv[1:], multi_file=True, group_name="meshjoin_compiled")
with open("made.json", "w") as out:
    json.dump([(each.name, each.sources, each.include_dirs) for each in made], out)
"""


class CannotCompile(Exception):
    pass


def lacking() -> str | None:
    """What this machine needs before it can compile."""
    if not (find_spec("mypyc") and find_spec("setuptools")):
        return "mypyc: install meshjoin[compile]"
    if not shutil.which(_compiler()[0]):
        return f"a C compiler: there is no {_compiler()[0]}"
    if not Path(sysconfig.get_path("include"), "Python.h").exists():
        return "Python's header files, which Debian has in python3-dev"
    return None


def build(workers: int | None = None) -> Path:
    """Returns the build's folder, which appears whole or not at all. Does nothing if it is there."""
    texts = sources()
    folder = folder_for(texts)
    if folder.is_dir():
        return folder
    if need := lacking():
        raise CannotCompile(f"compiling needs {need}")
    folder.parent.mkdir(0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="draft-", dir=folder.parent) as scratch:
        _translate(texts, Path(scratch))
        made = _compile(Path(scratch), workers or os.cpu_count())
        try:
            made.rename(folder)
        except OSError:
            if not folder.is_dir():  # or another process has built the same meanwhile
                raise
    builds = (each for each in folder.parent.iterdir() if not each.name.startswith("draft-"))
    for old in sorted(builds, key=lambda each: each.stat().st_mtime)[:-KEPT_BUILDS]:
        shutil.rmtree(old, ignore_errors=True)
    return folder


def with_final_constants(source: bytes) -> bytes:
    """Marks a module's NAMES_IN_CAPITALS as Final, so that they are not looked up at each use.
    Every statement keeps its line, for the sake of tracebacks."""
    lines = source.splitlines(keepends=True)
    for statement in ast.parse(source).body:
        match statement:
            case ast.Assign([ast.Name() as name], value):
                names, values = [name], [value]
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)):
                names = [target for target in targets if isinstance(target, ast.Name)]
            case _:
                continue
        is_one_line = statement.lineno == statement.end_lineno
        if is_one_line and len(names) == len(values) and all(name.id.isupper() for name in names):
            marked = (f"{n.id}: Final = {ast.unparse(v)}" for n, v in zip(names, values, strict=True))
            lines[statement.lineno - 1] = f"from typing import Final; {'; '.join(marked)}\n".encode()
    return b"".join(lines)


def with_paired_extremes(source: bytes) -> bytes:
    """Turns `min(a, b, c)` into `min(min(a, b), c)`, which mypyc makes into plain comparisons."""
    insertions = []
    for call in ast.walk(ast.parse(source)):
        match call:
            case ast.Call(ast.Name("min" | "max" as name), [_, *middle, _] as arguments, []) if middle:
                if not any(isinstance(each, ast.Starred) for each in arguments):
                    insertions.append((call.lineno, call.col_offset, f"{name}(" * len(middle)))
                    insertions += [(each.end_lineno or 0, each.end_col_offset or 0, ")") for each in middle]
    lines = source.splitlines(keepends=True)
    for number, column, text in sorted(insertions, reverse=True):
        lines[number - 1] = lines[number - 1][:column] + text.encode() + lines[number - 1][column:]
    return b"".join(lines)


def _translate(texts: dict[str, bytes], scratch: Path) -> None:
    """From a copy, so that a file which is edited meanwhile does not get in."""
    chosen = [name for name in texts if _is_among(name, COMPILED) and not _is_among(name, PLAIN)]
    for name, text in texts.items():
        path = scratch / "meshjoin" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(
            with_paired_extremes(with_final_constants(text))
            if name in chosen or _is_among(name, PLAIN)
            else text
        )
    _run(scratch, sys.executable, "-c", _TRANSLATE, *(f"meshjoin/{name}" for name in chosen))


def _compile(scratch: Path, workers: int | None) -> Path:
    libraries, made = json.loads((scratch / "made.json").read_text()), scratch / "made"
    made.mkdir()
    includes = {sysconfig.get_path("include"), *(each for *_, folders in libraries for each in folders)}
    command = *_compiler(), *C_FLAGS, *(f"-I{each}" for each in sorted(includes))
    linker = *_compiler(), *shlex.split(sysconfig.get_config_var("LDSHARED"))[1:]
    files = sorted(
        {f for _, files, _ in libraries for f in files}, key=lambda f: -(scratch / f).stat().st_size
    )

    def link(name: str, files: list[str], _: object) -> None:
        _run(scratch, *linker, *(f"{file}.o" for file in files), "-o", str(made / f"{name}{SUFFIX}"))

    with ThreadPoolExecutor(workers) as pool:
        list(pool.map(lambda file: _run(scratch, *command, "-c", file, "-o", f"{file}.o"), files))
        list(pool.map(lambda library: link(*library), libraries))
    return made


def _is_among(name: str, patterns: tuple[str, ...]) -> bool:
    return any(fnmatch(name, f"{pattern}.py") for pattern in patterns)


def _compiler() -> list[str]:
    return shlex.split(os.environ.get("CC") or sysconfig.get_config_var("CC") or "cc")


def _run(folder: Path, *command: str) -> None:
    done = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        raise CannotCompile(f"{Path(command[0]).name} failed: {done.stdout[-4000:]}")
