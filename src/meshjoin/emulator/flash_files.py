"""Moves a node's flash between its file and a chip in memory, for an emulator that pools its nodes.

The files are those of a node that has a process, so either kind of emulator can carry on from the other.
While the chips are in memory the files are out of date, and a mark in their folder says so.
"""

from pathlib import Path

from meshjoin import disk
from meshjoin.emulator import true_times
from meshjoin.emulator.flash import VAULT_SUFFIX, Chip, FileVault
from meshjoin.emulator.flash_migrations import label

_MARK_NAME = "in-memory"


def load_flash(folder: Path, node: int, chip: Chip, size_bytes: int) -> None:
    """Into a chip that is new. The vault stays in its file."""
    chip.vault = FileVault(folder / f"{node}{VAULT_SUFFIX}")
    chip.true_times = true_times.TrueTimes(folder / f"{node}{true_times.SUFFIX}")
    if (path := folder / f"{node}.flash").exists():
        chip.write(0, path.read_bytes()[:size_bytes].rstrip(b"\0"))
        chip.sync()


def save_flash(folder: Path, node: int, chip: Chip, size_bytes: int) -> None:
    """Writes a node's flash to a file, as it would be after a power cut."""
    chip.cut_power()
    (path := folder / f"{node}.flash").touch(0o600)
    path.write_bytes(chip.read(0, chip.peak_bytes))
    label(path, size_bytes)


def mark_in_memory(folder: Path) -> None:
    disk.put(folder / _MARK_NAME, b"")


def mark_saved(folder: Path) -> None:
    (folder / _MARK_NAME).unlink()


def require_saved(folder: Path) -> None:
    if (folder / _MARK_NAME).exists():
        raise FileExistsError(
            f"the flash in {folder} is out of date, as an emulator with --workers was killed: "
            "choose another --out"
        )
