"""One run to a folder: whoever writes to a run folder, or deletes it, holds this lock first.

It is on the folder itself, so it covers every kind of run from its first file to its last. The kernel
releases it with the process, however that ends.
"""

import fcntl
import os
import weakref
from pathlib import Path


class FolderLock:
    def __init__(self, path: Path) -> None:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._close = weakref.finalize(self, os.close, descriptor)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_ours = os.path.samestat(os.fstat(descriptor), path.stat())  # it may just have been replaced
        except BlockingIOError:
            is_ours = False
        if not is_ours:
            self.close()
            raise BlockingIOError(f"the run in {path} is still going")

    def close(self) -> None:
        self._close()
