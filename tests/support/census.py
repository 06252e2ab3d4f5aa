"""Weighs all that a node really holds, at packed size, without asking its pools.

Whatever `CHARGED_TO` does not name counts against the fixed registers. So state that grows where
nobody expected it overflows them, and state that a pool undercounts outweighs what that pool charged.
"""

from collections import Counter, deque
from itertools import accumulate, pairwise
from random import Random
from types import FunctionType, MethodType

from meshjoin.deployment import Settings
from meshjoin.emulator.flash import Chip
from meshjoin.net.pools import NEIGHBOUR_BYTES, REGISTER_BYTES, Memory, Pool
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import Timing
from meshjoin.node.fragments import Fragments
from meshjoin.node.ring import Ring
from meshjoin.wire.bits import BitReader, BitWriter, unzigzag, zigzag
from meshjoin.wire.bulletin import Identity
from meshjoin.wire.facts import write_facts
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Key, Vault
from meshjoin.wire.messages import Hello
from meshjoin.wire.model import Shape
from meshjoin.wire.series import Series

POOLS = ("reassembly", "queue", "tuples", "contexts")
CHARGED_TO = {
    "Neighbours.table": "neighbours",
    "Seal._windows": "neighbours",
    "Children._children": "neighbours",
    "_Child.context": "contexts",
    "Context._state": "contexts",
    "Digests._slabs": "contexts",
    "Round.batch": "tuples",
    "Transport._assemblies": "reassembly",
    "_Flow.packets": "queue",
    "Transport._flows": "neighbours",
    "Notes._facts": "queue",
    "Round.sent": "queue",
    "Detours._evidence": "queue",
    "Detours._news": "queue",
    "Parking._parked": "queue",
    "Flooding._segments": "queue",
    "Replies._echoes": "queue",
}
SAME_BYTES = {"_Packet.about", "_Packet.unacknowledged"}
"""A queued packet, decoded and sealed. Both follow from its bytes and its first counter."""
NOT_RAM = (
    *(Chip, Ring, Key),  # hardware, with the cipher's slots for keys
    *(Fragments, Settings, Timing, Shape, Identity, Vault),  # in flash, or charged by its size there
    *(FunctionType, MethodType, Memory, Pool),  # the program itself, and the accounts
)
RANDOM_BYTES, FLOAT_BYTES, COUNTER_BYTES = 8, 2, 4
TIME_BITS = 24


def overdrafts(node) -> dict[str, tuple[int, int]]:
    """By account: the bytes held and the bytes charged, wherever more is held, or a pool has leaked."""
    memory = node.memory
    charged = {name: getattr(memory, name).used_bytes for name in POOLS}
    charged |= {"registers": REGISTER_BYTES, "neighbours": memory.neighbours * NEIGHBOUR_BYTES}
    held = weigh(node)
    leaked = {name for name in POOLS if charged[name] and not held[name]}
    return {
        name: (held[name], most) for name, most in charged.items() if int(held[name]) > most or name in leaked
    }


def weigh(node) -> Counter[str]:
    held, seen, waiting = Counter(), {}, deque([(node, "registers")])
    with_radio = []
    while waiting or with_radio:  # those last, as most are frames that are kept somewhere else
        thing, account = waiting.popleft() if waiting else with_radio.pop()
        if isinstance(thing, int | float | None):
            held[account] += _number_bytes(thing)
        elif id(thing) not in seen and not isinstance(thing, NOT_RAM):
            seen[id(thing)] = thing  # kept, or a part that was made for weighing would pass its id on
            if isinstance(thing, bytes | str | Random | Series | Frame | Hello):
                held[account] += _packed_bytes(thing)
                continue
            for name, part in _parts(thing):
                if name == "_Flow.with_radio":
                    unqueued = (frame for frame in part if not frame.wants_ack)
                    with_radio += [(frame, "queue") for frame in unqueued]
                elif name not in SAME_BYTES:
                    is_vacant = part is None or (name == "Round.batch" and not part.covered)
                    waiting.append((part, account if is_vacant else CHARGED_TO.get(name, account)))
    return held


def _number_bytes(number) -> float:
    """As many bits as it needs, and one to say that it is there. A sparse set is a list of its members."""
    if isinstance(number, float):
        return FLOAT_BYTES
    bits = 0 if number in (None, NEVER) else abs(number).bit_length()
    return (1 + (min(bits, 16 * number.bit_count()) if bits > 64 else bits)) / 8


def _packed_bytes(thing) -> float:
    """A name, as the key of a dictionary, is not there at run time."""
    if isinstance(thing, Series):
        return thing.length / 8
    if isinstance(thing, Hello):
        write_facts(out := BitWriter(), [thing], 0)
        return out.length / 8
    if isinstance(thing, Frame):
        return len(thing.payload) + COUNTER_BYTES
    return RANDOM_BYTES if isinstance(thing, Random) else 0 if isinstance(thing, str) else len(thing)


def _parts(thing) -> list[tuple[str | None, object]]:
    if isinstance(thing, dict):
        return [(None, part) for part in (*thing, *thing.values())]
    if isinstance(thing, list | tuple | set | deque):
        return [(None, part) for part in thing]
    names = getattr(thing, "__slots__", None) or vars(thing)
    return [(f"{type(thing).__name__}.{name}", getattr(thing, name)) for name in names]


def steps(readings) -> Series:
    """The layout for which a passing tuple is charged. It is read back, so it can leave nothing out."""
    (out := BitWriter()).golomb(len(readings) - 1)
    value_bits = 32 if out.flag(max(map(zigzag, readings[0][1])) >> 16) else 16
    for column, numbers in enumerate(zip(*((ts, *values) for ts, values in readings), strict=True)):
        out.put(*((zigzag(numbers[0]), value_bits) if column else (numbers[0], TIME_BITS)))
        if rises := [later - earlier for earlier, later in pairwise(numbers)]:
            least = min(rises)
            out.flag(least < 0)
            out.put(least.bit_length(), 5)
            out.put(abs(least), least.bit_length())
            out.put(width := (max(rises) - least).bit_length(), 5)
            for rise in rises:
                out.put(rise - least, width)
    assert _read_steps(BitReader(out.bits, out.length), len(readings[0][1])) == readings
    return Series(out.bits, out.length)


def _read_steps(source, columns):
    count, value_bits, read = source.golomb(), 32 if source.flag() else 16, []
    for column in range(1 + columns):
        numbers = [unzigzag(source.take(value_bits)) if column else source.take(TIME_BITS)]
        if count:
            least, width = (-1 if source.flag() else 1) * source.take(source.take(5)), source.take(5)
            numbers += [least + source.take(width) for _ in range(count)]
        read.append(accumulate(numbers))
    return tuple((ts, tuple(values)) for ts, *values in zip(*read, strict=True))
