"""Whom to wait for before passing a wave on.

A relay expects the children that spoke in the previous wave or have enrolled since, and passes the
wave on as soon as it has heard them all. For one that fails to speak, it waits a time that grows with
the height of the tree below, so that it always outwaits the relays beneath it. A wrong roll costs one
more packet or a short delay.
"""


class Roll:
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self.end_ms = 0  # of the round whose wave is passing
        self.awaited: dict[int, int] = {}  # child -> height of the tree that ends at this node
        self._spoke: dict[int, int] = {}

    @property
    def height(self) -> int:
        return max((*self.awaited.values(), *self._spoke.values()), default=0)

    @property
    def is_empty(self) -> bool:
        return not self._spoke

    def enrol(self, child: int, height: int | None) -> None:
        if height is None:
            self._spoke.pop(child, None)
        elif child in self._spoke or len(self._spoke) < self._capacity:
            self._spoke[child] = max(height + 1, self._spoke.get(child, 0))

    def begin(self, end_ms: int) -> None:
        if end_ms > self.end_ms:
            self.end_ms, self.awaited, self._spoke = end_ms, self._spoke, {}

    def heard(self, child: int, height: int, last: bool) -> None:
        self.enrol(child, height)
        if last:
            self.awaited.pop(child, None)
        elif child in self._spoke:
            self.awaited[child] = self._spoke[child]
