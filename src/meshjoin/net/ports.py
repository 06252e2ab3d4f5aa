"""The seam between a program (a node's or the base's) and whatever drives it.

A program does no I/O and reads no clock. The driver calls it with events, in time order, and after
each call takes the frames from `outbox` and notes `wake_at_ms`. A node has one more event, `on_sample`.
"""

from typing import Protocol

from meshjoin.wire.frame import Frame

NEVER = 1 << 61  # compiled code holds less than 2**62 in a word


class Flash(Protocol):
    """Bytes that survive a power cut once synced. Bytes never written read as zero."""

    def read(self, offset: int, length: int) -> bytes: ...

    def write(self, offset: int, data: bytes) -> None: ...

    def sync(self) -> None: ...


class Mac(Protocol):
    """Medium access: all that the stack knows of the radio. It answers through `on_sent` and `on_frame`."""

    def transmit(self, frame: Frame) -> None:
        """Makes one attempt, whenever the channel allows. Retrying is the link layer's business.

        A frame for OWN_RADIO only gives it the keys for acknowledgements, and is not reported."""


class Outbox(list[Frame]):
    """A `Mac` whose frames wait until the driver takes them."""

    transmit = list.append


class Program(Protocol):
    outbox: Outbox
    """Frames to hand to the radio. The driver empties it."""

    wake_at_ms: int
    """When `on_timer` is next due, or NEVER. It may be in the past, which means at once."""

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        """`battery_mj` is what the fuel gauge shows. An early or needless call does no harm."""

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        """A frame was heard. If it `wants_ack`, the radio has acknowledged it, if it has its key."""

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        """The radio is done with the frame for `dst`, after one attempt or none (it was off).

        There is one call for each frame. Frames for one `dst` go out, and are reported, in order.
        A broadcast, or a frame that wants no acknowledgement, is never `acked`.
        """
