"""How an answer says that its change has taken effect, but would not outlive the base's disk."""

import logging
from collections.abc import Callable

import httpx

UNSAVED_HEADER = "meshjoin-unsaved"  # it gives the reason, in words

AwaitCopy = Callable[[str, str], str | None]
"""Takes the method and the path of a request that has been carried out. Waits until its change is saved, and
gives the reason if that takes too long."""

log = logging.getLogger("meshjoin.client")


class UnsavedNotes:
    unsaved: str | None = None
    """Why the last change that this client made is not saved yet, if it is not. It is logged too."""

    def _note_unsaved(self, response: httpx.Response) -> None:
        if response.request.method != "GET" and response.is_success:
            self.unsaved = response.headers.get(UNSAVED_HEADER)
            if self.unsaved:
                log.warning("Not saved yet: %s.", self.unsaved)
