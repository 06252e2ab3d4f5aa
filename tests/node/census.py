"""Weighs all that a node really holds, at packed size, without asking its pools.

Whatever `CHARGED_TO` does not name counts against the fixed registers. So state that grows where
nobody expected it overflows them, and state that a pool undercounts outweighs what that pool charged.
"""

from collections import Counter, deque
from random import Random

from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.slots import runs_bits

from meshjoin.emulator.flash import Chip
from meshjoin.net.pools import NEIGHBOUR_BYTES, REGISTER_BYTES, Memory, Pool
from meshjoin.net.ports import NEVER
from meshjoin.node.log import _Ring
from meshjoin.wire.messages import Call, Topic
from meshjoin.wire.series import Series

CHARGED_TO = {
    "Neighbours._table": "neighbours",
    "Neighbours._listed": "neighbours",
    "Seal._latest": "neighbours",
    "Relay.roll": "neighbours",
    "Trust._expected": "neighbours",
    "Relay._repliers": "neighbours",
    "Assembly._partials": "reassembly",
    "Link._flows": "queue",
    "Rosters._rosters": "queue",
    "Link._kept": "queue",
    "Call.slots": "queue",
    "Relay._waiting": "queue",
    "Cells._parts": "duty",
    "Cells._roles": "duty",
    "Cells._feed_at_ms": "duty",
    "Cells._shares": "duty",
    "Relay._rolls": "duty",
    "Relay._toward_site": "duty",
    "Share._stored": "tuples",
    "Share._probing": "tuples",
    "Share._gathered": "tuples",
}
NOT_RAM = (Chip, _Ring, Cadence, AESCCM, Memory, Pool)  # hardware, settings, and the accounts themselves
RANDOM_BYTES = 8


def overdrafts(node) -> dict[str, tuple[int, int]]:
    """By account: the bytes held and the bytes charged, wherever more is held."""
    memory = node.memory
    charged = {name: getattr(memory, name).used_bytes for name in ("reassembly", "queue", "duty", "tuples")}
    charged |= {"registers": REGISTER_BYTES, "neighbours": memory.neighbours * NEIGHBOUR_BYTES}
    return {name: (held, charged[name]) for name, held in weigh(node).items() if int(held) > charged[name]}


def weigh(node) -> Counter[str]:
    held, seen, waiting = Counter(), set(), deque([(node, "registers")])
    while waiting:
        thing, account = waiting.popleft()
        if isinstance(thing, int | float | None):
            held[account] += _number_bytes(thing)
        elif id(thing) not in seen and not isinstance(thing, NOT_RAM):
            seen.add(id(thing))
            if isinstance(thing, bytes | str | Random | Series | Topic):
                held[account] += _packed_bytes(thing)
            else:
                waiting += ((part, CHARGED_TO.get(name, account)) for name, part in _parts(thing))
    return held


def _number_bytes(number) -> float:
    """As many bits as it needs, and one to say that it is there."""
    return (1 + (0 if number in (None, NEVER) else int(abs(number)).bit_length())) / 8


def _packed_bytes(thing) -> float:
    if isinstance(thing, Series):
        return thing.length / 8
    return RANDOM_BYTES if isinstance(thing, Random) else 2 if isinstance(thing, Topic) else len(thing)


def _parts(thing) -> list[tuple[str | None, object]]:
    if isinstance(thing, dict):
        return [(None, part) for part in (*thing, *thing.values())]
    if isinstance(thing, Call):
        packed = bytes(runs_bits(thing.slots) // 8) if thing.slots else b""
        return [(None, thing.ask), (None, thing.since_s), ("Call.slots", packed)]
    if isinstance(thing, list | tuple | set | deque):
        return [(None, part) for part in thing]
    names = getattr(thing, "__slots__", None) or vars(thing)
    return [(f"{type(thing).__name__}.{name}", getattr(thing, name)) for name in names]
