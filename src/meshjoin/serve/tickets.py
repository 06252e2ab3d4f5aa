"""Keeps a change whose client has given up on it from undoing a later one, however long it was held up.

A change is sent twice. The active base answers the first with a ticket, and takes the second, which bears it,
unless it has meanwhile taken a later ticket for the same thing. So a ticket is from before its client gave
up, and whatever that client sends afterwards has a later one. No clock comes into that.
"""

import secrets
from collections import deque
from contextlib import suppress

from meshjoin.query.statements import statement_name
from meshjoin.serve.schemas import Submission

TICKET_HEADER, NO_TICKET = "meshjoin-ticket", "none"
NEEDS_TICKET = 428  # the status of an answer that brings one. Nothing has been done
REMEMBERED = 1_000  # changes. A ticket from before those is void

Thing = tuple[str, ...]


class Tickets:
    """Those of another base, or of this one before a restart, are void."""

    def __init__(self) -> None:
        self._life, self._issued, self._void = secrets.token_hex(8), 0, ""
        self._taken: deque[tuple[str, Thing]] = deque()

    def issue(self) -> str:
        """Each sorts after the one before."""
        self._issued += 1
        return self._newest

    def take(self, ticket: str, thing: Thing) -> bool:
        if not self._is_valid(ticket) or self.rivals(ticket, thing):
            return False
        self._taken.append((ticket, thing))
        if len(self._taken) > REMEMBERED:
            self._void = max(self._void, self._taken.popleft()[0])
        return True

    def rivals(self, ticket: str, thing: Thing) -> set[tuple[str, Thing]]:
        """Those that have been taken, but for which it could be."""
        later = (each for each in self._taken if each[0] >= ticket) if self._is_valid(ticket) else ()
        return {(taken, other) for taken, other in later if thing[: len(other)] == other[: len(thing)]}

    def give_back(self, ticket: str, thing: Thing) -> None:
        """Its change has not been made, and may come again."""
        with suppress(ValueError):
            self._taken.remove((ticket, thing))

    def _is_valid(self, ticket: str) -> bool:
        return max(self._life, self._void) < ticket <= self._newest

    @property
    def _newest(self) -> str:
        return f"{self._life}-{self._issued:012}"


def thing_at(path: str, body: bytes = b"") -> Thing:
    """Its kind and its name. With no name, it stands for all of its kind."""
    thing = tuple(path.lower().split("/")[3:5])
    match thing:
        case "alarms", _:
            return thing[:1]
        case "alarm-rules", name:  # which may bring a text
            return "queries", name
        case ("queries",):
            with suppress(ValueError):  # the route says what is wrong
                if named := statement_name(Submission.model_validate_json(body).sql):
                    return "queries", named.lower()
    return thing
