"""Questions about the past go with the journal as they were asked. One that is lost is answered again."""

import json
import sqlite3

from meshjoin.alarms.model import LAST_NUMBER
from meshjoin.base.program import Base
from meshjoin.service.changes.contents import Contents, ContentsReader, Parts
from meshjoin.service.changes.versions import Versions
from meshjoin.store.tables import catalog_copy

MOST_QUESTIONS = 500  # the latest
OTHER_TABLES = "it was lost with the base's store, and so were the tables that it read: ask it again"


def questions_in(db: sqlite3.Connection) -> Parts:
    rows = sorted(catalog_copy(db, after_table=LAST_NUMBER).questions)[-MOST_QUESTIONS:]
    return {str(number): record.encode() for number, _, record, _ in rows}


def put_questions(base: Base, now_ms: int, questions: Parts, theirs: Contents) -> None:
    """Inside a transaction, once the tables have come back."""
    store, floor, news = base.store, base.store.floor.question, []
    for record in map(json.loads, questions.values()):
        own = store.question(record["id"])
        is_cancelled = own and own["state"] == "waiting" and record["state"] == "cancelled"
        news += [record] * bool(is_cancelled or (not own and record["id"] > floor))
    if not news:
        return
    then, now = Versions(theirs), Versions(store.read(ContentsReader().read))
    for record in news:
        bound = record["asked"]["sql"], record["tables_version"]
        if record["state"] == "waiting" and {*then.read_by(*bound)} != {*now.read_by(*bound)}:
            record |= {"state": "failed", "failure": OTHER_TABLES, "ended_ms": now_ms}
        store.put_question(record["id"], record["state"] == "waiting", record, None)
