"""The bits of a dispatch: a tree of orders that carries its own route.

Each relay takes its own order and passes each branch on, so a path is spelt out once for all the
orders behind it, and no relay needs to remember a way down.
"""

from meshjoin.wire.band import read_band, write_band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.cadence import Cadence, unwrap
from meshjoin.wire.messages import ISSUE_STEP_MS, Ask, Branch, Dispatch, DutyPart, Order, Place, Watch

ISSUE_BITS = 11
CLOCK_SKEW_MS = 2_000
MAX_DEPTH = 200


def write_dispatch(out: BitWriter, dispatch: Dispatch, cadence: Cadence) -> None:
    out.put(dispatch.issued_ms // ISSUE_STEP_MS % (1 << ISSUE_BITS), ISSUE_BITS)
    out.flag(dispatch.hurry)
    id_bits = max(1, _largest_id(dispatch.branch).bit_length())
    out.put(id_bits - 1, 4)
    _write_branch(out, dispatch.branch, id_bits, dispatch.issued_ms // cadence.tick_ms, cadence)


def read_dispatch(source: BitReader, now_ms: int, cadence: Cadence) -> Dispatch:
    latest = (now_ms + CLOCK_SKEW_MS) // ISSUE_STEP_MS
    issued_ms = unwrap(source.take(ISSUE_BITS), ISSUE_BITS, latest) * ISSUE_STEP_MS
    hurry, id_bits = source.flag(), source.take(4) + 1
    return Dispatch(issued_ms, _read_branch(source, id_bits, issued_ms // cadence.tick_ms, cadence, 0), hurry)


def order_bits(order: Order, id_bits: int, tick: int, cadence: Cadence) -> int:
    out = BitWriter()
    _write_order(out, order, id_bits, tick, cadence)
    return out.length


def write_ask(out: BitWriter, ask: Ask, tick: int, cadence: Cadence) -> None:
    out.golomb(tick - ask.end_ms // cadence.tick_ms)
    out.golomb((ask.end_ms - ask.start_ms) // cadence.tick_ms - 1, 1)
    out.flag(ask.exact)


def read_ask(source: BitReader, tick: int, cadence: Cadence) -> Ask:
    end_ms = (tick - source.golomb()) * cadence.tick_ms
    return Ask(end_ms - (source.golomb(1) + 1) * cadence.tick_ms, end_ms, source.flag())


def _largest_id(branch: Branch) -> int:
    place = branch.order and branch.order.place
    own = max(place.slot, place.parent) if place else 0
    return max([own, *branch.onward, *map(_largest_id, branch.onward.values())])


def _write_branch(out: BitWriter, branch: Branch, id_bits: int, tick: int, cadence: Cadence) -> None:
    if out.flag(branch.order):
        assert branch.order
        _write_order(out, branch.order, id_bits, tick, cadence)
    out.put(1, len(branch.onward) + 1)
    for node, onward in branch.onward.items():
        out.put(node, id_bits)
        _write_branch(out, onward, id_bits, tick, cadence)


def _read_branch(source: BitReader, id_bits: int, tick: int, cadence: Cadence, depth: int) -> Branch:
    if depth > MAX_DEPTH:
        raise Malformed("route too long")
    order = _read_order(source, id_bits, tick, cadence) if source.flag() else None
    count = source.zeros()
    source.take(count + 1)
    onward = {
        source.take(id_bits): _read_branch(source, id_bits, tick, cadence, depth + 1) for _ in range(count)
    }
    return Branch(order, onward)


def _write_order(out: BitWriter, order: Order, id_bits: int, tick: int, cadence: Cadence) -> None:
    place, watch, ask, duty, ping = order
    out.flag(place)
    if place:
        out.put(place.slot, id_bits)
        out.put(place.parent, id_bits)
        out.flag(place.introduce)
    out.flag(watch)
    if watch:
        out.flag(watch.band is not None)
        if watch.band is not None:
            write_band(out, watch.band)
            out.put(watch.round_ms // cadence.tick_ms - 1, 2)
            out.put(watch.serial, 3)
    out.flag(ask)
    if ask:
        write_ask(out, ask, tick, cadence)
    if out.flag(duty or ping):
        out.flag(ping)
        out.flag(duty)
    if duty:
        out.golomb(duty.version, 3)
        out.golomb(duty.number)
        out.golomb(duty.total)
        out.blob(duty.data)


def _read_order(source: BitReader, id_bits: int, tick: int, cadence: Cadence) -> Order:
    place = Place(source.take(id_bits), source.take(id_bits), source.flag()) if source.flag() else None
    watch = ask = duty = None
    if source.flag():
        watch = Watch(None)
        if source.flag():
            watch = Watch(read_band(source), (source.take(2) + 1) * cadence.tick_ms, source.take(3))
    if source.flag():
        ask = read_ask(source, tick, cadence)
    ping = False
    if source.flag():
        ping = source.flag()
        if source.flag():
            duty = DutyPart(source.golomb(3), source.golomb(), source.golomb(), source.blob())
    return Order(place, watch, ask, duty, ping)
