"""What the base records as it goes: alarms' events, receivers' progress, questions and the audit log.

These things are only ever added to, so a replay takes all that the store lacks of them, and no stamp decides.
They change too often to be stamped in every commit, so they are read when `News` has changed.
"""

import json
import sqlite3

from meshjoin.alarms.receivers import RECEIVERS
from meshjoin.alarms.records import last_event
from meshjoin.alarms.told import PROGRESS, Told
from meshjoin.service.changes.audit import with_later_lines
from meshjoin.service.changes.contents import AUDIT, QUESTIONS, TOLD, Contents, Parts
from meshjoin.service.changes.questions import questions_in
from meshjoin.store.tables import state_of

_REST = "the rest"  # a part of `TOLD`. Each of the others is an event, by its number

News = dict[str, object]
"""By thing: another value whenever it has changed."""


def news_in(db: sqlite3.Connection) -> News:
    """In every turn of the loop, so it checks no table."""
    return {
        TOLD: (last_event(db), [[*map(each.get, PROGRESS)] for each in state_of(db, RECEIVERS) or ()]),
        QUESTIONS: db.execute("SELECT total FROM checksums WHERE part = 'question_records'").fetchall(),
        AUDIT: db.execute("SELECT max(line) FROM audit").fetchall(),
    }


class Records:
    def __init__(self) -> None:
        self.contents: Contents = {}
        self._news: News = {}

    def read(self, db: sqlite3.Connection) -> bool:
        """Outside any transaction. Returns whether there was news."""
        news, parts = news_in(db), dict(self.contents)
        changed = {thing for thing in news if news[thing] != self._news.get(thing)}
        if TOLD in changed:
            events, *rest = Told.of(db)
            parts[TOLD] = {str(number): row for number, row in events.items()}
            parts[TOLD] |= {_REST: json.dumps(rest).encode()} if events else {}
        if QUESTIONS in changed:
            parts[QUESTIONS] = questions_in(db)
        self.contents, self._news = {thing: each for thing, each in parts.items() if each}, news
        self.read_audit(db)
        return bool(changed)

    def read_audit(self, db: sqlite3.Connection) -> None:
        """A request's line is committed before its change, and goes to the gateways along with that."""
        if lines := with_later_lines(self.contents.get(AUDIT, {}), db):
            self.contents[AUDIT] = lines


def told_in(parts: Parts) -> Told:
    events = {int(name): row for name, row in parts.items() if name != _REST}
    return Told(events, *json.loads(parts.get(_REST, b"[]")))
