"""The windows in memory whose latest report is not their last, and which source each of them waits for."""

from collections.abc import Iterable

from meshjoin.base.results.examiner import Examiner, Standing, Window


class Incomplete:
    def __init__(self, examiner: Examiner, windows: Iterable[Window]) -> None:
        self._examiner = examiner
        self.open = dict.fromkeys(windows)
        self.unrevised = dict(self.open)  # those whose evidence has changed since their latest report
        self.waiting_for: dict[int, dict[Window, None]] = {}  # by station
        self._indexed: set[Window] = set()  # all of those

    def has_news(self, window: Window) -> bool:
        return not window.is_judged or self._examiner.has_news(window, list(window.needs))

    def judge(self, window: Window, standing: Standing) -> None:
        """Finds the window's unsettled pairs, unless nothing has been heard from any source in them."""
        if not window.is_answering and self._examiner.has_news(window, window.involved):
            self.index(window, is_waiting=False)
            self._examiner.find_needs(window, standing)
            self.index(window, is_waiting=window in self.open)

    def index(self, window: Window, is_waiting: bool) -> None:
        waiting_for = self.waiting_for
        if is_waiting:
            self._indexed.add(window)
            for station in window.needs:
                waiting_for.setdefault(station, {})[window] = None
        elif window in self._indexed:
            self._indexed.remove(window)
            for station in window.needs:
                del (windows := waiting_for[station])[window]
                if not windows:
                    del waiting_for[station]
