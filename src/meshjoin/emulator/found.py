"""The matches that battery nodes have found, as the emulator saw them doing it.

It is an account, like that of energy: it costs a node nothing, and no program reads it during the run.
The file only grows, so a resumed run adds to it.
"""

from pathlib import Path

import numpy as np

from meshjoin import disk

MATCH = np.dtype(
    [("plan", "<u4"), ("fragment", "<u2"), ("window_ms", "<i8"), ("left", "<u2"), ("right", "<u2")]
)
"""A plan's checksum, a fragment's number in it, the start of a window, and the two sources' nodes."""


class Found:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.unsaved: list[tuple[int, ...]] = []
        with path.open("ab") as file:
            file.truncate(file.tell() - file.tell() % MATCH.itemsize)  # a killed run may leave a part of one

    def save(self) -> None:
        if self.unsaved:
            matches = np.array(self.unsaved, MATCH)
            disk.append(self._path, matches[matches["left"] != matches["right"]].tobytes())
            self.unsaved.clear()

    def read(self) -> np.ndarray:
        self.save()
        return np.fromfile(self._path, MATCH)
