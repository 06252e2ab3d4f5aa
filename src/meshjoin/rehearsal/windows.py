"""A query's answers over a span of a record, in batches of windows that are worked out side by side."""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.together import Answers, Timed, answer_each, sensors_of, timed
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.process import MOST_IDLE_WORKERS, QueryFailed
from meshjoin.rehearsal.model import CannotRehearse
from meshjoin.rehearsal.record import Record

ROWS_AT_ONCE = 500_000
HELD_AT_ONCE = 6_000_000  # rows, each counted once for each window that holds it
WINDOWS_AT_ONCE, MOST_WINDOWS = 5_000, 2_000_000
THREADS = MOST_IDLE_WORKERS


class Windows:
    """Raises CannotRehearse. `check` is called before each step, and may raise that too."""

    def __init__(
        self,
        answerer: Answerer,
        record: Record,
        span_ms: tuple[int, int],
        check: Callable[[], None],
        spans: np.ndarray | None = None,
    ) -> None:
        """Without `spans`, it has all the windows that rest on nothing outside `span_ms`."""
        self._answerer, self._record, self._check = answerer, record, check
        self.spans = spans_of(answerer, *span_ms) if spans is None else spans
        first_ms, last_ms = answerer.reach_ms(int(self.spans[0, 0])), int(self.spans[-1, 1])
        slack_ms = max((each.query.windows.advance_ms for each in answerer.inputs.values()), default=0)
        read_ms = max(span_ms[0], first_ms - slack_ms), min(span_ms[1], last_ms + slack_ms)
        self._inputs = {
            name: Windows(each, record, read_ms, check)._as_input() for name, each in answerer.inputs.items()
        }
        periods_ms = {each.name: each.period_ms for each in sensors_of(answerer)}
        rate = sum(1 / periods_ms[s.kind] for s in record.deployment.stations if s.kind in periods_ms)
        rate += sum(len(each.at_ms) for each in self._inputs.values()) / (read_ms[1] - read_ms[0])
        windows, rate = answerer.query.windows, max(rate, 1e-12)
        most = ROWS_AT_ONCE / rate / windows.advance_ms, HELD_AT_ONCE / rate / windows.size_ms
        self._at_once = max(int(min(*most, WINDOWS_AT_ONCE)), 1)

    def answers(self) -> Iterator[Answers]:
        """In order. The next few are worked out meanwhile."""
        with ThreadPoolExecutor(THREADS) as threads:
            ahead = deque[Future[Answers]]()
            for first in range(0, len(self.spans), self._at_once):
                ahead.append(threads.submit(self._answer, self.spans[first : first + self._at_once]))
                if len(ahead) > THREADS:
                    yield ahead.popleft().result()
            while ahead:
                yield ahead.popleft().result()

    def _as_input(self) -> Timed:
        answers = Answers.joined([*self.answers()])
        for failure in answers.failures.values():
            raise self._failed(failure)
        return answers.as_input()

    def _answer(self, spans: np.ndarray) -> Answers:
        tables = dict(self._inputs)
        for table in sensors_of(self._answerer):
            readings = self._record.of_table(table.name, spans.min(), spans.max())
            tables[fold_case(table.name)] = timed(self._answerer, table, readings)
        try:
            return answer_each(self._answerer, spans, tables, self._check)
        except QueryFailed as failure:
            raise self._failed(failure) from None

    def _failed(self, failure: QueryFailed) -> CannotRehearse:
        return CannotRehearse(f"a window of {self._answerer.query.name} fails: {failure}")


def spans_of(answerer: Answerer, from_ms: int, to_ms: int, after_ms: int = 0) -> np.ndarray:
    """The windows that rest on nothing outside that span, and end after that time."""
    windows, found = answerer.query.windows, []
    if (to_ms - max(from_ms, after_ms)) // windows.advance_ms > MOST_WINDOWS:
        raise CannotRehearse(f"{answerer.query.name} has over {MOST_WINDOWS:,} windows: try a shorter span")
    start_ms = max(windows.first_from(from_ms), windows.first_ending_from(after_ms + 1))
    while start_ms < to_ms and answerer.reach_ms(start_ms) < from_ms:
        start_ms = windows.after(start_ms)
    while (end_ms := windows.end_of(start_ms)) <= to_ms:
        found.append((start_ms, end_ms))
        start_ms = windows.after(start_ms)
    if not found:
        raise CannotRehearse(f"the record has no whole window of {answerer.query.name} in that span")
    return np.array(found, np.int64)
