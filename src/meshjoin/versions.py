"""The numbered migrations of something that is stored: the store, a run folder or a node's flash.

Each is a file whose name begins with the version that it makes out of the one before, as `v003_` does.
So to add one is to add a file, and the present version is the number of the last.
"""

from pathlib import Path


def steps_beside(module_file: str) -> dict[int, Path]:
    """In order, by the version that each makes."""
    paths = sorted(
        path for path in Path(module_file).parent.glob("v[0-9]*") if path.suffix in (".sql", ".py")
    )
    steps = {int(path.name[1:4]): path for path in paths}
    if list(steps) != list(range(min(steps), min(steps) + len(paths))):
        raise ImportError(f"there must be one migration for each version: {[path.name for path in paths]}")
    return steps
