"""The hosts that each lender has been given. An order holds for a lease, and is renewed half-way through."""

from collections.abc import Iterator

from meshjoin.node.lending import LEASE_MS
from meshjoin.planner.loans import Loans


class LoanBook:
    def __init__(self) -> None:
        self.hosts: Loans = {}
        self._renewed_ms = 0

    def follow(self, now_ms: int, loans: Loans) -> Iterator[int]:
        """The lenders that are owed an order. All leases are renewed together, to share dispatches."""
        before, self.hosts = self.hosts, loans
        if is_due := not before or now_ms - self._renewed_ms > LEASE_MS // 2:
            self._renewed_ms = now_ms
        return (each for each in sorted({*before, *loans}) if is_due or before.get(each) != loans.get(each))
