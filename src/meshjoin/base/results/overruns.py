"""Keeps a query that overruns in every window from falling behind without end.

Each window that waits holds its readings in memory, so such a query would in the end exhaust the base. Once
it is far behind, some of its windows are failed untried. The longer its run of overruns, the more are passed
over between two tries, until it keeps pace. One window that does not overrun ends that. Those that were
passed over are tried later, a few at a time, as revisions.

Once a later version of the query is waiting behind it, one overrun is enough for all the rest to be passed
over.
"""

from dataclasses import dataclass

MOST_BEHIND = 40  # windows
LEAST_IN_A_ROW = 3
PASSED_OVER = "it was not tried, as the windows before it had used up the query's share of the base"


@dataclass
class Overruns:
    """Of one query's first reports, which are answered one at a time."""

    advance_ms: int
    newest_ms: int = 0  # the start of the last window that is waiting
    in_a_row: int = 0
    passed_over: int = 0  # since the last try
    is_in_the_way: bool = False  # of a later version's reports

    @property
    def makes_way(self) -> bool:
        return self.is_in_the_way and self.in_a_row > 0

    def passes_over(self, start_ms: int) -> bool:
        is_behind = self.newest_ms - start_ms > MOST_BEHIND * self.advance_ms
        if is_behind and self.in_a_row >= LEAST_IN_A_ROW and self.passed_over < self.in_a_row:
            self.passed_over += 1
            return True
        return self.makes_way

    def note_try(self, has_overrun: bool) -> None:
        self.in_a_row, self.passed_over = self.in_a_row + 1 if has_overrun else 0, 0
