"""Lets a simulation run on machine code that `meshjoin compile` has made from this package's source.

A build lies in the user's cache, under a digest of every source file, so an edited file is never shadowed:
there is then no build, and the source runs. Nothing uses a build unless it asks to. The service never does.
"""

import os
import sys
import sysconfig
from collections.abc import Mapping, Sequence
from hashlib import sha256
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType

PACKAGE = Path(__file__).parent.parent
SUFFIX: str = sysconfig.get_config_var("EXT_SUFFIX")


def sources() -> dict[str, bytes]:
    """By path within the package."""
    paths = (path for path in sorted(PACKAGE.rglob("*.py")) if path.stem.isidentifier())
    return {path.relative_to(PACKAGE).as_posix(): path.read_bytes() for path in paths}


def folder_for(texts: Mapping[str, bytes]) -> Path:
    cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    digest = sha256(repr((sys.version, SUFFIX, texts)).encode()).hexdigest()[:32]
    return Path(cache, "meshjoin", "compiled", digest)


def use() -> bool:
    """From now on, import the build of the present source. False if there is none, or it is too late:
    compiled modules call each other directly, so they cannot be mixed with any that was loaded before."""
    if is_in_use():
        return True
    paths = {path.name.removesuffix(SUFFIX): path for path in folder_for(sources()).glob(f"*{SUFFIX}")}
    if not paths or paths.keys() & sys.modules.keys():
        return False
    sys.meta_path.insert(0, _Finder(paths))
    return True


def is_in_use() -> bool:
    return any(isinstance(finder, _Finder) for finder in sys.meta_path)


class _Finder:
    def __init__(self, paths: Mapping[str, Path]) -> None:
        self._paths = paths

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        return spec_from_file_location(name, self._paths[name]) if name in self._paths else None
