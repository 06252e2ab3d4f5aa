"""Looks after the two copies in the background, lest one be found damaged only when the other is lost."""

import logging
import threading
import time
import weakref
from typing import Protocol

from meshjoin.store.errors import StoreError, UnreadableStore

LOOK_EVERY_S = 0.25  # for a file that has been deleted, replaced or written to
LEAST_REST_S = 5.0  # between two readings of both copies whole
REST = 100  # times as long as the last reading took, so it has a hundredth of a core

logger = logging.getLogger(__name__)


class Scrubbed(Protocol):
    def repair(self) -> None: ...

    def scrub(self) -> None: ...


def start_scrubber(copies: Scrubbed, closed: threading.Event) -> None:
    threading.Thread(target=_run, args=[weakref.ref(copies), closed], name="scrubber", daemon=True).start()


def _run(reference: "weakref.ref[Scrubbed]", closed: threading.Event) -> None:
    """What it cannot repair, the base finds too at its next commit."""
    due_s, trouble = time.monotonic() + LEAST_REST_S, ""
    while not closed.wait(LEAST_REST_S if trouble else LOOK_EVERY_S) and (copies := reference()):
        try:
            copies.repair()
            if (began_s := time.monotonic()) >= due_s:
                copies.scrub()
                due_s = time.monotonic() + max(LEAST_REST_S, REST * (time.monotonic() - began_s))
            trouble = ""
        except (StoreError, UnreadableStore) as error:
            if trouble != (trouble := str(error)):
                logger.warning("%s.", trouble)
        except Exception as error:  # such as a lack of memory. Nothing else would find silent damage
            if trouble != (trouble := repr(error)):
                logger.exception("The scan of the store has failed, and will be tried again.")
        del copies
