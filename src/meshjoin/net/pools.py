"""A node's memory as an itemised sum.

Everything that grows is charged to one pool, at its packed size, before it is kept. No pool holds the only
copy of anything: whatever a full pool turns away, the base can still fetch from the source's log.

    pool         holds                                               when it is full
    reserve      the stack, and the drivers' buffers                 (its size is fixed)
    registers    timers, the parent, the band, the log's head        (its size is fixed)
    neighbours   link estimates, replay windows, expected children   the worst or oldest is forgotten
    reassembly   packets that are partly received                    it borrows; then the oldest goes
    queue        packets, facts, and frames that wait for the radio  a packet borrows; then it is dropped
    tuples       the batch that is being joined                      it goes on, to be held further along
    contexts     the previous batch and model of a link              batches are sent in full
    plan         the query plan, decoded from its copy in flash      a longer one waits until they drain

Each pool has a limit, and so have all together. The reserve and the plan come first, so that is less than
their sum. Admission refuses a plan that would leave the others too little.
"""

from typing import NamedTuple

RESERVE_BYTES, UNRESERVED_BYTES = 8_192, 24_576
"""The default node has both. A `ram_bytes` of no more than the second is what the firmware leaves."""
REGISTER_BYTES = 320
NEIGHBOUR_BYTES = 40
MOST_NEIGHBOURS = 64
SMALL_RAM_BYTES, SMALLEST_RAM_BYTES = 2_048, 1_280
POOL_PERCENTS = (15, 40, 20, 25)  # of the rest: reassembly, queue, tuples and contexts
SMALL_POOL_PERCENTS = (15, 70, 15, 0)  # a small node can do without contexts, but not without a queue
WORKING_BYTES = 512, 4_096  # the bounds of what a plan must leave the pools: a third of their own room


class Budget(NamedTuple):
    """The size of each pool. The planner and admission use the same sums."""

    neighbours: int  # a count
    reassembly_bytes: int
    queue_bytes: int
    tuples_bytes: int
    contexts_bytes: int

    @property
    def model_bytes(self) -> int:
        """Of one link, with the readings that it keeps. The children's together take more."""
        return self.contexts_bytes * 2 // 5

    @classmethod
    def of(cls, ram_bytes: int) -> "Budget":
        neighbours = min(MOST_NEIGHBOURS, ram_bytes // 5 // NEIGHBOUR_BYTES)
        rest = ram_bytes - REGISTER_BYTES - neighbours * NEIGHBOUR_BYTES
        percents = SMALL_POOL_PERCENTS if ram_bytes < SMALL_RAM_BYTES else POOL_PERCENTS
        return cls(neighbours, *(rest * percent // 100 for percent in percents))


def reserve_bytes(ram_bytes: int) -> int:
    return min(max(ram_bytes - UNRESERVED_BYTES, 0), RESERVE_BYTES)


def plan_ram_bytes(ram_bytes: int, fixed_bytes: int) -> int:
    """The longest query plan that a node has room for, beside what its MAC and its clock take."""
    pools_bytes = sum(Budget.of(ram_bytes)[1:]) - reserve_bytes(ram_bytes) - fixed_bytes
    return max(pools_bytes - min(max(pools_bytes // 3, WORKING_BYTES[0]), WORKING_BYTES[1]), 0)


class Pool:
    def __init__(self, memory: "Memory", capacity_bytes: int) -> None:
        self._memory = memory
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0

    @property
    def room_bytes(self) -> int:
        """Without borrowing. The plan and the other pools may leave it less than its own limit does."""
        return min(self.capacity_bytes - self.used_bytes, self._memory.limit_bytes - self._memory.used_bytes)

    def take(self, size_bytes: int, may_borrow: bool = False) -> bool:
        """It can borrow only what the other pools are not using, and grow to 1.5 times the queue at most."""
        memory = self._memory
        most_bytes = memory.queue.capacity_bytes * 3 // 2 if may_borrow else self.capacity_bytes
        if size_bytes > min(most_bytes - self.used_bytes, memory.limit_bytes - memory.used_bytes):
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
    def __init__(self, ram_bytes: int, fixed_bytes: int = 0) -> None:
        budget = Budget.of(ram_bytes)
        self.ram_bytes, self.neighbours = ram_bytes, budget.neighbours
        # The neighbour tables are arrays of fixed size, so they are charged in full from the start.
        tables_bytes = REGISTER_BYTES + budget.neighbours * NEIGHBOUR_BYTES
        self.used_bytes = self.peak_bytes = fixed_bytes + tables_bytes + reserve_bytes(ram_bytes)
        self._longest_plan_bytes = plan_ram_bytes(ram_bytes, fixed_bytes)
        self.plan_bytes, self.limit_bytes = 0, ram_bytes
        self.reassembly, self.queue, self.tuples, self.contexts = (Pool(self, size) for size in budget[1:])

    @property
    def is_awaited_by_plan(self) -> bool:
        return self.limit_bytes < self.ram_bytes

    def make_room_for_plan(self, size_bytes: int) -> bool:
        """Sets its room aside. False while the pools have yet to give that back."""
        if size_bytes <= self._longest_plan_bytes:
            self.limit_bytes = self.ram_bytes - max(size_bytes - self.plan_bytes, 0)
            return size_bytes <= self.plan_bytes or self.used_bytes <= self.limit_bytes
        return True  # it would wait for ever

    def hold_plan(self, size_bytes: int) -> None:
        """The pools have that much less from now on. If it has no room, the peak shows the overflow."""
        self.used_bytes += size_bytes - self.plan_bytes
        self.limit_bytes = self.ram_bytes
        self.plan_bytes, self.peak_bytes = size_bytes, max(self.peak_bytes, self.used_bytes)
