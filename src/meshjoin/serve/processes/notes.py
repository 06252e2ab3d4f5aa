"""How an API process tells the base's, which alone keeps the cursors, how far its clients have got."""

from concurrent.futures import Future

from meshjoin.serve.backend import Backend
from meshjoin.serve.cursors import EVERY_QUERY, ClientCursors, Reader
from meshjoin.serve.processes.line import Handlers


def note_taking(backend: Backend, cursors: ClientCursors, streams: set[str]) -> Handlers:
    """`streams` are those that this process has open."""

    def can_be_read(query: str) -> bool:
        """A query may be submitted after its reader has come."""
        if query == EVERY_QUERY or cursors.knows(query) or cursors.has_room_for(query):
            return True
        return any(query.lower() == each.name.lower() for each in backend.queries())

    def note_said(query: str, after: int, reader: Reader) -> None:
        if can_be_read(query):
            cursors.note_time(backend.host.now_ms)
            cursors.note_said(query, after, reader)

    def note_glance(query: str) -> bool:
        if is_noted := can_be_read(query):
            cursors.note_glance(query)
        return is_noted

    def note_opened(stream: str, query: str, after: int, reader: Reader) -> Future[None]:
        streams.add(stream)
        cursors.note_opened(stream, query, after, reader)
        return cursors.next_save

    def note_closed(stream: str) -> None:
        streams.remove(stream)
        cursors.note_closed(stream)

    return {
        "time": lambda: backend.host.now_ms,
        "said": note_said,
        "glanced": note_glance,
        "left": cursors.note_left,
        "opened": note_opened,
        "closed": note_closed,
    }
