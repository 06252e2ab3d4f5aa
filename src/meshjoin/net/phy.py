"""All that a sampled MAC knows of its radio."""

from typing import Protocol

from meshjoin.wire.frame import Frame


class Phy(Protocol):
    """A radio, and the clock that it runs by. It calls the MAC's `on_alarm`, `on_energy` and `on_quiet`."""

    def now_us(self) -> int:
        """By a timer that is never corrected. All times are by this, but for phases."""

    def lead_us(self) -> int:
        """By which the mesh's time is ahead of that timer, as the node reckons it."""

    def has_time(self) -> bool:
        """`on_clock` is called when this changes."""

    def set_alarm(self, at_us: int) -> None:
        """Replaces the last."""

    def sample(self, channel: int, phase_us: int, period_us: int, until_us: int) -> None:
        """Has it sample that channel by itself while it rests. If it senses energy, it stays on."""

    def rest(self, channel: int | None) -> None:
        """Asleep, or listening on a channel."""

    def listen(self, channel: int) -> int:
        """Returns from when it does."""

    def is_busy(self) -> bool:
        """Whether it senses energy on its channel."""

    def send(self, channel: int, preamble_us: int, frame: Frame | None) -> int:
        """Returns when that ends."""

    def acknowledge(self, frame: Frame) -> int:
        """Returns when that ends."""
