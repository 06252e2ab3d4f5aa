"""Lets another process stop a run's clock for a moment, so that a backup finds all its files at one time.

It goes by locks on two files that the run has anyway, so it needs no room on the disk, and ends with
whichever process dies. The backup asks by locking the key. The medium answers by locking the mark of its log.
"""

import fcntl
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import IO

from meshjoin.emulator.log_entries import mark_beside
from meshjoin.emulator.migrations import FOLDER_VERSION, LOG_NAME, version_of
from meshjoin.emulator.run_folder import KEY_NAME, facts_of
from meshjoin.folder_lock import FolderLock

LOOK_EVERY_S = 0.02
ANSWER_WITHIN_S = 120  # a large run may be starting, or writing its folder


def stand_still_if_asked(run: Path, is_stopping: Callable[[], bool]) -> bool:
    """For the medium, between events. Returns whether it was."""
    with suppress(FileNotFoundError), (run / KEY_NAME).open("rb") as request:
        if not _is_free(request):
            with mark_beside(run / LOG_NAME).open("rb") as answer:
                fcntl.flock(answer, fcntl.LOCK_EX)
                while not (
                    _is_free(request) or is_stopping()
                ):  # once free it is ours, until the answer is gone
                    time.sleep(LOOK_EVERY_S)
            return True
    return False


@contextmanager
def standing_still(folder: Path) -> Iterator[None]:
    """Halts an unfinished run while its files are copied. If its base has stopped, none can start meanwhile.

    Raises OSError if the run does not stand still, or not throughout."""
    with (folder / KEY_NAME).open("rb") as request:
        fcntl.flock(request, fcntl.LOCK_EX)
        give_up_s = time.monotonic() + ANSWER_WITHIN_S
        while not _has_answered(folder):
            if lock := _lock_on(folder):
                with closing(lock):
                    yield
                return
            if (facts := facts_of(folder)).get("finished", True):
                yield
                return
            if version_of(facts) != FOLDER_VERSION:
                raise OSError(
                    f"the run in {folder} is going under another version of meshjoin: stop it first"
                )
            if time.monotonic() > give_up_s:
                raise OSError(
                    f"the run in {folder} does not answer. Is its disk full? Stop it, and try again"
                )
            time.sleep(LOOK_EVERY_S)
        yield
        if not _has_answered(folder):
            raise OSError(f"the run in {folder} was stopped during the backup: try again")


def _lock_on(folder: Path) -> FolderLock | None:
    with suppress(BlockingIOError):
        return FolderLock(folder)
    return None


def _has_answered(run: Path) -> bool:
    with suppress(FileNotFoundError), mark_beside(run / LOG_NAME).open("rb") as answer:
        return not _is_free(answer)
    return False


def _is_free(file: IO[bytes]) -> bool:
    """Whether nobody else has locked the file. If so, it is now held until it is closed."""
    with suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return True
    return False
