"""One rule over places that are each a node. In its windows, # matches, . is clear and ? is unknown."""

from itertools import count

from meshjoin.alarms.model import Place, Rule
from meshjoin.alarms.tracker import Tracker, Window

WINDOW_MS = 30_000
FORD, ITS_GAUGE, FAR_AWAY = 8, 9, 50


class Valley:
    def place(self, window, key):
        return Place(key={"probe": key[0]}, name=f"Ford {key[0]}", catchment="Upper Tarrow", nodes=[key[0]])

    def sources(self, window, key):
        return frozenset([key[0], ITS_GAUGE])


def window(number, mark, value=1.0, places=(FORD,)):
    """A node that is far away is always missing, and must never matter."""
    start_ms = number * WINDOW_MS
    matches = {(place,): value for place in places} if mark == "#" else {}
    silent = frozenset([FAR_AWAY, ITS_GAUGE] if mark == "?" else [FAR_AWAY])
    return Window(start_ms, start_ms + WINDOW_MS, start_ms + WINDOW_MS, matches, silent, is_final=mark != "?")


class Ford(Tracker):
    def __init__(self, name="flood", ids=None, **fields):
        rule = Rule(query="flood", place=["probe"], value="mm", **fields)
        super().__init__(name, "query", rule, Valley(), (ids or count(1)).__next__)
        self.reported = 0

    @property
    def now_ms(self):
        return self.reported * WINDOW_MS + 5_000

    def report(self, marks, **options):
        for mark in marks:
            self.reported += 1
            self.observe(self.now_ms, window(self.reported - 1, mark, **options))
        return self

    def revise(self, first, marks, **options):
        for number, mark in enumerate(marks, first):
            self.observe(self.now_ms, window(number, mark, **options), is_late=True)
        return self

    @property
    def story(self):
        return [change.type for change in self.unsaved.changes]

    @property
    def alarm(self):
        return self.unsaved.alarms[max(self.unsaved.alarms)]
