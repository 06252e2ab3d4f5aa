"""Works out answers while the base's loop goes on serving the radio: on threads, or in virtual time at once.

Work is queued in lanes. A lane does one piece at a time, in order, and the lanes take turns. So a query
with hundreds of windows to answer gets no more turns than a query with one. Urgent work has its turns first.

Only a few turns are taken at once, since each may need a sandbox process of its own. A piece of work that
outlasts its turn goes on, and the turn passes to the next lane. So a slow query holds up only its own lane.
After a very slow piece, a lane waits for threads that are set aside, until it has had a real try that was
quick. So queries that overrun in every window cannot take all the threads, however many they are.
Those that overrun for the first time can. Each other piece then has a brief try on a spare thread, and waits
for an ordinary one only if that is not enough.
"""

from collections.abc import Callable, Hashable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from itertools import count
from queue import PriorityQueue
from typing import Any, Protocol, TypeVar

from meshjoin.query.sandbox.process import CutShort, briefly, processor_time_s

TURNS = 2
TURN_S = 0.25  # ten times an ordinary answer
MOST_AT_ONCE = 8  # which bounds the sandbox's processes, and so its memory
SLOW_S = 5.0  # of processor time: all that admission allows one window
MOST_SLOW_AT_ONCE = 2
BRIEF_S = 0.5  # of the sandbox's processor time

T = TypeVar("T")


class Workers(Protocol):
    is_instant: bool

    def start(self, lane: Hashable, work: Callable[[], T], is_urgent: bool = False) -> Future[T]:
        """The work must touch neither the store nor anything else that the loop may change."""

    def note_try(self, lane: Hashable) -> None:
        """Called by a piece of work, unless it is quick only because it tries nothing."""

    def close(self) -> None: ...


class AtOnce:
    is_instant = True

    def start(self, lane: Hashable, work: Callable[[], T], is_urgent: bool = False) -> Future[T]:
        _fulfil(result := Future[T](), work)
        return result

    def note_try(self, lane: Hashable) -> None:
        pass

    def close(self) -> None:
        pass


class OnThreads:
    is_instant = False

    def __init__(self) -> None:
        self._turns = ThreadPoolExecutor(TURNS, "answer-turn")
        self._threads = ThreadPoolExecutor(MOST_AT_ONCE, "answer")
        self._slow_threads = ThreadPoolExecutor(MOST_SLOW_AT_ONCE, "slow-answer")
        self._spare_threads = ThreadPoolExecutor(TURNS, "brief-answer")
        self._on_threads: set[Future[Any]] = set()  # or waiting for one of the ordinary ones
        self._queue, self._numbers = PriorityQueue[tuple[bool, int, Callable[[], None]]](), count()
        self._slow: set[Hashable] = set()
        self._last: dict[Hashable, Future[Any]] = {}  # by lane
        self._prune_at = 0

    def start(self, lane: Hashable, work: Callable[[], T], is_urgent: bool = False) -> Future[T]:
        result = Future[T]()

        def timed() -> T:
            began_s = processor_time_s()
            try:
                return work()
            finally:
                if processor_time_s() - began_s > SLOW_S:
                    self._slow.add(lane)

        def in_full() -> Future[None]:
            self._on_threads.add(result)
            result.add_done_callback(self._on_threads.discard)
            return self._threads.submit(_fulfil, result, timed)

        def try_briefly() -> None:
            try:
                with briefly(BRIEF_S):
                    _fulfil(result, timed)
            except CutShort:
                in_full()

        def take_turn() -> None:
            if lane in self._slow:
                self._slow_threads.submit(_fulfil, result, timed)
            elif len(self._on_threads) < MOST_AT_ONCE:
                wait([in_full()], TURN_S)
            else:
                wait([self._spare_threads.submit(try_briefly)], TURN_S)

        def queue(_: object = None) -> None:
            self._queue.put((not is_urgent, next(self._numbers), take_turn))
            with suppress(RuntimeError):  # the base has been closed
                self._turns.submit(lambda: self._queue.get()[-1]())

        if len(self._last) > self._prune_at:
            self._last = {each: last for each, last in self._last.items() if not last.done()}
            self._prune_at = 2 * len(self._last)
        if lane in self._last:
            self._last[lane].add_done_callback(queue)
        else:
            queue()
        self._last[lane] = result
        return result

    def note_try(self, lane: Hashable) -> None:
        self._slow.discard(lane)

    def close(self) -> None:
        """What has not been started never will be."""
        self._turns.shutdown(wait=False, cancel_futures=True)
        self._slow_threads.shutdown(wait=False, cancel_futures=True)
        self._spare_threads.shutdown(wait=False, cancel_futures=True)
        self._threads.shutdown(wait=False)


def _fulfil(result: Future[T], work: Callable[[], T]) -> None:
    try:
        result.set_result(work())
    except Exception as error:  # it is raised again on the loop, by `result()`
        result.set_exception(error)
