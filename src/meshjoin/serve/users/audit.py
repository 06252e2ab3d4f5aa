"""Who changed what, and when. It is kept twice, because each copy outlives something that the other does not.

The store's copy follows the base to its standby and into backups, and is the one that the API reads. The file
in the base's folder is still there after the store has been lost, or replaced by an old backup.
"""

from datetime import UTC, datetime
from typing import Any

from sqlalchemy import select, true

from meshjoin.base.program import Base
from meshjoin.base.store import Database, StoreError
from meshjoin.base.store.schema.access import audit
from meshjoin.serve.host import Host
from meshjoin.serve.logs import Audit


class AuditLog:
    def __init__(self, host: Host, database: Database, file: Audit) -> None:
        self._host, self._database, self._file = host, database, file

    def record(self, event: str, needs_store: bool = False, **facts: Any) -> str | None:
        """Returns why it could not be recorded: in the file, or in the store if that is needed."""
        entry = {"time": datetime.now(UTC).isoformat(timespec="milliseconds"), "event": event, **facts}

        def write(base: Base, _: int) -> None:
            with base.store.transaction() as db:
                number = base.store.next_number(audit.c.number)
                db.execute(audit.insert(), {"number": number, "user_name": facts["user"], "entry": entry})

        try:
            self._host.call(write)
        except StoreError as error:
            if needs_store:
                return str(error)
        return None if self._file.record(**entry) else "the audit log cannot be written"

    def entries(self, after: int, user: str | None, limit: int) -> list[dict[str, Any]]:
        """Oldest first."""
        chosen = audit.c.number > after, audit.c.user_name == user if user else true()
        following = select(audit.c.number, audit.c.entry).where(*chosen).order_by(audit.c.number)
        return [{"number": number, **entry} for number, entry in self._database.rows(following.limit(limit))]
