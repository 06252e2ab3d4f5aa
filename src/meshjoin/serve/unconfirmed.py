"""What readers are shown of the catalog while a change is in the store, and would not yet outlive it.

They are shown the catalog as it was before the oldest such change. So they never wait, not even on a full
disk, and what they have seen cannot be lost. Read the store first, and then ask here: a change that the
store showed is by then either known here, or safe.
"""

import threading
from typing import NamedTuple

from meshjoin.base.past.questions import Question
from meshjoin.base.program import Base
from meshjoin.store.store import QueryRecord, TableVersion


class _Before(NamedTuple):
    queries: list[QueryRecord]
    tables_version: int
    questions: dict[int, Question]  # by id: the unfinished and the recent
    next_question_id: int


class Unconfirmed:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._changes: dict[object, _Before] = {}  # oldest first

    def begin(self, change: object, base: Base) -> None:
        """On the base's loop, before it is made."""
        catalog, questions = base.catalog, {question.id: question for question in base.past.recent()}
        before = _Before(catalog.records, catalog.tables_version, questions, base.store.next_question_id)
        with self._lock:
            self._changes[change] = before

    def end(self, change: object, is_safe: bool) -> None:
        """If it is safe, so are all before it. If not, it has changed nothing."""
        with self._lock:
            if change in (changes := list(self._changes)):
                for ended in changes[: changes.index(change) + 1] if is_safe else [change]:
                    del self._changes[ended]

    def queries(self, stored: list[QueryRecord]) -> list[QueryRecord]:
        return before.queries if (before := self._oldest()) else stored

    def tables(self, stored: list[TableVersion]) -> list[TableVersion]:
        before = self._oldest()
        return [table for table in stored if not before or table.version <= before.tables_version]

    def questions(self, stored: list[Question]) -> list[Question]:
        if not (before := self._oldest()):
            return stored
        return [before.questions.get(each.id, each) for each in stored if each.id < before.next_question_id]

    def _oldest(self) -> _Before | None:
        with self._lock:
            return next(iter(self._changes.values()), None)
