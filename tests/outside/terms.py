"""Which text ran under which id, and over which span, going by the changes that the base confirmed.

The base says when it took each change. That is believed only if it lies between the moment when the
request was sent and the moment when it was answered.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

from meshjoin.scenario.model import Scenario, ScheduledQuery
from meshjoin.verify.question import Question, understand
from tests.outside.outages import INSTALL_MS, Outage
from tests.outside.record import FIRST_LIMIT_MM, LIMITS, Event, Record

STATE_AFTER = {
    "add": "running",
    "replace": "running",
    "resume": "running",
    "pause": "paused",
    "drop": "dropped",
}


@dataclass(eq=False)
class Term:
    """One text's time in office. Replacing or resuming a query begins a new one, and so does a new table."""

    sql: str
    question: Question
    from_ms: int
    until_ms: int
    stopped_ms: float = math.inf  # when its query was first paused or dropped
    is_dropped: bool = False

    @property
    def owed_starts_ms(self) -> list[int]:
        return list(range(self.from_ms, self.until_ms - self.question.size_ms + 1, self.question.advance_ms))

    def owed_after(self, wipe: Outage, firsts_ms: list[int], due_ms: Callable[[int], int]) -> list[int]:
        """Of the store that followed the wipe, which has reported `firsts_ms`. It goes on from the first
        window that had no report: one that was not yet due, and at the latest one that had not ended.
        A query that was dropped by the end of the wipe need not go on."""
        size_ms, from_ms = self.question.size_ms, min(firsts_ms, default=math.inf)
        open_ms = [ms for ms in self.owed_starts_ms if due_ms(ms + size_ms) >= wipe.earliest_ms]
        owed = [ms for ms in open_ms if ms >= from_ms or ms + size_ms > wipe.surely_from_ms]
        return owed[: len(firsts_ms)] if self.is_dropped and self.stopped_ms <= wipe.latest_ms else owed

    def give_way_to(self, successor: "Term") -> None:
        """It still owes the windows that start before its successor's first, so no moment is left out."""
        starts_ms = [start_ms for start_ms in self.owed_starts_ms if start_ms < successor.from_ms]
        self.until_ms = starts_ms[-1] + self.question.size_ms if starts_ms else self.from_ms


class Terms:
    def __init__(self, record: Record, scenario: Scenario) -> None:
        self.all: list[Term] = []
        self._by_id: dict[int, Term] = {}
        self.breaches: list[str] = []
        self._settings = scenario.deployment.settings
        first, last = ({query["name"]: query for query in e["queries"]} for e in record.events["listing"])
        for query in scenario.queries:
            self._begin(query.name, query.sql, first[query.name], 0, 0)
        orders = record.events["order"]
        for order in orders:
            self._follow(order)
        loads = record.events.get("table", [])
        for load in loads:
            self._follow_load(load)
        expected = first | {o["name"]: o["after"] for o in orders if o["status"] < 300}
        expected |= {query["name"]: query for load in loads for query in load["after"]}
        for name, query in expected.items():
            if _gist(query) != _gist(ended := last.get(name, {})):
                self.breaches.append(f"{name} was confirmed as {_gist(query)}, and ended as {_gist(ended)}")

    def of(self, report: Event) -> Term | None:
        return self._by_id.get(report["query_id"])

    def _first_ms(self, question: Question, submitted_ms: int) -> int:
        ready_ms = max(self._settings.warmup_ms, submitted_ms + INSTALL_MS)
        return ready_ms + -ready_ms % question.advance_ms

    def _follow(self, order: Event) -> None:
        name, verb, after = order["name"], order["verb"], order["after"]
        if order["status"] >= 300:
            self.breaches.append(f"a proper {verb} of {name} got {order['status']}: {order['answer']}")
            return
        if after.get("state") != STATE_AFTER[verb]:
            self.breaches.append(f"after a confirmed {verb}, {name} is {after.get('state')}")
            return
        if _gist(order["again"]) != _gist(after):
            self.breaches.append(f"{name} was confirmed as {_gist(after)}, and then {_gist(order['again'])}")
        earlier = [term for term in self.all if term.question.name == name]
        if STATE_AFTER[verb] == "running":
            successor = self._begin(
                name, order["sql"] or earlier[-1].sql, after, order["sent_ms"], order["answered_ms"]
            )
            if verb == "replace":
                earlier[-1].give_way_to(successor)
        else:
            self._in_time(name, after["dropped_ms"], order["sent_ms"], order["answered_ms"])
            for term in earlier:
                term.until_ms = min(term.until_ms, after["dropped_ms"])
                term.stopped_ms = min(term.stopped_ms, after["dropped_ms"])
                term.is_dropped |= verb == "drop"

    def _follow_load(self, load: Event) -> None:
        """It applies from the first window that ends two minutes later. Nobody else changes its readers."""
        if load["status"] >= 300:
            self.breaches.append(f"a proper table got {load['status']}: {load['answer']}")
            return
        for query in load["after"]:
            *_, old = (term for term in self.all if term.question.name == query["name"])
            new = self._begin(
                query["name"], old.sql, query, load["sent_ms"], load["answered_ms"], load["most_mm"]
            )
            earliest_ms = query["submitted_ms"] + INSTALL_MS - old.question.size_ms
            new.from_ms = max(old.from_ms, earliest_ms + -earliest_ms % old.question.advance_ms)
            old.give_way_to(new)
            if (stated_ms := load["answer"]["first_windows_ms"].get(query["name"])) != new.from_ms:
                self.breaches.append(
                    f"{query['name']} is said to use a table from {stated_ms}, not {new.from_ms}"
                )

    def _begin(
        self,
        name: str,
        sql: str,
        query: Event,
        sent_ms: int,
        answered_ms: int,
        most_mm: float = FIRST_LIMIT_MM,
    ) -> Term:
        question = understand(ScheduledQuery(name, sql), self._settings)
        table = f"(SELECT 'rain' AS kind, {most_mm}::DECIMAL(18,3) AS most)"
        question = replace(question, select=question.select.replace(f"JOIN {LIMITS} ", f"JOIN {table} "))
        if (query["sql"].strip(" \n;"), query["state"]) != (sql.strip(" \n;"), "running"):
            self.breaches.append(f"{question.name} is not running the text that was sent")
        self._in_time(question.name, query["submitted_ms"], sent_ms, answered_ms)
        from_ms = self._first_ms(question, query["submitted_ms"])
        term = Term(sql, question, from_ms, self._settings.duration_ms)
        self._by_id[query["query_id"]] = term
        self.all.append(term)
        return term

    def _in_time(self, name: str, taken_ms: int, sent_ms: int, answered_ms: int) -> None:
        if not sent_ms <= taken_ms <= answered_ms:
            self.breaches.append(f"a change to {name} is dated {taken_ms}, not in {sent_ms}-{answered_ms}")


def _gist(query: Event) -> list[object]:
    return [query.get(key) for key in ("query_id", "state", "sql", "submitted_ms", "dropped_ms")]
