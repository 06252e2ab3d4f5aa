"""Brings a node's flash up to the present version, before the node boots on it.

A label after the last cell says which version it has, like the information page of a real chip. Each file
here has a function `migrate(cells, table)`, which changes the cells in place. The chip's file is replaced
whole.
"""

import os
import struct
from importlib import import_module
from pathlib import Path

from meshjoin import disk
from meshjoin.deployment import Table
from meshjoin.versions import steps_beside

STEPS = steps_beside(__file__)
FLASH_VERSION = max(STEPS)
_LABEL, _MAGIC = struct.Struct(">14sH"), b"meshjoin flash"
LABEL = _LABEL.pack(_MAGIC, FLASH_VERSION)


def label(path: Path, size_bytes: int) -> None:
    """Of cells that are of the present version. Those that the file lacks are erased."""
    with path.open("r+b", buffering=0) as file:
        if os.pread(file.fileno(), len(LABEL), size_bytes) != LABEL:
            disk.write_at(file.fileno(), size_bytes, LABEL)


def upgrade_flash(path: Path, size_bytes: int, table: Table | None) -> None:
    """`table` is what its node measures. Raises OSError."""
    with path.open("rb") as file:
        magic, version = _LABEL.unpack(os.pread(file.fileno(), _LABEL.size, size_bytes).ljust(_LABEL.size))
    version = version if magic == _MAGIC else 1
    if version > FLASH_VERSION:
        raise OSError(f"{path} is flash of version {version}, and this meshjoin reads up to {FLASH_VERSION}")
    if version < FLASH_VERSION:
        before = path.read_bytes()[:size_bytes].ljust(size_bytes, b"\0")
        cells = bytearray(before)
        for step in (step for number, step in STEPS.items() if number > version):
            import_module(f"{__name__}.{step.stem}").migrate(cells, table)
        if cells == before:  # the file may be mostly a hole, which a copy would fill
            label(path, size_bytes)
        else:
            disk.put(path, bytes(cells) + LABEL, mode=0o600)
