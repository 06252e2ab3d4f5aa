"""The RAM that a node's MAC and clock take, before its plan and its pools get any."""

from meshjoin.deployment import Settings
from meshjoin.net.pools import SMALLEST_RAM_BYTES
from meshjoin.net.timekeeper import STATE_BYTES
from meshjoin.node.doubts import MOST_SPANS, SPAN_BYTES
from meshjoin.node.leaps import ASIDE_BYTES

CLOCK_BYTES = STATE_BYTES + MOST_SPANS * SPAN_BYTES + ASIDE_BYTES + 64  # the last are its stamps' own


def fixed_bytes(settings: Settings) -> int:
    return settings.radio.mac_bytes + CLOCK_BYTES * bool(settings.drift_ppm)


def smallest_ram_bytes(settings: Settings) -> int:
    """With which it can relay for others. A fifth of any more RAM goes to the table of neighbours."""
    return SMALLEST_RAM_BYTES + fixed_bytes(settings) * 5 // 4
