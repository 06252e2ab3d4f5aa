"""A node's memory as an itemised sum.

Everything that grows is charged to one pool, at its packed size, before it is kept, and nothing is
granted that would take the sum past `ram_bytes`. Most nodes are no site and have little duty, so the
two pools of traffic borrow what those leave unused. No pool holds the only copy of anything: whatever
a full pool turns away, the base can still fetch from the source's log.

    pool         holds                                              when it is full
    registers    timers, the place, the watch, the log's head       (its size is fixed)
    neighbours   link qualities, replay filter, the round's roll    the weakest or oldest is forgotten
    reassembly   packets that are partly received                   the oldest is given up
    queue        facts, packets, rosters, a call, and sent trains   those trains go, then the newcomer
    duty         this node's roles in cells, and their rolls        the duty is not installed
    tuples       a site's stored share, and a hub's routed batches  passed on, at last unjoined; unclaimed
"""

from collections.abc import Callable
from typing import NamedTuple

REGISTER_BYTES = 192
NEIGHBOUR_BYTES = 24
MOST_NEIGHBOURS = 72
SMALLEST_RAM_BYTES = 1_024


class Budget(NamedTuple):
    """The size of each pool. The planner and admission use the same sums."""

    neighbours: int  # a count
    reassembly_bytes: int
    queue_bytes: int
    duty_bytes: int
    tuples_bytes: int

    @property
    def relay_bytes(self) -> int:
        """The queue of a node that has no duty, with what it can borrow."""
        return self.queue_bytes + self.duty_bytes + self.tuples_bytes

    @classmethod
    def of(cls, ram_bytes: int) -> "Budget":
        neighbours = min(MOST_NEIGHBOURS, ram_bytes // 6 // NEIGHBOUR_BYTES)
        rest = ram_bytes - REGISTER_BYTES - neighbours * NEIGHBOUR_BYTES
        return cls(neighbours, rest * 15 // 100, rest * 40 // 100, rest * 15 // 100, rest * 30 // 100)


class Pool:
    def __init__(self, memory: "Memory", capacity_bytes: int, borrows: bool) -> None:
        self._memory = memory
        self._borrows = borrows
        self.capacity_bytes = capacity_bytes
        self.is_reserved = borrows  # whether the others must leave its unused part alone
        self.used_bytes = 0

    def take(self, size_bytes: int) -> bool:
        memory, is_within = self._memory, self.used_bytes + size_bytes <= self.capacity_bytes
        if not (is_within or self._borrows):
            return False
        while memory.used_bytes + size_bytes > (
            memory.ram_bytes if is_within and self.is_reserved else memory.unreserved_bytes(self)
        ):
            if not memory.shed():
                return False
        self.used_bytes += size_bytes
        memory.used_bytes += size_bytes
        if memory.used_bytes > memory.peak_bytes:
            memory.peak_bytes = memory.used_bytes
        return True

    def give_back(self, size_bytes: int) -> None:
        self.used_bytes -= size_bytes
        self._memory.used_bytes -= size_bytes


class Memory:
    def __init__(self, ram_bytes: int) -> None:
        budget = Budget.of(ram_bytes)
        self.ram_bytes = ram_bytes
        self.neighbours = budget.neighbours
        # The neighbour tables are arrays of fixed size, so they are charged in full from the start.
        self.used_bytes = self.peak_bytes = REGISTER_BYTES + budget.neighbours * NEIGHBOUR_BYTES
        self.reassembly = Pool(self, budget.reassembly_bytes, borrows=True)
        self.queue = Pool(self, budget.queue_bytes, borrows=True)
        self.duty = Pool(self, budget.duty_bytes, borrows=False)
        self.tuples = Pool(self, budget.tuples_bytes, borrows=False)
        self.pools = (self.reassembly, self.queue, self.duty, self.tuples)
        self.shed: Callable[[], bool] = lambda: False
        """Frees something that is kept only in case it is wanted. False if there is nothing left to free."""

    def unreserved_bytes(self, asking: Pool) -> int:
        """The RAM, less what the other pools have a right to and are not using."""
        others = (pool for pool in self.pools if pool.is_reserved and pool is not asking)
        return self.ram_bytes - sum(max(0, pool.capacity_bytes - pool.used_bytes) for pool in others)
