"""Whom to wait for before passing a wave on, and for how long.

A relay expects the children that spoke in the previous wave or have enrolled since, and passes the
wave on as soon as it has heard them all. For one that fails to speak, it waits somewhat longer than
waves have lately taken. Waves take longer nearer the base, so a relay outwaits the relays beneath it.
A wrong roll costs one more packet or a short delay.
"""

from meshjoin.wire.cadence import Cadence

SLOWER = 1.3  # than the last wave, that this one may be
FRAMES_PER_HOP = 1.5  # at least, for a branch that has just grown
LONGEST_GRACE_MS = 3_000
BURSTY_FRAMES = 3
BURSTY_FRAMES_PER_HOP = 1


class Roll:
    def __init__(self, capacity: int, cadence: Cadence) -> None:
        self._capacity = capacity
        self._cadence = cadence
        self.end_ms = 0  # of the round whose wave is passing
        self.awaited: dict[int, int] = {}  # child -> height of the tree that ends at this node
        self._spoke: dict[int, int] = {}
        self._usual_ms: int | None = None  # from the start of a wave to its last child
        self._took_ms: int | None = None  # the same for this wave, once it is known

    @property
    def height(self) -> int:
        return max((*self.awaited.values(), *self._spoke.values()), default=0)

    @property
    def is_empty(self) -> bool:
        return not self._spoke

    def patience_ms(self, on_trust: bool) -> int:
        """From the start of the wave. Where frames go `on_trust`, a loss is not noticed until it is due."""
        cadence, height = self._cadence, self.height
        if cadence.is_bursty:  # any child may be seconds late, and the others should not wait for it
            hops = max(self.awaited.values(), default=0)
            return int((BURSTY_FRAMES + BURSTY_FRAMES_PER_HOP * hops) * cadence.frame_ms)
        if self._usual_ms is None:
            return cadence.patience_ms(height)
        due_ms = on_trust * min(cadence.due_ms(height - 1), cadence.latest_due_ms)
        expected_ms = max(SLOWER * self._usual_ms, FRAMES_PER_HOP * height * cadence.frame_ms, due_ms)
        return min(int(expected_ms) + cadence.patience_ms(0), cadence.patience_ms(2 * height))

    @property
    def grace_ms(self) -> int:
        """Beyond that, for children that have shown that they are alive."""
        return min(self._cadence.patience_ms(self.height // 2), LONGEST_GRACE_MS)

    def enrol(self, child: int, height: int | None) -> None:
        """With no height, the child has nothing to say, or is gone."""
        if height is None:
            self._spoke.pop(child, None)
            self.awaited.pop(child, None)
        elif child in self._spoke or len(self._spoke) < self._capacity:
            self._spoke[child] = max(height + 1, self._spoke.get(child, 0))

    def begin(self, end_ms: int) -> None:
        if end_ms <= self.end_ms:
            return
        if self._took_ms is not None:
            # One slow wave may only mean that someone below was waiting for a dead child.
            most_ms = (
                self._took_ms
                if self._usual_ms is None
                else int(SLOWER * self._usual_ms) + self._cadence.frame_ms
            )
            self._usual_ms = min(self._took_ms, most_ms)
        self.end_ms, self.awaited, self._spoke, self._took_ms = end_ms, self._spoke, {}, None

    def heard(self, child: int, height: int, last: bool, after_ms: int) -> None:
        self.enrol(child, height)
        if last and self.awaited.pop(child, 0):
            self._took_ms = after_ms
        elif not last and child in self._spoke:
            self.awaited[child] = self._spoke[child]
