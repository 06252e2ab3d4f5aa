"""What of a base's folder goes into a backup, and in which order, so that the parts agree.

The store is read in one transaction. The broker's cursor is taken before that begins, so it is not ahead of
it.
"""

import json
import os
import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

from meshjoin import disk
from meshjoin.backup.chain import Earlier, add_store, chain_to, complete_store, left_on_disk_of
from meshjoin.backup.file import Writer, extract, writing
from meshjoin.backup.kind import DEPLOYED, Kind
from meshjoin.backup.trial import require_a_start
from meshjoin.base.archiving.files import DAMAGE, DAYS, FOLDER_NAME, parts_held
from meshjoin.base.archiving.mirror import Mirror
from meshjoin.folder_lock import FolderLock
from meshjoin.serve.users import USERS_NAME
from meshjoin.service.folder import KEY_NAME
from meshjoin.service.last_backup import LastBackup
from meshjoin.service.restored import DOUBTED_NAME
from meshjoin.standby.confirmed import Confirmed
from meshjoin.standby.roster import Roster
from meshjoin.store import paths
from meshjoin.store.archived import Listing, listing
from meshjoin.store.entries import version_of
from meshjoin.store.file import connect
from meshjoin.store.migrations import SCHEMA_VERSION, is_older
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.recovery import disk_errors_explained
from meshjoin.store.restored import mark_as_restored
from meshjoin.store.snapshot import Snapshot

DRAFT_NAME, _MOVING_NAME = "restore.draft", "restore.moving"
LEFT_OUT = re.compile(
    r"base\.(sqlite|commits(?!\.mount$)|backups).*|"
    r"bases|alone\.since|backup\.last|emulator|scenario|writer\.id|users\.vouched|restore\.draft|.*\.(pid|new)"
)
"""The store, which is read through SQLite, and its copies; the emulated nodes of a deployment, which are not
the base's; what ties it to other bases; a run's scenario, which is taken from wherever it lies; and what is
of use only for a moment, or only in this very folder."""
_RENAMED = {USERS_NAME: f"{USERS_NAME}.kept"}
"""Or an earlier release would let in users who were removed later."""

KindOf = Callable[[Path], Kind]


class Restored(NamedTuple):
    is_run: bool
    commit_log: Path | None  # on a second disk
    is_linked: bool  # as that log is still there and free, or its disk is not mounted
    logs_owner: Path | None  # the store of another folder that still has it


def back_up(
    folder: Path,
    path: Path,
    kind: Kind = DEPLOYED,
    leaves_disk: bool = False,
    since: Path | None = None,
) -> int:
    """Returns how many reports it holds. Raises OSError or UnreadableStore, and then leaves no file.

    A deployment is told of one whose whole chain is on another disk, or said by its owner to leave this.
    Of the store, it leaves out what the backup `since` has."""
    if not (folder / kind.mark).is_file():
        raise FileNotFoundError(f"{folder} is not the folder of a run or of a deployment")
    if path.resolve().is_relative_to(folder.resolve()):
        raise OSError(f"{path} would be lost together with {folder}: put the backup outside it")
    if not (folder / KEY_NAME).exists():
        raise FileNotFoundError(f"{folder} has no {KEY_NAME}, without which a backup could not be used")
    try:
        key, log = bytes.fromhex((folder / KEY_NAME).read_text()), paths.log_of(folder / STORE_NAME)
    except ValueError:
        raise OSError(f"{folder / KEY_NAME} is damaged, so a backup could not be used") from None
    earlier = Earlier(since) if since else None

    def check(draft: Path, trial: Path) -> None:
        try:
            complete_store([*(earlier.chain if earlier and writer.follows else ()), draft], trial)
        except OSError as error:
            raise OSError(f"no backup has been made: {error}. Take a whole one, without --since") from None
        if not kind.is_run:
            require_a_start(trial, folder)

    with writing(path, check if earlier or not kind.is_run else None) as writer, ExitStack() as stack:
        writer.leaves_disk = leaves_disk
        confirmed = Confirmed(roster, folder / STORE_NAME) if (roster := Roster.of(folder)) else None
        kind.begin(writer, folder)
        with kind.standing_still(folder):
            growing, days = [], []
            for name in _names_in(folder, log, kind):
                with suppress(FileNotFoundError):  # a log that has just been rotated
                    if earlier and not kind.is_run and fnmatch(name, f"{FOLDER_NAME}/*/{DAYS}"):
                        days.append(name)
                    elif name in kind.growing:
                        file = stack.enter_context((folder / name).open("rb"))
                        growing.append((name, file, os.fstat(file.fileno()).st_size))
                    else:
                        with (folder / name).open("rb") as file:
                            writer.add(_RENAMED.get(name, name), file)
            snapshot = stack.enter_context(closing(Snapshot(folder / STORE_NAME, key, writer.scratch)))
        for each in growing:
            writer.add(*each)
        copied = snapshot.copy_to(copy := writer.scratch / STORE_NAME, earlier.digests if earlier else None)
        snapshot.close()
        for name in days:
            _add_unless_held(writer, folder, name, copied.archived or {})
        if confirmed:
            confirmed.require_in(copied.position)
            with (writer.scratch / DOUBTED_NAME).open("w+b") as empty:
                writer.add(DOUBTED_NAME, empty)
        if not (kind.is_run or copied.digests):
            with disk_errors_explained("copied"):
                mark_as_restored(copy)  # also for whoever unpacks it by hand
        reach = LastBackup.held_by(copy)
        add_store(writer, copy, copied, earlier.as_seen_from(path) if earlier else None)
        paths.remove(copy)
    if not kind.is_run and not left_on_disk_of(folder, path):
        with suppress(OSError):  # the backup is whole, though the alarm stays open
            reach.note_in(folder)
    return copied.reports


def _add_unless_held(writer: Writer, folder: Path, name: str, archived: Listing) -> None:
    """A file of the archive that the store has whole is made again by a restore."""
    with suppress(FileNotFoundError), (folder / name).open("rb") as file:
        data = file.read()
        with suppress(*DAMAGE):
            if parts_held(data, archived.get(name.removeprefix(f"{FOLDER_NAME}/"), [])):
                return
        file.seek(0)
        writer.add(name, file)


def _write_archive(folder: Path) -> None:
    """An older store's files wait for its upgrade. Raises OSError."""
    with closing(connect(folder / STORE_NAME)) as db:
        has_any = bool(listing(db)) and version_of(db) == SCHEMA_VERSION
        if has_any and (failures := Mirror(folder / STORE_NAME).refresh().failures):
            raise OSError(min(failures.values()))


def restore(
    path: Path, folder: Path, keeps_users: bool = False, kind_of: KindOf = lambda _: DEPLOYED
) -> Restored:
    """Raises OSError or StoreError, and then leaves the folder as it was. After a kill, it can be done again.

    A deployment's log on a second disk holds all that has been confirmed since, so it is taken up again."""
    is_new, draft = not folder.exists(), folder / DRAFT_NAME
    if not is_new:
        _left_by_a_restore(folder, kind_of)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with closing(FolderLock(folder)):
        for each in _left_by_a_restore(folder, kind_of):
            each.rename(draft / each.name)
        shutil.rmtree(draft, ignore_errors=True)
        try:
            log = extract(path, draft)
            complete_store(chain_to(path), draft)
            _write_archive(draft)
            if log and is_older(draft / STORE_NAME):
                paths.presume_logs_disk(draft / STORE_NAME, log)
            owner = log and paths.other_owner(folder / STORE_NAME, log)
            disk.sync(*draft.rglob("*"))
            if log and not owner and os.path.isfile(log):
                paths.link_of(draft / STORE_NAME).symlink_to(log)
                paths.note_logs_disk(draft / STORE_NAME)
            elif log and paths.is_unmounted(draft / STORE_NAME, log):  # so that no base starts without it
                paths.link_of(draft / STORE_NAME).symlink_to(log)
            (kind := kind_of(draft)).furnish(draft, folder, log, keeps_users)
            names = sorted(os.listdir(draft), key=lambda name: name == kind.mark)
            disk.put(draft / _MOVING_NAME, json.dumps(names).encode())
        except BaseException:
            shutil.rmtree(folder if is_new else draft, ignore_errors=True)
            raise
        for name in names:
            disk.sync(folder)
            (draft / name).rename(folder / name)
        shutil.rmtree(draft)
        disk.sync(folder, folder.parent)
    return Restored(kind.is_run, log, paths.link_of(folder / STORE_NAME).is_symlink(), owner)


def _left_by_a_restore(folder: Path, kind_of: KindOf) -> list[Path]:
    """What one that was killed had moved out of its draft. Raises FileExistsError at anything else."""
    draft, moved = folder / DRAFT_NAME, []
    if (draft / _MOVING_NAME).exists() and (draft / kind_of(draft).mark).exists():
        names = json.loads((draft / _MOVING_NAME).read_bytes())
        moved = [each for each in folder.iterdir() if each.name in names and not (draft / each.name).exists()]
    if not folder.is_dir() or set(folder.iterdir()) - {draft, *moved}:
        raise FileExistsError(f"{folder} is not empty, and a restore replaces nothing: choose a new folder")
    return moved


def _names_in(folder: Path, log: Path, kind: Kind, prefix: str = "") -> Iterator[str]:
    """Unlike `rglob`, it follows a link to a folder, and raises at what it cannot read or reach."""
    unwanted = [*kind.left_out(folder)]
    unwanted += [new for old, new in _RENAMED.items() if (folder / old).exists()]
    if folder.resolve() == log.parent:  # its disk may be mounted inside
        unwanted += [prefix + each.name for each in paths.files_of_log(log)]
    for path in sorted(folder.iterdir()):
        if LEFT_OUT.fullmatch(name := prefix + path.name) or name in unwanted:
            continue
        if path.is_dir():
            yield from _names_in(path, log, kind, f"{name}/")
        elif path.is_file():
            yield name
        elif path.is_symlink() and not path.exists():
            raise FileNotFoundError(
                f"no backup has been made, since {path} is a link to {path.resolve()}, which is not there. "
                "Mount its disk, or if that is lost for good, delete the link"
            )
