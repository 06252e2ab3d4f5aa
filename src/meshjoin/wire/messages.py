"""Everything that crosses the air, as values. `codec` turns them into bytes.

Nodes state *facts*, each true whichever way it travels and however often it arrives. A fact names its
node by id and its span by time, so it needs no plan to be understood. The base gives *orders*.
"""

from typing import NamedTuple

from meshjoin.deployment import Values
from meshjoin.wire.band import Band
from meshjoin.wire.lapses import Lapses
from meshjoin.wire.series import Series

QUALITY_STEPS = 16
"""A link's quality is sent as the number of frames in so many that it delivers."""
COST_STEPS = 4
"""A route's cost is sent in such fractions of an expected transmission."""
NO_ROUTE = 1_023
ZONE_BITS = 7
"""Of a zone's number. It is 0 in a mesh of one zone, and for a node that has yet to be told."""
ALL_HOSTS = b"\0"  # when a flood needs more than its frame could name
DUE_STEP_MS = 40
STAMP_STEP_MS = 10
READINGS, DIGESTS = 1, 2
"""What a request asks for, or both: a span's readings; the digests and subtotals of the windows that end in
it."""


class Logged(NamedTuple):
    """These are all the source's readings in the span."""

    node: int
    start_ms: int
    end_ms: int
    series: Series


class Bounded(NamedTuple):
    """All its readings in the span lie within the band."""

    node: int
    start_ms: int
    end_ms: int
    band: Band


class Hole(NamedTuple):
    """Its log has nothing from one record to the next. It was only frozen, unless it `rebooted`, which
    stands for all that may have lost readings: also a damaged record, and an overwritten past."""

    node: int
    start_ms: int
    end_ms: int
    rebooted: bool
    is_spoilt: bool = False  # it is one of those two, so the loss may have come long after its end


class Doubt(NamedTuple):
    """Its stamps in that span may be out by so much, which is whole seconds."""

    node: int
    start_ms: int
    end_ms: int
    bound_ms: int


class Undated(NamedTuple):
    """In place of a hole: its log has readings of that span, which wait for a `Verdict` to be dated."""

    node: int
    start_ms: int
    end_ms: int


class Hello(NamedTuple):
    """Whom it hears, and how well. Counts from the `surveyed` start-up say nothing of the other direction."""

    node: int
    surveyed: bool
    heard: tuple[tuple[int, int], ...]


class Unplaced(NamedTuple):
    """It has no parent: it has just booted, or its route leads in a circle."""

    node: int


class Placed(NamedTuple):
    """The dispatch of parents that was issued then has come as far as this node."""

    node: int
    issued_ms: int


class Broken(NamedTuple):
    """The neighbour does not acknowledge. A `pinged` one was tried for several times as long."""

    node: int
    neighbour: int
    pinged: bool = False


class Degraded(NamedTuple):
    """The link to its parent now delivers only this many frames of QUALITY_STEPS."""

    node: int
    neighbour: int
    quality: int


class Burst(NamedTuple):
    """One of its links has come back after a silence for which it would be given up on calm links."""

    node: int


class Keyed(NamedTuple):
    """It accepts only the group key that this `proof` is of: see `wire.keyring`."""

    node: int
    proof: int


class Battery(NamedTuple):
    node: int
    level_mj: int


class Present(NamedTuple):
    """These sources, by their numbers in that zone's directory, are in reach. The node is any of them.

    In answer to a roll call, it also says that they have no `Status` to tell."""

    node: int
    sources: int
    zone: int = 0


class Alive(NamedTuple):
    """It is running, and so is its sensor, if it has one. It needs no follower."""

    node: int


class Status(NamedTuple):
    """What its sensor has lately measured, or None if it has stopped."""

    node: int
    values: Values | None


class Confirm(NamedTuple):
    """From the round that ends at `end_ms` on, it uses the band that was issued in that second."""

    node: int
    issued_ms: int
    end_ms: int


class Packed(NamedTuple):
    """A batch that needs no other to be read, in a plan with this checksum. Its `node` coded it."""

    node: int
    end_ms: int
    checksum: int
    data: bytes
    is_copy: bool = False  # it was sent once before, and that may have arrived too


class Subtotal(NamedTuple):
    """A source's own result in a fragment of one table, over a part of a window that its log covers.

    The row is as in a batch's totals, `(1,)` for a flag, and empty if no reading passed."""

    node: int
    start_ms: int
    end_ms: int
    checksum: int  # of the plan
    fragment: int
    row: tuple[int, ...]
    lapses: Lapses = ()


class Subtotals(NamedTuple):
    """The same for every window in the span, each of which the log covers whole: see `wire.panes`."""

    node: int
    start_ms: int
    end_ms: int
    checksum: int
    fragment: int
    data: bytes
    lapses: Lapses = ()


class Digested(NamedTuple):
    """A source's digests of the rolling windows that end in the rounds of this span: see `node.digests`."""

    node: int
    start_ms: int
    end_ms: int
    checksum: int  # of the plan
    data: bytes


Evidence = Packed | Logged | Bounded | Hole | Digested | Subtotals | Undated
"""The facts that a window waits for."""

Fact = (
    Logged
    | Bounded
    | Hole
    | Hello
    | Unplaced
    | Broken
    | Degraded
    | Battery
    | Present
    | Alive
    | Status
    | Burst
    | Confirm
    | Packed
    | Placed
    | Subtotal
    | Subtotals
    | Digested
    | Doubt
    | Keyed
    | Undated
)


class Wave(NamedTuple):
    """A node's share of a round, for its parent, which it promises again after so many rounds (or 0).

    It is either `packed`, or `relative` to the batch before. Then it names its round by the low bits of its
    number, and `promise` is None if neither the step nor the due time has changed.
    """

    promise: tuple[int, int] | None  # rounds, and how long after the round's end it is due
    notes: list[Fact]
    packed: Packed | None
    relative: tuple[int, int, int] | None = None  # round's number, and the batch's bits and their count
    zone: int = 0  # the sender's, if the parent is of another


class Enrol(NamedTuple):
    """Expect this child in the round that ends then, so long after its end. With None, stop expecting it."""

    end_ms: int | None
    due_ms: int = 0


class Nack(NamedTuple):
    """The child's wave is overdue. These frames of it have come."""

    received: int


class Poll(NamedTuple):
    """Send the wave with acknowledgements. If `packed`, the parent lacks the batch before."""

    packed: bool


class Upward(NamedTuple):
    """Facts for the parent outside a wave: a batch that is late or too large, or a dormant node's notes."""

    hops: int
    facts: list[Fact]


class Detour(NamedTuple):
    """Facts on any way toward the base, from a node with this cost, after so many failures and turns back."""

    cost: int
    setbacks: int
    facts: list[Fact]


class Alert(NamedTuple):
    """This relay has failed: its children should look to their rounds."""

    node: int


class Wake(NamedTuple):
    """A partner has passed its predicate: speak in every round from now on."""


class Survey(NamedTuple):
    """One of the beacons that are counted at start-up. The last few say whom the sender has heard."""

    heard: tuple[tuple[int, int], ...] | None
    is_cut_short: bool = False


class Solicit(NamedTuple):
    """Asks one neighbour, or all of them, for a beacon."""

    has_route: bool = False


class Version(NamedTuple):
    """Of the query plan. The later stamp wins."""

    stamp_s: int
    size_bytes: int
    checksum: int
    zone: int = 0


class Flood(NamedTuple):
    """A new version of the gradient. With a `roll_call`, every node answers, those of that cost first."""

    stamp_s: int
    is_bursty: bool = False  # the links, from now on
    is_thorough: bool = True  # or a node that has heard it from enough neighbours keeps quiet
    roll_call: int = 0  # the highest cost in the mesh, in whole transmissions
    hellos_over_s: int = 0  # if it is set, the answer is a hello, at some time within it
    is_replay: bool = False  # a node whose parent is gone sends its latest wave another way
    serial: int = 0  # its low bits. A node that has missed the one before says that it is back
    zone: int = 0  # whose nodes it is for, or 0 for all
    hosts: bytes = b""  # the other zones that carry it there

    def is_hosted_by(self, zone: int) -> bool:
        return zone not in (0, self.zone) and (zone in self.hosts or self.hosts == ALL_HOSTS)


class Beacon(NamedTuple):
    cost: int
    flood: Flood
    version: Version
    tail: bytes = b""  # of the plan, if that is all that has just been added to it
    hailed: int | None = None  # a node that the sender hears, and that may not hear it


class Fetch(NamedTuple):
    """Broadcast these chunks of the plan: a bit for each, from the `first` on."""

    first: int
    chunks: int
    zone: int = 0


class Chunk(NamedTuple):
    stamp_s: int  # its low bits
    number: int
    data: bytes
    zone: int = 0


FRAGMENT_CHECK_BITS = 16


class FragmentName(NamedTuple):
    """Of any fragment in a node's plan, whether or not it still runs."""

    number: int
    check: int  # the low bits of the checksum of the plan that would run it `alone`


class Verdict(NamedTuple):
    """On the `Undated` span that has this end."""

    end_ms: int
    may_date: bool


class Request(NamedTuple):
    """Send the readings of the span, unless they all lie within the band.

    A source that has the `fragment` sends its subtotals or digests of that in their place."""

    start_ms: int
    end_ms: int
    band: Band
    asks: int = READINGS
    fragment: FragmentName | None = None
    verdict: Verdict | None = None


class FloodedRequest(NamedTuple):
    """One segment of a request that takes every working route at once. The answers come by detours.

    With no bands at all, it asks for the batches of the round that is its span. If that is empty too, it
    asks only who is there."""

    cost: int
    flood: Flood
    number: int
    start_ms: int
    end_ms: int
    bands: tuple[Band | None, ...]  # by table, or None if none of its sources is named
    sources: int  # a bit for each, by its number in the directory
    farthest: int = 0  # with no bands: the highest cost of those named, in whole transmissions
    asks: int = READINGS

    @property
    def is_for_presence(self) -> bool:
        return not self.bands and self.start_ms == self.end_ms


class Order(NamedTuple):
    """Each part states a whole value, so an order may be repeated. None leaves a thing as it is."""

    parent: int | None = None
    awake: bool | None = None
    band: Band | None = None
    request: Request | None = None
    ping: bool = False
    introduce: bool = False

    @property
    def wants_reply(self) -> bool:
        return bool(self.request or self.ping or self.introduce)

    @property
    def misses_times(self) -> bool:
        """The readings that it requests did come, but untimed."""
        return bool(self.request and self.ping)


class Branch(NamedTuple):
    """A source route in the shape of a tree: this node's order, and the branches by their first node."""

    order: Order | None
    onward: dict[int, "Branch"]
    zone: int = 0  # this node's, which is how it learns that
    is_crossing: bool = False  # the node before it is of another

    @property
    def wants_reply(self) -> bool:
        return bool(self.order and self.order.wants_reply) or any(b.wants_reply for b in self.onward.values())

    @property
    def height(self) -> int:
        return max((branch.height + 1 for branch in self.onward.values()), default=0)


class Dispatch(NamedTuple):
    """`issued_ms` names it. If it `is_ping`, the last hop of each route is tried for longer."""

    issued_ms: int
    plan_check: int  # the low bits of the plan's checksum
    is_ping: bool
    branch: Branch
    zone: int = 0  # of that plan
    parcels: tuple[bytes, ...] = ()  # a beacon and chunks of it, for each node of that zone on the way


class Reply(NamedTuple):
    """Facts on their way back along a dispatch's route."""

    issued_ms: int
    last: bool
    facts: list[Fact]


Message = (
    Wave | Enrol | Nack | Poll | Upward | Detour | Alert | Wake | Survey | Solicit | Beacon | Fetch | Chunk
    | Dispatch | Reply | FloodedRequest
)  # fmt: skip
