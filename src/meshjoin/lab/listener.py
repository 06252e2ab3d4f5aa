"""Reads the messages out of the frames on the air, as someone with the key could.

It has a link layer of its own for each addressee, and misses no frame. So it reads every message that
was sent in full, once, whether or not the addressee heard it.
"""

from collections.abc import Callable
from random import Random

from meshjoin.deployment import Settings
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.review.overheard_keys import OverheardKeys
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.messages import Message

RAM_BYTES = 1 << 20


def listen(simulation: Simulation, settings: Settings, on_message: Callable[[Frame, Message], None]) -> None:
    """It calls back as a message's last frame goes out for the first time, before anyone has heard it."""
    ears: dict[int, Transport] = {}
    keys = OverheardKeys(simulation.master)

    def on_frame(frame: Frame) -> None:
        if keys.hear(frame):
            return
        now_ms, node = simulation.now_ms, frame.src if frame.dst == BROADCAST else frame.dst
        if node not in ears:
            ears[node] = Transport(node, settings, keys.ring, Outbox(), Memory(RAM_BYTES), Random(0))
        if data := ears[node].on_frame(now_ms, frame):
            on_message(frame, ears[node].decode(now_ms, frame, data))

    simulation.eavesdrop(on_frame)
