"""Everything that is said over the air.

Upward, nodes state *facts*. A fact is true by itself, whichever route it takes and however often
it arrives, so relays may merge, repeat and reorder facts freely, and losing one only loses time.
Downward, the base gives *orders*. An order decides what is said and which way it travels.
"""

from enum import IntEnum
from typing import NamedTuple

from meshjoin.wire.band import Band
from meshjoin.wire.series import Series

NO_ROUTE = 4_095
STORED, ROUTED = 0, 1  # the two operands of a join site
QUALITY_STEPS = 16
WATCH_SERIALS = 8


class Ask(NamedTuple):
    """Answer from your log. Unless `exact`, a claim or bounds will do for readings within your band."""

    start_ms: int
    end_ms: int
    exact: bool


Runs = tuple[tuple[int, int], ...]
"""A set of slots: the first of each run and the one after its last, in order."""


class Call(NamedTuple):
    """What a rally wants of those who hear it. It needs no route down, and makes its own way back."""

    ask: Ask
    slots: Runs | None  # these sources are to answer it. To spare the air, not in every beacon
    since_s: int  # any other node that has heard no rally since this time is to say that it is alive


class Beacon(NamedTuple):
    """`cost` is the sender's distance from the base. NO_ROUTE outside the survey asks for beacons."""

    survey: bool
    cost: int
    rally_s: int = 0  # when the base last had all costs found afresh
    call: Call | None = None


class Enrol(NamedTuple):
    """To a parent: wait for me in the next round, with this many hops below me. With None: do not."""

    height: int | None


class Prod(NamedTuple):
    """To a child: your share of this round was promised, and has not come."""

    insists: bool  # send it, whenever that is, until it is acknowledged


class Forgot(NamedTuple):
    """To a child: I do not have the roster of your latest round, so name your sources in full."""


class Leg(IntEnum):
    """Where a cell's readings are on their way through its site."""

    INBOUND = 0  # from the sources to the first node of the site
    ALONG = 1  # from one node of the site to another
    MARKED = 2  # from a member of a region back to its hub
    SIFTED = 3  # from the site to the base: only those that matched


class Topic(NamedTuple):
    """Which round some claims are about. Cell 0 is the base itself."""

    end_ms: int
    round_ms: int
    cell: int = 0
    side: int = STORED
    leg: Leg = Leg.INBOUND

    @property
    def start_ms(self) -> int:
        return self.end_ms - self.round_ms


class Claim(NamedTuple):
    """One source's word on one round. Sources go by their `slot`, which neighbours nearly share.

    To the base: `series` is all its readings, or None if all lay within the band of its watch.
    In a cell: `series` is its readings that can still match, or None if there are none.
    """

    topic: Topic
    slot: int
    series: Series | None = None
    confirms: int | None = None  # the serial of a watch that the source has just taken up
    marks: int = 0  # on the way through a site: bit i is set once reading i has matched


class Logged(NamedTuple):
    """These are all of a source's readings in the span."""

    slot: int
    start_ms: int
    end_ms: int
    series: Series


class Bounded(NamedTuple):
    """All of a source's readings in the span lie within the band."""

    slot: int
    start_ms: int
    end_ms: int
    band: Band


class Hole(NamedTuple):
    """A source's log does not cover the span, and never will."""

    slot: int
    start_ms: int
    end_ms: int


class Hello(NamedTuple):
    """Whom a node hears, and how many of QUALITY_STEPS frames from each."""

    node: int
    placed: bool  # False: it holds no orders
    surveyed: bool  # False: it missed the survey, so the qualities are rough
    neighbours: tuple[tuple[int, int], ...]


class Broken(NamedTuple):
    """A neighbour acknowledged none of many tries."""

    node: int
    neighbour: int
    downward: bool


class Battery(NamedTuple):
    node: int
    level_mj: int


class Installed(NamedTuple):
    node: int
    version: int


class Alive(NamedTuple):
    node: int


Note = Logged | Bounded | Hole | Hello | Broken | Battery | Installed | Alive
Fact = Claim | Note


class Lane(IntEnum):
    """How a bundle finds its way."""

    ROUND = 0  # up the planned tree, gathering a round's claims
    TREE = 1  # up the planned tree, without waiting for anyone
    REPLY = 2  # back the way that the latest orders came
    DETOUR = 3  # toward whichever neighbour is nearest the base
    SITE = 4  # toward a cell's site, or within it


class Bundle(NamedTuple):
    lane: Lane
    facts: list[Fact]
    topic: Topic | None = None  # the wave that it belongs to, in the ROUND and SITE lanes
    last: bool = True  # the sender has nothing more for this wave
    height: int = 0  # hops behind it, at most
    climbs: int = 0  # how often a detour has had to turn away from the base
    promises: bool = False  # the sender's share of the next round will come on trust, or it will say why not


Address = int
"""A neighbour's node id, or if negative, ~i for the i-th neighbour in this node's hello from the survey."""


class Place(NamedTuple):
    parent: Address
    slot: int | None = None  # left out for a node that only moves
    introduce: bool = False  # with a slot: the base lacks this node's Hello


class Watch(NamedTuple):
    """Each round, send your readings unless all lie within `band`; then only say so.

    With no band, stay silent.
    """

    band: Band | None
    round_ms: int = 0
    serial: int = 0


class DutyPart(NamedTuple):
    version: int
    number: int
    total: int
    data: bytes


class Order(NamedTuple):
    place: Place | None = None
    watch: Watch | None = None
    ask: Ask | None = None
    duty: DutyPart | None = None
    ping: bool = False

    @property
    def wants_reply(self) -> bool:
        return bool(self.ask or self.ping)


class Branch(NamedTuple):
    """A node's own order, and the orders that it must pass on to each of some neighbours."""

    order: Order | None
    onward: dict[Address, "Branch"]

    @property
    def wants_reply(self) -> bool:
        return bool(self.order and self.order.wants_reply) or any(b.wants_reply for b in self.onward.values())

    @property
    def height(self) -> int:
        return max((branch.height + 1 for branch in self.onward.values()), default=0)


class Dispatch(NamedTuple):
    issued_ms: int  # a multiple of ISSUE_STEP_MS
    branch: Branch
    hurry: bool = False  # answers are not to wait for each other on the way back


ISSUE_STEP_MS = 100

Message = Beacon | Enrol | Prod | Forgot | Bundle | Dispatch
