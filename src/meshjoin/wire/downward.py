"""The bits of a dispatch: a tree of orders that carries its own route.

Each relay takes its own order and passes each branch on, so a path is spelt out once for all the
orders behind it, and no relay needs to remember a way down. Most of a dispatch is that path, so a
neighbour goes by its place in the relay's hello where it can. Orders repeat each other a good deal,
so an ask, a round's length and a band's bounds are spelt out only the first time.
"""

from meshjoin.deployment import VALUE_MAX, VALUE_MIN
from meshjoin.wire.band import Band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.cadence import Cadence, unwrap
from meshjoin.wire.messages import (
    ISSUE_STEP_MS,
    Address,
    Ask,
    Branch,
    Dispatch,
    DutyPart,
    Order,
    Place,
    Watch,
)
from meshjoin.wire.series import MAX_COLUMNS

ISSUE_BITS = 11
CLOCK_SKEW_MS = 2_000
MAX_DEPTH = 200
NAME_ORDER = 9
# Four bits give a place in the hello, or one of these.
_FURTHER_DOWN, _NODE_ID = 14, 15


def write_dispatch(out: BitWriter, dispatch: Dispatch, cadence: Cadence) -> None:
    out.put(dispatch.issued_ms // ISSUE_STEP_MS % (1 << ISSUE_BITS), ISSUE_BITS)
    out.flag(dispatch.hurry)
    OrderWriter(out, dispatch.issued_ms, cadence).branch(dispatch.branch)


def read_dispatch(source: BitReader, now_ms: int, cadence: Cadence) -> Dispatch:
    latest = (now_ms + CLOCK_SKEW_MS) // ISSUE_STEP_MS
    issued_ms, hurry = unwrap(source.take(ISSUE_BITS), ISSUE_BITS, latest) * ISSUE_STEP_MS, source.flag()
    return Dispatch(issued_ms, _OrderReader(source, issued_ms, cadence).branch(0), hurry)


def write_ask(out: BitWriter, ask: Ask, tick: int, cadence: Cadence) -> None:
    out.golomb(tick - ask.end_ms // cadence.tick_ms)
    out.golomb((ask.end_ms - ask.start_ms) // cadence.tick_ms - 1, 1)
    out.flag(ask.exact)


def read_ask(source: BitReader, tick: int, cadence: Cadence) -> Ask:
    end_ms = (tick - source.golomb()) * cadence.tick_ms
    return Ask(end_ms - (source.golomb(1) + 1) * cadence.tick_ms, end_ms, source.flag())


class _Said:
    """What one dispatch has said so far."""

    def __init__(self, issued_ms: int, cadence: Cadence) -> None:
        self._cadence = cadence
        self._tick = issued_ms // cadence.tick_ms
        self._ask: Ask | None = None
        self._round_ms = 0
        self._bounds: list[int] = []


class OrderWriter(_Said):
    def __init__(self, out: BitWriter, issued_ms: int, cadence: Cadence) -> None:
        super().__init__(issued_ms, cadence)
        self.out = out

    def branch(self, branch: Branch) -> None:
        out = self.out
        if not out.flag(branch.order is None and len(branch.onward) == 1):
            if out.flag(branch.order) and branch.order:
                self.order(branch.order)
            out.put(1, len(branch.onward) + 1)
        for address, onward in branch.onward.items():
            self._address(address)
            self.branch(onward)

    def order(self, order: Order) -> None:
        out, (place, watch, ask, duty, ping) = self.out, order
        if out.flag(watch) and watch:
            self._watch(watch)
        if out.flag(ask) and ask and not out.flag(ask == self._ask):
            write_ask(out, ask, self._tick, self._cadence)
            self._ask = ask
        if not out.flag(place or duty or ping):
            return
        if out.flag(place) and place:
            self._address(place.parent)
            if out.flag(place.slot is not None):
                out.golomb(place.slot or 0, NAME_ORDER)
                out.flag(place.introduce)
        out.flag(ping)
        if out.flag(duty) and duty:
            out.golomb(duty.version, 3)
            out.golomb(duty.number)
            out.golomb(duty.total)
            out.blob(duty.data)

    def _address(self, address: Address) -> None:
        if address >= 0:
            self.out.put(_NODE_ID, 4)
            self.out.golomb(address, NAME_ORDER)
            return
        self.out.put(min(~address, _FURTHER_DOWN), 4)
        if ~address >= _FURTHER_DOWN:
            self.out.golomb(~address - _FURTHER_DOWN, 2)

    def _watch(self, watch: Watch) -> None:
        out = self.out
        if not out.flag(watch.band is not None):
            return
        if not out.flag(watch.round_ms == self._round_ms):
            out.put(watch.round_ms // self._cadence.tick_ms - 1, 2)
            self._round_ms = watch.round_ms
        out.golomb(watch.serial, 1)
        out.golomb(len(watch.band or ()), 1)
        for low, high in watch.band or ():
            if out.flag(low != VALUE_MIN) and not self._is_known(low):
                out.signed(low, 9)
            if out.flag(high != VALUE_MAX) and not self._is_known(high):
                out.signed(high, 9) if low == VALUE_MIN else out.golomb(high - low, 6)

    def _is_known(self, bound: int) -> bool:
        """If so, this writes which it is."""
        bounds = self._bounds
        if bounds and self.out.flag(bound in bounds):
            self.out.put(bounds.index(bound), (len(bounds) - 1).bit_length())
            return True
        bounds.append(bound)
        return False


class _OrderReader(_Said):
    def __init__(self, source: BitReader, issued_ms: int, cadence: Cadence) -> None:
        super().__init__(issued_ms, cadence)
        self._source = source

    def branch(self, depth: int) -> Branch:
        source, order, count = self._source, None, 1
        if depth > MAX_DEPTH:
            raise Malformed("route too long")
        if not source.flag():
            order = self._order() if source.flag() else None
            count = source.zeros()
            source.take(count + 1)
        return Branch(order, {self._address(): self.branch(depth + 1) for _ in range(count)})

    def _order(self) -> Order:
        source, ask, place, duty = self._source, None, None, None
        watch = self._watch() if source.flag() else None
        if source.flag():
            ask = self._ask = self._ask if source.flag() else read_ask(source, self._tick, self._cadence)
        if not source.flag():
            return Order(None, watch, ask)
        if source.flag():
            place = Place(self._address())
            if source.flag():
                place = place._replace(slot=source.golomb(NAME_ORDER), introduce=source.flag())
        ping = source.flag()
        if source.flag():
            duty = DutyPart(source.golomb(3), source.golomb(), source.golomb(), source.blob())
        return Order(place, watch, ask, duty, ping)

    def _address(self) -> Address:
        code = self._source.take(4)
        if code == _NODE_ID:
            return self._source.golomb(NAME_ORDER)
        return ~(code + (self._source.golomb(2) if code == _FURTHER_DOWN else 0))

    def _watch(self) -> Watch:
        source = self._source
        if not source.flag():
            return Watch(None)
        if not source.flag():
            self._round_ms = (source.take(2) + 1) * self._cadence.tick_ms
        if not self._round_ms:
            raise Malformed("a watch with no round")
        serial = source.golomb(1)
        return Watch(self._band(), self._round_ms, serial)

    def _band(self) -> Band:
        source, band = self._source, []
        for _ in range(source.count(1, MAX_COLUMNS)):
            low = self._bound(None) if source.flag() else VALUE_MIN
            band.append((low, self._bound(None if low == VALUE_MIN else low) if source.flag() else VALUE_MAX))
        return tuple(band)

    def _bound(self, above: int | None) -> int:
        source, bounds = self._source, self._bounds
        if not (bounds and source.flag()):
            bounds.append(source.signed(9) if above is None else above + source.golomb(6))
            return bounds[-1]
        if (index := source.take((len(bounds) - 1).bit_length())) >= len(bounds):
            raise Malformed("no such bound")
        if above is not None and bounds[index] < above:
            raise Malformed("a band that ends below its start")
        return bounds[index]
