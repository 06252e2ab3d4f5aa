"""Holds a record against each promise. docs/checks.md lists them, and says where each is made.

It shares no code with the engine, and only the oracle for the truth with the verifier. Besides breaches
it counts how often each promise was put to the test, so that a record in which nothing happened cannot
pass for a good one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import StrEnum

from meshjoin.scenario.read import read_scenario
from meshjoin.verify.question import Question
from tests.outside.outages import SLACK_MS, Outages
from tests.outside.record import MISTAKEN, Event, Record, Row
from tests.outside.terms import Term, Terms
from tests.outside.truth import Fate, Match, Matches

CATCH_UP_MS = 600_000


class Promise(StrEnum):
    EXACT = "exact"
    IN_ORDER = "in order"
    NEVER_PARTIAL = "never silently partial"
    ON_TIME = "on time"
    NAMES_FAIRLY = "names only who is away"
    CAUSES = "a cause means what it says"
    NOT_LOST = "delayed, not lost"
    QUERIES_KEPT = "confirmed changes are kept"
    REPORTS_KEPT = "published reports are kept"
    STREAM = "a stream misses and repeats nothing"
    FILES = "a file says whether its window was complete"
    PLANS = "a plan or a preview is given, and changes nothing"
    REFUSALS = "refusals give a reason"
    WITHIN_BUDGET = "within memory, and no program fails"


class Check:
    def __init__(self, record: Record) -> None:
        self.breaches: dict[Promise, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self._record, self._outages = record, Outages(record)
        scenario = read_scenario(record.scenario)
        self._truth, terms = Matches(scenario, self._outages), Terms(record, scenario)
        for breach in terms.breaches:
            self._demand(False, Promise.QUERIES_KEPT, breach)
        for query_id in {report["query_id"] for report in record.reports} - terms.by_id.keys():
            self._demand(False, Promise.IN_ORDER, f"query {query_id} reports, and nobody submitted it")
        for query_id, term in terms.by_id.items():
            self._check_term(term, [report for report in record.reports if report["query_id"] == query_id])
        self._check_the_archive()
        self._check_streams()
        self._check_sheets()
        self._check_plans()
        self._check_the_rest()

    def _demand(self, kept: object, promise: Promise, otherwise: str) -> None:
        if not kept:
            self.breaches[promise].append(otherwise)

    def _check_term(self, term: Term, reports: list[Event]) -> None:
        question, owed = term.question, term.owed_starts_ms
        firsts = [report["window_start_ms"] for report in reports if report["revision"] == 0]
        unlike = sorted(set(firsts) ^ set(owed))
        self._demand(firsts == owed, Promise.IN_ORDER, f"{question.name}: not the owed windows: {unlike}")
        windows = defaultdict(list)
        for report in reports:
            windows[report["window_start_ms"]].append(report)
        matches, sources = self._truth.by_window(question, list(windows)), self._truth.sources(question)
        for start_ms, revisions in windows.items():
            self._check_order(term, revisions)
            self._check_rows(self._truth.meaning_of(question).distinct, revisions, matches[start_ms])
            self._check_naming(revisions, sources)
            self._check_causes(question, revisions)
            self.counts.update(windows=1, revisions=len(revisions) - 1)

    def _check_order(self, term: Term, revisions: list[Event]) -> None:
        first = revisions[0]
        end_ms, at_ms, where = first["window_end_ms"], first["reported_at_ms"], _where(first)
        counted = [report["revision"] for report in revisions] == list(range(len(revisions)))
        self._demand(counted, Promise.IN_ORDER, f"{where}: revisions do not count up from 0")
        whole = first["window_start_ms"] + term.question.size_ms == end_ms <= at_ms
        self._demand(whole, Promise.IN_ORDER, f"{where}: of the wrong size, or reported before its end")
        self._demand(at_ms <= self._outages.due_ms(end_ms), Promise.ON_TIME, f"{where}: came at {at_ms}")
        final = all(report["status"] != "complete" for report in revisions[:-1])
        self._demand(final, Promise.NOT_LOST, f"{where}: something follows complete")

    def _check_rows(self, distinct: bool, revisions: list[Event], matches: list[Match]) -> None:
        def bag(chosen: Iterable[Match]) -> Counter[Row]:
            rows = [match.row for match in chosen]
            return Counter(set(rows) if distinct else rows)

        true, delivered = bag(matches), Counter[Row]()
        for report in revisions:
            rows, named, where = self._record.rows.get(report["report"], []), _named(report), _where(report)
            delivered.update(rows)
            counted = (report["rows"], report["total_rows"]) == (len(rows), delivered.total())
            self._demand(counted, Promise.EXACT, f"{where}: miscounts its rows")
            honest = (report["status"] == "complete") == (not named)
            self._demand(honest, Promise.NEVER_PARTIAL, f"{where}: its status belies what is missing")
            owed = bag(m for m in matches if m.fate >= Fate.SAVED and named.isdisjoint((m.left, m.right)))
            self._demand_none(owed - delivered, Promise.NEVER_PARTIAL, f"{where}: lacks")
        self._demand_none(delivered - true, Promise.EXACT, f"{where}: has false or repeated")
        surviving = bag(match for match in matches if match.fate == Fate.SURVIVING)
        self._demand_none(surviving - delivered, Promise.NOT_LOST, f"{where}: never got")
        self.counts["rows"] += delivered.total()
        self.counts["rows that came in revisions"] += delivered.total() - revisions[0]["rows"]
        lost = bag(match for match in matches if match.fate >= Fate.SAVED) - delivered
        self.counts["rows lost with a flash, whose node is named"] += lost.total()

    def _demand_none(self, rows: Counter[Row], promise: Promise, otherwise: str) -> None:
        self._demand(not rows, promise, f"{otherwise} rows: {rows.total()}, such as {next(iter(rows), None)}")

    def _check_naming(self, revisions: list[Event], sources: set[int]) -> None:
        outages, first = self._outages, revisions[0]
        start_ms, end_ms = first["window_start_ms"], first["window_end_ms"]
        from_ms = start_ms if end_ms - start_ms > outages.deadline_ms else end_ms
        for report in revisions:
            at_ms, where = report["reported_at_ms"], _where(report)
            holed = outages.holed(start_ms, end_ms, at_ms)
            away = outages.cut_off(from_ms, max(at_ms, outages.due_ms(end_ms)))
            wronged = sorted(_named(report) - (sources & (holed | away)))
            self._demand(not wronged, Promise.NAMES_FAIRLY, f"{where}: names {wronged}")
            wronged = sorted(_named_as(report, "hole") - holed)
            self._demand(not wronged, Promise.NAMES_FAIRLY, f"{where}: finds a hole in {wronged}")
        quiet_ms = max((outage.latest_ms for outage in outages.all if outage.nodes != {0}), default=0)
        settled_ms = max(quiet_ms + CATCH_UP_MS, first["reported_at_ms"])
        for report in (revisions[-1], [r for r in revisions if r["reported_at_ms"] <= settled_ms][-1]):
            wronged = sorted(_named(report) - outages.holed(start_ms, end_ms, settled_ms))
            self._demand(not wronged, Promise.NOT_LOST, f"{_where(report)}: goes on naming {wronged}")
        self.counts["windows incomplete at first"] += bool(first["missing"])
        self.counts["windows incomplete at last"] += bool(revisions[-1]["missing"])
        self.counts["windows whose naming no outage of the base excuses"] += 0 not in away

    def _check_causes(self, question: Question, revisions: list[Event]) -> None:
        """`unreachable` takes a failure since the window began. A `hole` that could hide a match stays
        named, unless every partner in such a match is named in its place."""
        start_ms, holed = revisions[0]["window_start_ms"], set[int]()
        for report in revisions:
            away, where = self._outages.cut_off(start_ms, report["reported_at_ms"]), _where(report)
            wronged = sorted(_named_as(report, "unreachable") - away)
            self._demand(not wronged, Promise.CAUSES, f"{where}: calls {wronged} unreachable")
            for node in sorted(holed - _named(report)):
                hidden = sorted(self._truth.could_have_matched(question, start_ms, node) - _named(report))
                self._demand(
                    not hidden, Promise.CAUSES, f"{where}: drops a hole in {node}, paired with {hidden}"
                )
                self.counts["holes that a revision dropped"] += 1
            holed |= _named_as(report, "hole")
            self.counts.update(f"names as {missing['cause']}" for missing in report["missing"])

    def _check_the_archive(self) -> None:
        """Against all that was seen of it along the way."""
        reports, events, digests = self._record.reports, self._record.events, defaultdict(list)
        before = [0, *(report["report"] for report in reports)]
        gapless = all(r["follows"] == n < r["report"] for n, r in zip(before, reports, strict=False))
        self._demand(gapless, Promise.REPORTS_KEPT, "the chain of report numbers has gaps")
        for event in events["rows"]:
            digests[event["report"]].append(event["digest"])
        for number, seen in digests.items():
            self._demand(seen == seen[:1] * 2, Promise.REPORTS_KEPT, f"report {number}'s rows have changed")
        newest = 0
        for head in events["head"]:
            self._demand(head["report"] >= newest, Promise.REPORTS_KEPT, f"report {newest} went away")
            newest = head["report"]
            for report in [report for report in reports if report["report"] > newest][:1]:
                readable = report["reported_at_ms"] >= head["now_ms"] - SLACK_MS
                self._demand(readable, Promise.ON_TIME, f"{_where(report)}: not there at {head['now_ms']}")

    def _check_streams(self) -> None:
        streams = defaultdict(list)
        for event in self._record.events["report"]:
            streams[event["client"], event["only"]].append(event["report"])
        for (client, only), got in streams.items():
            expected = [report for report in self._record.reports if only in ("", report["query"])]
            self._demand(
                got == expected, Promise.STREAM, f"{client}'s {len(got)} are not the {len(expected)}"
            )
        self.counts.update({"streams": len(streams), "streamed reports": sum(map(len, streams.values()))})

    def _check_sheets(self) -> None:
        reports = {report["report"]: report for report in self._record.reports}
        for sheet in self._record.events["sheet"]:
            report = reports.get(sheet["report"], {"status": "gone", "total_rows": None})
            said = f"-{report['status']}." in sheet["name"] and set(sheet["statuses"]) <= {report["status"]}
            self._demand(said and sheet["rows"] == report["total_rows"], Promise.FILES, str(sheet))
            self.counts["windows taken as CSV"] += 1

    def _check_plans(self) -> None:
        events = self._record.events
        for plan in events["plan"]:
            proper = plan["status"] == 409 if plan["path"] == f"/queries/{MISTAKEN}/plan" else plan["planned"]
            self._demand(proper, Promise.PLANS, str(plan))
            self.counts["plans and previews"] += 1
        first, last = ({query["name"] for query in listing["queries"]} for listing in events["listing"])
        unasked = sorted(last - first - {MISTAKEN, *(order["name"] for order in events["order"])})
        self._demand(not unasked, Promise.PLANS, f"{unasked} are listed, and were never submitted")

    def _check_the_rest(self) -> None:
        events, end = self._record.events, self._record.end
        for denial in events["denial"]:
            proper = denial["status"] == denial["expected"] and denial["answer"].get("reason")
            self._demand(proper, Promise.REFUSALS, f"{denial['path']} got {denial['status']}")
        for node in end["memory"]:
            fits = node["peak_ram_bytes"] <= self._outages.settings["node"]["ram_bytes"]
            self._demand(fits, Promise.WITHIN_BUDGET, f"node {node['node']} used {node['peak_ram_bytes']}")
        self._demand(not end["failures"], Promise.WITHIN_BUDGET, end["failures"])
        self.counts.update(f"{order['verb']} orders" for order in events["order"])
        self.counts.update(f"{outage['kind']} by {outage['by']}" for outage in events["outage"])


def _named(report: Event) -> set[int]:
    return {missing["node"] for missing in report["missing"]}


def _named_as(report: Event, cause: str) -> set[int]:
    return {missing["node"] for missing in report["missing"] if missing["cause"] == cause}


def _where(report: Event) -> str:
    return (
        f"report {report['report']} ({report['query']} {report['window_start_ms'] // 1000}-"
        f"{report['window_end_ms'] // 1000} s, revision {report['revision']})"
    )
