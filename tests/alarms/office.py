"""A store with alarms and an outbox, but no mesh: the windows are those of `ford`."""

from itertools import count

from meshjoin.alarms.model import Channel
from meshjoin.alarms.outbox import Outbox
from meshjoin.alarms.records import Records
from tests.alarms.ford import Ford
from tests.serve.meshes import ORIGIN


class Office:
    def __init__(self, database):
        database.migrate()
        self.records, self._events, ids = Records(database), count(1), count(1)
        self.flood = Ford("flash_flood", ids, unit="mm", clear_after=1, instruction="Close the ford.")
        self.trickle = Ford("trickle", ids, severity="minor", clear_after=1)
        self.restart()

    def restart(self):
        self.outbox = Outbox(self.records, ORIGIN, "ab12", first_number=1)

    def channel(self, name="duty", url="http://127.0.0.1/", **settings):
        self.outbox.put_channel(self.flood.now_ms, name, Channel(url=url, **settings))

    def save(self):
        self.records.save([self.flood, self.trickle], 0, self._events)

    def write(self):
        self.save()
        self.outbox.write_due(self.flood.now_ms)

    def sent(self, name="duty"):
        """The messages that are due, as if the receiver then accepted them."""
        messages = []
        self.write()
        while waiting := self.outbox.oldest_waiting(name):
            messages.append(waiting.message)
            self.outbox.note_attempt(self.flood.now_ms, name, waiting.number, True, None)
            self.write()
        return messages
