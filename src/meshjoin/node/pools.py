"""A node's memory as an itemised sum.

Everything that grows is charged to one pool, at its packed size, before it is kept. The pools add
up to `ram_bytes`, so a node cannot pass it. No pool holds the only copy of anything: whatever a
full pool turns away, the base can still fetch from the source's log.

    pool         holds                                              when it is full
    registers    timers, the place, the watch, the log's head       (its size is fixed)
    neighbours   link qualities, replay filter, the round's roll    the weakest or oldest is forgotten
    reassembly   packets that are partly received                   the oldest is given up
    queue        facts and packets on their way, and sent trains    those trains go, then the newcomer
    duty         this node's roles in cells, and their rolls        the duty is not installed
    tuples       a site's stored share, and a hub's routed batches  passed on, at last unjoined; unclaimed
"""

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

    @classmethod
    def of(cls, ram_bytes: int) -> "Budget":
        neighbours = min(MOST_NEIGHBOURS, ram_bytes // 6 // NEIGHBOUR_BYTES)
        rest = ram_bytes - REGISTER_BYTES - neighbours * NEIGHBOUR_BYTES
        return cls(neighbours, rest * 15 // 100, rest * 40 // 100, rest * 15 // 100, rest * 30 // 100)


class Pool:
    def __init__(self, memory: "Memory", capacity_bytes: int) -> None:
        self._memory = memory
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0

    @property
    def free_bytes(self) -> int:
        return self.capacity_bytes - self.used_bytes

    def take(self, size_bytes: int) -> bool:
        if self.used_bytes + size_bytes > self.capacity_bytes:
            return False
        self.used_bytes += size_bytes
        memory = self._memory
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
        self.neighbours = budget.neighbours
        # The neighbour tables are arrays of fixed size, so they are charged in full from the start.
        self.used_bytes = self.peak_bytes = REGISTER_BYTES + budget.neighbours * NEIGHBOUR_BYTES
        self.reassembly = Pool(self, budget.reassembly_bytes)
        self.queue = Pool(self, budget.queue_bytes)
        self.duty = Pool(self, budget.duty_bytes)
        self.tuples = Pool(self, budget.tuples_bytes)
