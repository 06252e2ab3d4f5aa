"""Copies the folder of a run that this process has read."""

import gc
import shutil


def copy_of_run(run, to, **options):
    """A reader that has been dropped closes the store only when it is collected, and SQLite then removes the
    store's log. That must not happen in the middle of the copy."""
    gc.collect()
    return shutil.copytree(run, to, **options)
