"""What the parent has been told to expect: the round of the next wave, and how long after its end it is due.

A wave may go without acknowledgements only if the parent expects it, and so will NACK it if it is lost. Each
wave carries the promise of the next. An `Enrol` message is spent only when that promise no longer holds.
"""

from dataclasses import dataclass

from meshjoin.net.children import Children
from meshjoin.net.coalescing import deliver_coalesced
from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.wire.messages import DUE_STEP_MS, Enrol

SETTLING_EXCHANGES = 3  # after a change, for others that may be changing too
MOVING_EXCHANGES = 4  # for a dispatch to go down one level, and an enrolment to come back
SLOW_TREE_MS, SLOW_LEVELS = 20_000, 24  # when a wave is due so late, and the levels that may yet lie above it


@dataclass(slots=True)
class Told:
    parent: int
    end_ms: int
    due_ms: int
    promised: tuple[int, int] | None = None  # in the latest wave, if that is how it was told


class Enrolment:
    def __init__(self, transport: Transport, children: Children, now_ms: int) -> None:
        self.told: Told | None = None
        self.review_at_ms = NEVER
        self.parent_heard_ms, self.unheard_frames = now_ms, 0
        self._transport, self._children = transport, children
        self._held_until_ms = 0
        self._handed_ms = NEVER  # when the radio was given the wave that it is still sending
        self._sending_ms = transport.timing.try_ms

    def note_contact(self, now_ms: int) -> None:
        """The parent has spoken, or is about to be given up unless it acknowledges something."""
        self.parent_heard_ms, self.unheard_frames = now_ms, 0

    def review_soon(self, now_ms: int) -> None:
        settled_ms = now_ms + SETTLING_EXCHANGES * self._transport.timing.exchange_ms
        self.review_at_ms = max(min(self.review_at_ms, settled_ms), self._held_until_ms)

    def hold(self, now_ms: int, levels: int, end_ms: int) -> None:
        """Until so many levels below have enrolled, or nearly until the round ends. Otherwise each level of a
        new route would have all above it enrol again."""
        wait_ms = min(
            levels * MOVING_EXCHANGES * self._transport.timing.exchange_ms, (end_ms - now_ms) * 2 // 3
        )
        self._held_until_ms = now_ms + wait_ms
        self.review_soon(now_ms)

    def due_ms(self, now_ms: int, end_ms: int) -> int:
        """After the last child, with time to recover its frames twice, and what sending has lately taken.

        Past SLOW_TREE_MS a level adds only its least, so that no slow tree counts as far as a loop."""
        children_ms, timing = self._children.due_ms(end_ms), self._transport.timing
        ready_ms = (
            0 if children_ms is None else children_ms + max(2 * timing.exchange_ms, self._sending_ms * 2 // 3)
        )
        ready_ms += timing.exchange_ms * self._transport.is_bursty(now_ms)
        if children_ms is not None and self._transport.meets_bursts(now_ms):
            ready_ms += self._transport.bursts.slack_ms
        due_ms = ready_ms + self._sending_ms + timing.try_ms // 2
        due_ms = min(due_ms, max(SLOW_TREE_MS, (children_ms or 0) + self._least_level_ms - DUE_STEP_MS))
        return (due_ms // DUE_STEP_MS + 1) * DUE_STEP_MS

    def is_in_a_loop(self, due_ms: int) -> bool:
        """Round a loop of parents, each node is due after the one before for ever."""
        return due_ms > SLOW_TREE_MS + SLOW_LEVELS * self._least_level_ms

    @property
    def _least_level_ms(self) -> int:
        """Just enough for the parent to be told of it."""
        return 2 * self._transport.timing.exchange_ms + 2 * DUE_STEP_MS

    def expecting(self, parent: int, end_ms: int) -> Told | None:
        """What that parent was told, if it expects a wave of that round."""
        told = self.told
        return told if told and (told.parent, told.end_ms) == (parent, end_ms) else None

    def due_to_promise_ms(self, now_ms: int, end_ms: int, told: Told | None) -> int:
        """The old time stands if it is only a little generous, because an unchanged promise is not sent."""
        due_ms = self.due_ms(now_ms, end_ms)
        if told and 0 <= told.due_ms - due_ms <= self._transport.timing.exchange_ms:
            return told.due_ms
        return due_ms

    def update(self, now_ms: int, parent: int | None, end_ms: int, due_ms: int) -> None:
        """Tells the old and the new parent what has changed since the last promise."""
        transport, told = self._transport, self.told
        if told and (told.parent != parent or end_ms == NEVER):
            if not transport.neighbours.has_failed(now_ms, told.parent):
                transport.deliver(now_ms, told.parent, Enrol(None))
            self.told = told = None
        if parent is None or end_ms == NEVER or transport.neighbours.has_failed(now_ms, parent):
            return
        if not told or told.end_ms != end_ms or due_ms > told.due_ms + 2 * transport.timing.exchange_ms:
            if not deliver_coalesced(transport, now_ms, parent, Enrol(end_ms, due_ms)):
                return  # so a wave that the parent does not expect is acknowledged
            promised = told.promised if told and told.end_ms == end_ms else None
            self.told = Told(parent, end_ms, due_ms, promised)
            self.note_contact(now_ms)

    def repeat(self, now_ms: int, parent: int) -> None:
        told = self.told
        self.note_contact(now_ms)
        enrol = Enrol(told.end_ms, told.due_ms) if told else Enrol(None)
        deliver_coalesced(self._transport, now_ms, parent, enrol)

    def start_sending(self, now_ms: int, frames: int = 1) -> None:
        self._handed_ms = now_ms
        self.unheard_frames += frames

    def finish_sending(self, now_ms: int, longest_ms: int) -> None:
        """The estimate rises faster than it falls."""
        if self._handed_ms == NEVER:
            return
        took_ms, self._handed_ms = min(now_ms - self._handed_ms, longest_ms), NEVER
        if took_ms > self._sending_ms:
            self._sending_ms = (took_ms + self._sending_ms) // 2
        else:
            self._sending_ms = (took_ms + 3 * self._sending_ms) // 4
