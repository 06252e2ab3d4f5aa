"""The actor that Ray keeps on each machine: a `LocalHost`, a folder on the machine's disk, and no more.

Ray may lose a call, or its reply, and cannot say which. So commands and notices are both numbered,
and an exchange can be repeated without anything being done or told twice.
"""

import os
import secrets
import shutil
from dataclasses import replace
from pathlib import Path

from meshjoin.emulator.processes.host import Command, LocalHost, Notice, Share

STATE_VARIABLE = "MESHJOIN_STATE"
DEFAULT_STATE = "/var/tmp/meshjoin"  # unlike /tmp, it outlasts a reboot


class HostActor:
    _host: LocalHost
    _folder: Path

    def __init__(self) -> None:
        self._obeyed = self._confirmed = 0
        self._unconfirmed: list[Notice] = []

    def open(self, share: Share, disk: str | None) -> str:
        """Returns the mark of the disk: `disk` itself, or a new one if that is not the disk we have.

        Logs without the expected mark were left here before another machine took the share over.
        The nodes have lived on since, so those logs are erased.
        """
        self._folder = Path(os.environ.get(STATE_VARIABLE, DEFAULT_STATE)) / share.node_folder
        if disk is None or not (self._folder / disk).exists():
            shutil.rmtree(self._folder, ignore_errors=True)
            disk = f"{secrets.token_hex(8)}.disk"
            _create_durably(self._folder / disk)
        self._host = LocalHost(replace(share, node_folder=self._folder))
        return disk

    def exchange(self, first: int, commands: list[Command], notices_seen: int) -> list[Notice]:
        """Obey the commands numbered from `first` on. Returns all notices after the first `notices_seen`."""
        if fresh := commands[self._obeyed - first :]:
            self._host.post(*fresh)
            self._obeyed += len(fresh)
        del self._unconfirmed[: notices_seen - self._confirmed]
        self._confirmed = notices_seen
        self._unconfirmed += self._host.notices()
        return self._unconfirmed

    def close(
        self, first: int, commands: list[Command], notices_seen: int
    ) -> tuple[list[Notice], dict[str, bytes]]:
        """The last exchange. Hands over the flash files, less their erased ends, and leaves nothing."""
        notices = self.exchange(first, commands, notices_seen) + self._host.close()
        flashes = {path.name: path.read_bytes().rstrip(b"\0") for path in self._folder.glob("*.flash")}
        shutil.rmtree(self._folder)
        return notices, flashes


def _create_durably(mark: Path) -> None:
    """Were the mark lost with the power, logs that had survived would be erased."""
    mark.parent.mkdir(mode=0o700, parents=True)
    mark.touch()
    for path in (mark, mark.parent, mark.parent.parent):
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
