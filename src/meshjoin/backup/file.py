"""The file that holds a backup: a ZIP archive, with a list of what it should hold.

ZIP has a checksum for each member, and its directory at the end, so damage and a cut both show. The list
shows a member that has gone. A file has its name only once it has been synced and read back.
"""

import json
import os
import shutil
import socket
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path, PurePosixPath
from tempfile import mkdtemp
from typing import IO, Any, NamedTuple
from zipfile import ZIP_DEFLATED, BadZipFile, ZipFile

from meshjoin import disk
from meshjoin.folder_lock import FolderLock

VERSION = 2  # only one that follows another needs it
LIST_NAME = "meshjoin-backup.json"
BLOCK_BYTES = 1 << 16
_DAMAGE = BadZipFile, zlib.error, EOFError, KeyError, ValueError, TypeError, RuntimeError, OverflowError


class Notes(NamedTuple):
    """What a backup's `Writer` said of it."""

    noted: bytes | None = None  # one member
    follows: tuple[str, str] | None = None
    leaves_disk: bool = False


class Writer:
    def __init__(self, archive: ZipFile, scratch: Path) -> None:
        self._archive = archive
        self.scratch = scratch
        """A folder on the backup's disk, which goes once that is written."""
        self.modes: dict[str, int] = {}
        self.commit_log: str | None = None
        """Where that was, if it may outlive the folder."""
        self.follows: tuple[str, str] | None = None
        """See `chain`."""
        self.leaves_disk = False
        """Its owner says that it will be copied to another."""

    def note(self, name: str, data: bytes) -> None:
        """A member that is not extracted."""
        self._archive.writestr(name, data)

    def add(self, name: str, source: IO[bytes], size_bytes: int | None = None) -> None:
        """All of an open file, or as much as it had when its size was taken."""
        status = os.fstat(source.fileno())
        left = status.st_size if size_bytes is None else size_bytes
        with self._archive.open(name, "w", force_zip64=True) as member:
            while block := source.read(min(left, BLOCK_BYTES)):
                left -= member.write(block)
        self.modes[name] = status.st_mode & 0o777


@contextmanager
def writing(path: Path, check: Callable[[Path, Path], None] | None = None) -> Iterator[Writer]:
    """Writes a new backup, which only its owner may read, since it holds the key and the tokens.

    `check` is given the draft and a folder into which that has been extracted, and may
    forbid it by raising."""
    taken = FileExistsError(f"{path} already exists, and a backup replaces nothing: choose another name")
    if os.path.lexists(path):
        raise taken
    with _scratch_in(path.parent) as scratch:
        (draft := scratch / "draft.zip").touch(0o600)
        with ZipFile(draft, "w", ZIP_DEFLATED, compresslevel=1) as archive:
            yield (writer := Writer(archive, scratch))
            listed = {"version": 1, "modes": writer.modes, "commit_log": writer.commit_log}
            listed |= {"leaves_disk": writer.leaves_disk}
            listed |= {"version": VERSION, "follows": writer.follows} if writer.follows else {}
            archive.writestr(LIST_NAME, json.dumps(listed))
        disk.sync(draft)
        if check:
            extract(draft, scratch / "trial")
            check(draft, scratch / "trial")
        else:
            with _opened(draft) as (archive, _):
                if name := archive.testzip():
                    raise BadZipFile(f"{name} does not read back as it was written")
        try:
            path.touch(0o600, exist_ok=False)  # which only one can do. Not every disk can make a hard link
        except FileExistsError:
            raise taken from None
        try:
            draft.replace(path)
        except OSError:
            path.unlink()
            raise
    disk.sync(path.parent)


@contextmanager
def _scratch_in(folder: Path) -> Iterator[Path]:
    """It is locked before anything is put in it, so the next backup can tell one that a kill has left.

    Another machine's lock may not show on a shared disk, so each clears away only its own."""
    prefix = f".meshjoin-draft-{zlib.crc32(socket.gethostname().encode()):08x}-"
    for other in folder.glob(f"{prefix}*"):
        with suppress(OSError):
            if any(other.iterdir()):
                with closing(FolderLock(other)):
                    shutil.rmtree(other)
    scratch = Path(mkdtemp(dir=folder, prefix=prefix))
    with closing(FolderLock(scratch)):
        try:
            yield scratch
        finally:
            shutil.rmtree(scratch, ignore_errors=True)


def notes_of(path: Path, name: str) -> Notes:
    """Raises OSError."""
    with _opened(path) as (archive, listed):
        follows, noted = listed.get("follows"), archive.read(name) if name in archive.namelist() else None
        return Notes(noted, follows and (*map(str, follows),), bool(listed.get("leaves_disk")))


def extract(path: Path, folder: Path, only: str | None = None) -> Path | None:
    """Returns the writer's `commit_log`. Nothing is synced. Raises OSError, and may then leave some files."""
    with _opened(path) as (archive, listed):
        commit_log = Path(where) if (where := listed.get("commit_log")) else None
        for name, mode in ((n, mode) for n, mode in listed["modes"].items() if only in (None, n)):
            (target := folder / name).parent.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(target, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode & 0o777)
            with open(descriptor, "wb") as file, archive.open(name) as member:
                while block := member.read(BLOCK_BYTES):
                    written = file.write(block.rstrip(b"\0"))  # most of a young flash is erased
                    file.seek(len(block) - written, os.SEEK_CUR)
                file.truncate()
    return commit_log


@contextmanager
def _opened(path: Path) -> Iterator[tuple[ZipFile, dict[str, Any]]]:
    try:
        with path.open("rb") as file, ZipFile(file) as archive:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # so it is the disk that is read
            if any(member.header_offset < 0 for member in archive.infolist()):
                raise BadZipFile("its beginning is missing, or its directory is damaged")
            if LIST_NAME not in (names := set(archive.namelist())):
                raise BadZipFile(f"it lacks {LIST_NAME}")
            listed = json.loads(archive.read(LIST_NAME))
            if listed["version"] > VERSION:
                raise OSError(f"{path} is a backup of version {listed['version']}: install a newer meshjoin")
            for name in listed["modes"]:
                if name not in names:
                    raise BadZipFile(f"it lacks {name}")
                if PurePosixPath(name).is_absolute() or ".." in PurePosixPath(name).parts:
                    raise BadZipFile(f"{name} lies outside its folder")
            yield archive, listed
    except _DAMAGE as error:
        cause = "it is cut short, or is no backup" if str(error) == "File is not a zip file" else error
        raise OSError(f"{path} cannot be restored from: {cause}") from None
