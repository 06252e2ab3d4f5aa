"""All that the base knows of the radio: a gateway, which it can tell three things and ask about a few more.

The gateway has the key, the link layer, the tree's root and the query plan's source. So it does whatever has
to be done within a frame's time, whether the base is there or not. `Radio` is one in the base's own process,
and `RemoteGateway` stands for one at the end of a wire. No call waits for the gateway, and what is asked may
be a little out of date. Only an `Arrival` can enter a proof.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from meshjoin.deployment import BASE
from meshjoin.net.timing import Timing
from meshjoin.node.fragments import Fragments
from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch

FETCHING_MS = 40_000  # for the plan that the mesh is running, unless it is seen to be coming


class Arrival(NamedTuple):
    """What one packet has brought."""

    facts: list[m.Fact]
    batch: Batch | None = None  # of the present plan
    reply: m.Reply | None = None  # that the facts came in
    is_detour: bool = False
    is_old: bool = False  # it has waited in the gateway's buffer, so it says nothing of the present
    gateway: int = BASE  # that has heard it, by its id


class Gateway(Protocol):
    timing: Timing

    @property
    def last_heard_ms(self) -> int:
        """When any frame last came."""

    @property
    def last_frame_ms(self) -> int:
        """When a frame for this gateway last came."""

    @property
    def batch_frame_ms(self) -> int:
        """When a frame last came of a packet so long that it can only hold a batch."""

    @property
    def heard_flood(self) -> m.Flood:
        """The latest that the neighbours know of: its stamp, and whether the links are bursty."""

    @property
    def survey_frames(self) -> list[tuple[int, int]]:
        """How long after the survey began each came, and from which node."""

    def publish(self, now_ms: int, plan: Fragments, log: bytes) -> None:
        """Spreads this query plan, and reads the children's waves by it."""

    def flood(self, now_ms: int, flood: m.Flood, segments: Sequence[m.FloodedRequest] = ()) -> None: ...

    def send(self, now_ms: int, node: int, dispatch: m.Dispatch, gateway: int = BASE) -> None:
        """To a neighbour of that gateway."""

    def revoke(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        """Spreads this change of key, which some gateway has had for so long."""

    @property
    def bulletins(self) -> tuple[bytes, ...]:
        """The change of key that it holds, if any, and then another that it has met."""

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> m.Flood:
        """With a stamp that the mesh will take for new."""

    def hello(self) -> m.Hello: ...

    def due_ms(self, end_ms: int) -> int | None:
        """Of the last child that has yet to deliver that round."""

    def is_catching_up(self, now_ms: int) -> bool:
        """It has yet to find its neighbours, or the plan that they run."""

    @property
    def is_connected(self) -> bool: ...

    @property
    def is_soliciting(self) -> bool: ...

    @property
    def log(self) -> bytes:
        """The query plan that the next one should be added to."""

    @property
    def rejected_frames(self) -> int: ...

    @property
    def repeated_frames(self) -> int: ...


Connect = Callable[[Callable[[int], bytes], Callable[[], None]], Gateway]
"""Gives a base that is starting its gateway. It takes the stored query plan by a gateway's id, and what to
call if the mesh runs another, which this store cannot have made."""


def flood_after(latest_s: int, now_ms: int, is_bursty: bool, is_thorough: bool) -> m.Flood:
    return m.Flood(max(now_ms // 1000, latest_s + 1), is_bursty, is_thorough)
