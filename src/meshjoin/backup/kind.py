"""What a backup must do for one kind of folder, besides copying its files and its store.

A deployment's is here. The emulator adds that of a run, which holds a whole emulated world.
"""

import fcntl
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Protocol

from meshjoin import disk
from meshjoin.backup.file import Writer
from meshjoin.folder_lock import FolderLock
from meshjoin.service.alone import allow_alone
from meshjoin.service.folder import CONFIG_NAME, KEY_NAME, UNIT_NAME
from meshjoin.service.last_backup import LastBackup
from meshjoin.service.restored import VOUCHED_NAME
from meshjoin.service.settings import note_as_restored
from meshjoin.service.systemd import PORT_UNIT_NAME, port_unit_for, unit_for
from meshjoin.store import paths
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.recovery import disk_errors_explained
from meshjoin.store.restored import mark_as_restored


class Kind(Protocol):
    is_run: bool
    mark: str
    """The file that makes a folder one of this kind. A restore moves it into place last."""
    growing: Sequence[str]
    """Files that are only appended to, and so can be copied after the folder has gone on."""

    def begin(self, writer: Writer, folder: Path) -> None:
        """Adds what lies outside the folder."""

    def standing_still(self, folder: Path) -> AbstractContextManager[None]:
        """Keeps the files from changing in a way that would make them disagree."""

    def left_out(self, folder: Path) -> Sequence[str]:
        """Names the files that can be made again."""

    def furnish(self, draft: Path, folder: Path, log: Path | None, keeps_users: bool) -> None:
        """Makes the draft of a restore fit to start, once it has been moved into `folder`."""


class Deployed(Kind):
    is_run, mark, growing = False, CONFIG_NAME, ()

    def begin(self, writer: Writer, folder: Path) -> None:
        if paths.link_of(folder / STORE_NAME).is_symlink():
            writer.commit_log = str(paths.log_of(folder / STORE_NAME))

    @contextmanager
    def standing_still(self, folder: Path) -> Iterator[None]:
        """A base that runs need not halt. If it has stopped, none can start meanwhile."""
        with (folder / KEY_NAME).open("rb") as key, ExitStack() as stack:
            fcntl.flock(key, fcntl.LOCK_EX)  # or this could take another backup for a running base
            with suppress(BlockingIOError):
                stack.enter_context(closing(FolderLock(folder)))
            yield

    def left_out(self, folder: Path) -> Sequence[str]:
        return ()

    def furnish(self, draft: Path, folder: Path, log: Path | None, keeps_users: bool) -> None:
        # The old unit would start the old folder.
        disk.put(draft / UNIT_NAME, unit_for(folder, folder.resolve().name, log).encode())
        disk.put(draft / PORT_UNIT_NAME, port_unit_for(folder).encode())
        with disk_errors_explained("restored"):
            mark_as_restored(draft / STORE_NAME, keeps_users)
            LastBackup.held_by(draft / STORE_NAME).note_in(draft)
        allow_alone(draft)
        note_as_restored(draft)
        if keeps_users:
            disk.put(draft / VOUCHED_NAME, b"")


DEPLOYED = Deployed()
