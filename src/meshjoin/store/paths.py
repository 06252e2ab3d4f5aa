"""Where the two copies lie, and who may write them.

The log is `base.commits`, beside `base.sqlite`. To put it on a second disk, a link takes its place, so
whatever finds the store finds its log. A link beside the log points back, lest a copy of the folder share it.
`base.commits.mount` says where that disk belongs, since an empty mount point looks just like a lost log.
"""

import fcntl
import os
import time
import weakref
from contextlib import suppress
from pathlib import Path

from meshjoin import disk
from meshjoin.store.errors import StoreInUse, UnreadableStore

STORE_NAME = "base.sqlite"
ENDINGS = "", "-wal", "-shm"  # of the files that make up one database
REPLACED = ".replaced"
LOCK_TRIES = 40  # a base that has just been killed may take a moment to let go


def link_of(store_path: Path) -> Path:
    """Where the log is looked for: the file, or a link to it."""
    return store_path.with_suffix(".commits")


def log_of(store_path: Path) -> Path:
    """The file itself, wherever that is."""
    return link_of(store_path).resolve()


def require_usable(store_path: Path, log_path: Path) -> None:
    """Checks that this can be the store's log. Raises UnreadableStore if it is another's, and OSError if its
    disk is away."""
    _require_unshared(store_path, log_path)
    if is_unmounted(store_path, log_path) and not log_path.exists():
        raise FileNotFoundError(
            f"the commit log {log_path} is not there. Mount its disk, or if that is lost for good, "
            f"delete {_mount_note_of(store_path)}"
        )


def link_log(store_path: Path, log_path: Path) -> None:
    """From now on the log is that file, and the one before it is deleted. See `recovery.place_log`."""
    remove_log(store_path)
    (link := link_of(store_path)).unlink(missing_ok=True)
    _mount_note_of(store_path).unlink(missing_ok=True)
    if link.resolve() != log_path:
        link.symlink_to(log_path)
    disk.sync(link.parent)


def was_a_log(path: Path) -> bool:
    return _owner_of(path).is_symlink()


def files_of_log(log_path: Path) -> list[Path]:
    return [_owner_of(log_path), *(Path(f"{log_path}{ending}") for ending in ENDINGS)]


def claim_log(store_path: Path) -> None:
    """Raises UnreadableStore if the log is that of another folder, and OSError if its disk is away."""
    if not link_of(store_path).is_symlink():
        return
    _require_unshared(store_path, log_path := log_of(store_path))
    require_logs_disk(store_path)
    if _owner_of(log_path).resolve() != store_path.resolve():
        log_path.parent.mkdir(exist_ok=True)
        _owner_of(log_path).unlink(missing_ok=True)
        _owner_of(log_path).symlink_to(store_path.resolve())
    note_logs_disk(store_path)


def note_logs_disk(store_path: Path) -> None:
    if (mount := _mount_of(log_of(store_path))) == _mount_of(store_path):
        _mount_note_of(store_path).unlink(missing_ok=True)
    elif mount != _noted_mount(store_path):
        disk.put(_mount_note_of(store_path), os.fsencode(mount))


def presume_logs_disk(store_path: Path, log_path: Path) -> None:
    """For a store whose release kept no note of it. It counts as away until that very file is there."""
    if not (_noted_mount(store_path) or log_path.exists() or was_a_log(log_path)):
        disk.put(_mount_note_of(store_path), os.fsencode(log_path))


def require_logs_disk(store_path: Path) -> None:
    """Raises OSError if it is away, since the log may hold commits that the store lacks."""
    log_path = log_of(store_path)
    is_away = is_unmounted(store_path, log_path) or not log_path.parent.parent.exists()
    if is_away and link_of(store_path).is_symlink():
        raise _disk_is_away(store_path)


def is_unmounted(store_path: Path, log_path: Path) -> bool:
    noted = _noted_mount(store_path)
    return (
        noted is not None
        and log_path.is_relative_to(noted)
        and not (os.path.ismount(noted) or noted.is_file())
    )


def _noted_mount(store_path: Path) -> Path | None:
    note = _mount_note_of(store_path)
    return Path(os.fsdecode(note.read_bytes())) if note.exists() else None


def share_a_disk(store_path: Path) -> bool:
    return _mount_of(log_of(store_path)) == _mount_of(store_path)


def _mount_of(path: Path) -> Path:
    return next(folder for folder in path.resolve().parents if os.path.ismount(folder))


def _mount_note_of(store_path: Path) -> Path:
    return Path(f"{link_of(store_path)}.mount")


def are_both_lost(store_path: Path) -> bool:
    """Raises FileNotFoundError if the log may only be away, since an empty store would outrank it."""
    log_path = log_of(store_path)
    if any(path.exists() and path.stat().st_size for path in (store_path, log_path)):
        return False
    if link_of(store_path).is_symlink() and not log_path.exists():
        raise _disk_is_away(store_path)
    return True


def _disk_is_away(store_path: Path) -> OSError:
    return FileNotFoundError(
        f"the commit log {log_of(store_path)} is not there. Mount its disk, or to go on without it, "
        f"delete the link {link_of(store_path)}"
    )


def remove_log(store_path: Path) -> None:
    """Deletes the store's commit log, unless that is another folder's. A link to it stays."""
    if not other_owner(store_path, log_path := log_of(store_path)):
        remove(log_path)
        _owner_of(log_path).unlink(missing_ok=True)


def remove(path: Path) -> None:
    """The database first: a kill must not leave it without its latest commits, to pass for whole."""
    for ending in ENDINGS:
        Path(f"{path}{ending}").unlink(missing_ok=True)


def set_aside(path: Path) -> None:
    """In the place of the last that was."""
    if not path.exists():
        return
    remove(aside := Path(f"{path}{REPLACED}"))
    for ending in ENDINGS[:2]:
        if (part := Path(f"{path}{ending}")).exists():
            part.replace(f"{aside}{ending}")


class WritersLock:
    """Two writers would each take the other's commits for damage. The kernel releases it with the process."""

    def __init__(self, store_path: Path) -> None:
        descriptor = os.open(f"{store_path}.lock", os.O_RDONLY | os.O_CREAT, 0o666)
        self._close = weakref.finalize(self, os.close, descriptor)
        for _ in range(LOCK_TRIES):
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            time.sleep(disk.RETRY_EVERY_S)
        self.close()
        raise StoreInUse(f"another base is running on {store_path}")

    def close(self) -> None:
        self._close()


def _owner_of(log_path: Path) -> Path:
    return Path(f"{log_path}.owner")


def other_owner(store_path: Path, log_path: Path) -> Path | None:
    """One that has been moved or lost no longer counts."""
    other = _owner_of(log_path).resolve()
    is_other = _owner_of(log_path).is_symlink() and other != store_path.resolve()
    return other if is_other and log_of(other) == log_path else None


def _require_unshared(store_path: Path, log_path: Path) -> None:
    if other := other_owner(store_path, log_path):
        raise UnreadableStore(
            f"{log_path} is the commit log of {other}. Give {store_path} one of its own with --commit-log. "
            "Nothing has been changed"
        )
