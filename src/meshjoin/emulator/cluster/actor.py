"""The actor that Ray keeps on each machine: a `LocalHost`, a folder on the machine's disk, and no more.

Ray may lose a call, or its reply, and cannot say which. So commands and notices are both numbered,
and an exchange can be repeated without anything being done or told twice.
"""

import os
import secrets
import shutil
import stat
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from meshjoin import disk
from meshjoin.emulator.flash_migrations import LABEL
from meshjoin.emulator.processes.host import Command, LocalHost, Notice, Share

STATE_VARIABLE = "MESHJOIN_STATE"
DEFAULT_STATE = "/var/tmp/meshjoin"  # unlike /tmp, it outlasts a reboot


class HostActor:
    _host: LocalHost
    _folder: Path
    _mark: Path

    def __init__(self) -> None:
        self._obeyed = self._confirmed = 0
        self._unconfirmed: list[Notice] = []

    def open(self, share: Share, mark: str | None, others: Sequence[str] = (), may_begin: bool = True) -> str:
        """Returns the mark of the disk: `mark` itself, or a new one if that is not the disk we have.

        Logs without the expected mark were left here before another machine took the share over.
        The nodes have lived on since, so those logs are set aside. New ones are begun only if `may_begin`,
        and never on a disk with one of the `others`' marks: that is their machine, whatever its address.
        """
        state = _private(Path(os.environ.get(STATE_VARIABLE, DEFAULT_STATE)))
        disk.require_room(state)
        self._folder = folder = state / share.node_folder
        if mark is None or not (folder / mark).exists():
            if not may_begin or any(any(state.glob(f"*/{other}")) for other in others):
                raise FileNotFoundError(
                    "its disk lacks their logs, and it is not known to replace their machine. If that is "
                    """gone for good, start Ray here with --resources '{"replaces:ITS ADDRESS": 1}'"""
                )
            mark = f"{secrets.token_hex(8)}.disk"
            if folder.exists():
                folder.rename(f"{folder}.before-{mark}")
            folder.mkdir(mode=0o700)
            disk.put(folder / mark, b"")  # were it lost with the power, so would the logs be
            disk.sync(state)
        self._mark = folder / mark
        self._check_disk()
        self._host = LocalHost(replace(share, node_folder=folder))
        return mark

    def exchange(self, first: int, commands: list[Command], notices_seen: int) -> list[Notice]:
        """Obey the commands numbered from `first` on. Returns all notices after the first `notices_seen`."""
        notices = self._obey(first, commands, notices_seen)
        self._check_disk()
        return notices

    def close(
        self, first: int, commands: list[Command], notices_seen: int
    ) -> tuple[list[Notice], dict[str, bytes]]:
        """The last exchange. Hands over the flash files, less their erased ends, and their histories.

        It deletes nothing, because the reply may never arrive.
        """
        notices, folder = self._obey(first, commands, notices_seen) + self._host.close(), self._folder
        self._mark.stat()  # a disk that has gone is not one without logs
        whole = *folder.glob("*.undo/*"), *folder.glob("*.vault"), *folder.glob("*.undated")
        files = {str(path.relative_to(folder)): path.read_bytes() for path in whole}
        return notices, files | {
            path.name: path.read_bytes().removesuffix(LABEL).rstrip(b"\0") for path in folder.glob("*.flash")
        }

    def discard(self) -> None:
        """Deletes the nodes' files, once the medium has them on its own disk."""
        shutil.rmtree(self._folder)

    def _obey(self, first: int, commands: list[Command], notices_seen: int) -> list[Notice]:
        if fresh := commands[self._obeyed - first :]:
            self._host.post(*fresh)
            self._obeyed += len(fresh)
        del self._unconfirmed[: notices_seen - self._confirmed]
        self._confirmed = notices_seen
        self._unconfirmed += self._host.notices()
        return self._unconfirmed

    def _check_disk(self) -> None:
        """One that is gone, read-only or full is the machine's trouble, and no fault of its nodes."""
        os.utime(self._mark)
        disk.require_room(self._folder)


def _private(state: Path) -> Path:
    """Whoever else could change the folder could lead the nodes' writes, by links, into any file of ours.

    Returns a path through a handle on the folder that was checked, so it holds whatever is renamed later.
    """
    state.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(state, os.O_RDONLY | os.O_DIRECTORY)
    status = os.fstat(descriptor)
    is_ours = status.st_uid == os.geteuid() and state.lstat().st_uid in (0, status.st_uid)  # it may be a link
    if not is_ours or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
        os.close(descriptor)
        raise PermissionError(f"other users can change {state}: set {STATE_VARIABLE} to a private folder")
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")
