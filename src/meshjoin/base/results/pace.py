"""How long the loop takes to get through the unreported windows, where one turn is not enough for them."""

MOST_TURNS = 12  # in a row, in which nothing else is done. Without repair, each round would lack more
REMEMBERED_MS = 300_000


class Pace:
    def __init__(self) -> None:
        self.lead_ms = 0
        """How much sooner windows must fall due, so that the last of them is still on time."""
        self._turns = self._began_ms = self._noted_ms = 0

    @property
    def has_the_loop(self) -> bool:
        return self._turns % MOST_TURNS > 0

    def note_turn(self, now_ms: int, has_more: bool) -> None:
        self._began_ms = self._began_ms if self._turns else now_ms
        self._turns = self._turns + 1 if has_more else 0
        lead_ms = 2 * (now_ms - self._began_ms)
        if lead_ms >= self.lead_ms or now_ms - self._noted_ms > REMEMBERED_MS:
            self.lead_ms, self._noted_ms = max(lead_ms, self.lead_ms // 2), now_ms
