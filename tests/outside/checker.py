"""Holds a record against each promise. docs/promise-list.md lists them, and says where each is made.

It shares no code with the engine, and only the oracle for the truth with the verifier. Besides breaches
it counts how often each promise was put to the test, so that a record in which nothing happened cannot
pass for a good one.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from enum import StrEnum
from itertools import pairwise, takewhile

from meshjoin.scenario.read import read_scenario
from meshjoin.verify.question import Question
from meshjoin.verify.record import Gap
from meshjoin.verify.values import beyond
from tests.outside.outages import SLACK_MS, Outage, Outages
from tests.outside.record import MISTAKEN, Event, Record, Row
from tests.outside.terms import Term, Terms
from tests.outside.truth import Answers, Fate, Match, Matches
from tests.outside.wipes import missed_in_silence, rows_differ, told_twice, unannounced

NEAR_MS = 60_000  # beyond a gap in a log and a period, that a summary may leave out
CATCH_UP_MS = 600_000


class Promise(StrEnum):
    EXACT = "exact"
    IN_ORDER = "in order"
    NEVER_PARTIAL = "never silently partial"
    ON_TIME = "on time"
    NAMES_FAIRLY = "names only who is away"
    CAUSES = "a cause means what it says"
    NOT_LOST = "delayed, not lost"
    SAVED = "saved"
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
        self._truth, self._answers = Matches(scenario, self._outages), Answers(scenario, record.saved)
        self._terms, self._lost = Terms(record, scenario), record.lost_reports
        for breach in self._terms.breaches:
            self._demand(False, Promise.QUERIES_KEPT, breach)
        unsaved = self._truth.wrongly_saved(record.saved)
        self._demand(not unsaved, Promise.SAVED, f"{len(unsaved)} readings, such as {unsaved[:3]}")
        for history in record.lost_histories():
            self._outages = Outages(record, as_of_ms=history[-1]["reported_at_ms"])
            self._check_history(history, is_final=False)
        self._outages = Outages(record)
        self._check_history(record.reports, is_final=True)
        self._check_epochs()
        self._check_repeats()
        self._check_the_archive()
        self._check_streams()
        self._check_sheets()
        self._check_plans()
        self._check_the_rest()

    def _demand(self, kept: object, promise: Promise, otherwise: str) -> None:
        if not kept:
            self.breaches[promise].append(otherwise)

    def _check_history(self, reports: list[Event], is_final: bool) -> None:
        """What a store held before it was lost must have been right, but need not have been finished."""
        by_term = defaultdict(list)
        for report in reports:
            by_term[self._terms.of(report)].append(report)
        for query_id in {report["query_id"] for report in by_term[None]}:
            self._demand(False, Promise.IN_ORDER, f"query {query_id} reports, and nobody submitted it")
        wipe = self._outages.last_wipe(math.inf if is_final else reports[-1]["reported_at_ms"])
        for term in self._terms.all:
            self._check_term(term, by_term[term], wipe, is_final)

    def _check_term(self, term: Term, reports: list[Event], wipe: Outage | None, is_final: bool) -> None:
        question = term.question
        firsts = [report["window_start_ms"] for report in reports if report["revision"] == 0]
        owed = term.owed_after(wipe, firsts, self._outages.due_ms) if wipe else term.owed_starts_ms
        if not is_final:
            owed = owed[: len(firsts)]
        unlike = sorted(set(firsts) ^ set(owed))
        self._demand(firsts == owed, Promise.IN_ORDER, f"{question.name}: not the owed windows: {unlike}")
        windows = defaultdict(list)
        for report in reports:
            windows[report["window_start_ms"]].append(report)
        starts_ms = [ms for ms, each in windows.items() if is_final or each[-1]["report"] in self._lost]
        meaning, sources = self._truth.meaning_of(question), self._truth.sources(question)
        matches = self._truth.by_window(question, starts_ms) if starts_ms and not meaning.is_summary else {}
        for start_ms in starts_ms:
            revisions = windows[start_ms]
            fetched = list(takewhile(lambda r: is_final or r["report"] in self._record.rows, revisions))
            self._check_order(term, revisions)
            if meaning.is_summary:
                self._check_answers(question, fetched)
            elif fetched:
                self._check_rows(meaning.distinct, fetched, matches[start_ms], is_final)
            self._check_naming(revisions, sources)
            self._check_causes(question, revisions)
            if is_final:
                self._check_catching_up(revisions)
                self.counts.update(windows=1, revisions=len(revisions) - 1)

    def _check_order(self, term: Term, revisions: list[Event]) -> None:
        first = revisions[0]
        end_ms, at_ms, where = first["window_end_ms"], first["reported_at_ms"], _where(first)
        counted = [report["revision"] for report in revisions] == list(range(len(revisions)))
        self._demand(counted, Promise.IN_ORDER, f"{where}: revisions do not count up from 0")
        due_ms = self._outages.due_ms(end_ms)
        whole = first["window_start_ms"] + term.question.size_ms == end_ms <= at_ms
        self._demand(whole, Promise.IN_ORDER, f"{where}: of the wrong size, or reported before its end")
        self._demand(at_ms <= due_ms, Promise.ON_TIME, f"{where}: came at {at_ms}")
        final = all(report["status"] != "complete" for report in revisions[:-1])
        self._demand(final, Promise.NOT_LOST, f"{where}: something follows complete")
        failures = [report["failure"] for report in revisions if report["failure"] is not None]
        self._demand(not failures, Promise.WITHIN_BUDGET, f"{where}: was not answered: {failures}")

    def _check_answers(self, question: Question, revisions: list[Event]) -> None:
        for report in revisions:
            rows, named, where = self._record.rows.get(report["report"], []), _named(report), _where(report)
            stated, firm = [row[:-1] for row in rows], [row[:-1] for row in rows if not row[-1]]
            whole = self._answers.without(question, report["window_start_ms"])
            exact = self._answers.without(question, report["window_start_ms"], *_left_out(report))
            self._demand_none(Counter(beyond(stated, exact)), Promise.EXACT, f"{where}: has false")
            self._demand_none(Counter(beyond(exact, stated)), Promise.NEVER_PARTIAL, f"{where}: lacks")
            self._demand_none(Counter(beyond(firm, whole)), Promise.EXACT, f"{where}: vouches for false")
            counted = (report["rows"], report["provisional_rows"]) == (len(rows), len(rows) - len(firm))
            self._demand(counted, Promise.EXACT, f"{where}: miscounts its rows")
            honest = (report["status"] == "complete") == (not named) and named >= {
                gap.node for gap in _left_out(report)
            }
            self._demand(honest and (named or firm == stated), Promise.NEVER_PARTIAL, f"{where}: hides doubt")
            at_ms = report["reported_at_ms"]
            watched_ms = max(at_ms, self._outages.due_ms(report["window_end_ms"]))
            self._check_short_spans(report, self._outages.cut_off(at_ms - CATCH_UP_MS, watched_ms))
            self.counts["reports of summaries"] += 1
            self.counts["reports of summaries with gaps"] += bool(report["gaps"])
            self.counts["reports of summaries that exclude a node"] += bool(report["excluded"])

    def _check_short_spans(self, report: Event, away: set[int]) -> None:
        wronged = {
            gap.node
            for gap in _left_out(report)
            if gap.node not in away
            for ts in self._answers.saved_in(gap)
            if not self._outages.in_doubt(gap.node, ts - NEAR_MS, ts + NEAR_MS)
        }
        self._demand(
            not wronged, Promise.NOT_LOST, f"{_where(report)}: leaves out too much of {sorted(wronged)}"
        )

    def _check_rows(
        self, distinct: bool, revisions: list[Event], matches: list[Match], is_final: bool
    ) -> None:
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
        if not is_final:
            return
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
        self.counts["windows whose naming no outage of the base excuses"] += 0 not in away

    def _check_catching_up(self, revisions: list[Event]) -> None:
        outages, first = self._outages, revisions[0]
        start_ms, end_ms = first["window_start_ms"], first["window_end_ms"]
        harms = [*outages.store_losses, *(outage for outage in outages.all if outage.nodes != {0})]
        quiet_ms = max((outage.latest_ms for outage in harms), default=0)
        settled_ms = max(quiet_ms + CATCH_UP_MS, first["reported_at_ms"])
        for report in (revisions[-1], [r for r in revisions if r["reported_at_ms"] <= settled_ms][-1]):
            wronged = sorted(_named(report) - outages.holed(start_ms, end_ms, settled_ms))
            self._demand(not wronged, Promise.NOT_LOST, f"{_where(report)}: goes on naming {wronged}")
            wronged = [gap.node for gap in _left_out(report) if not outages.in_doubt(*gap)]
            self._demand(not wronged, Promise.NOT_LOST, f"{_where(report)}: goes on excluding {wronged}")
            self._check_short_spans(report, away=set())
        self.counts["windows incomplete at first"] += bool(first["missing"])
        self.counts["windows incomplete at last"] += bool(revisions[-1]["missing"])

    def _check_causes(self, question: Question, revisions: list[Event]) -> None:
        """`unreachable` takes a failure since the window began. A `hole` that could hide a match stays
        named, unless every partner in such a match is named in its place."""
        start_ms, holed = revisions[0]["window_start_ms"], set[int]()
        for report in revisions:
            away, where = self._outages.cut_off(start_ms, report["reported_at_ms"]), _where(report)
            wronged = sorted(_named_as(report, "unreachable") - away)
            self._demand(not wronged, Promise.CAUSES, f"{where}: calls {wronged} unreachable")
            for node in sorted(holed - _named(report)) if report["kind"] == "listing" else ():
                hidden = sorted(self._truth.could_have_matched(question, start_ms, node) - _named(report))
                self._demand(
                    not hidden, Promise.CAUSES, f"{where}: drops a hole in {node}, paired with {hidden}"
                )
                self.counts["holes that a revision dropped"] += 1
            holed |= _named_as(report, "hole")
            self.counts.update(f"names as {missing['cause']}" for missing in report["missing"])

    def _check_epochs(self) -> None:
        """Each stream has every owed window, or was told that it is lost. All are told the same."""
        said: dict[int, Event] = {}
        for (client, only), got in self._streams().items():
            told = [event["epoch"] for event in self._record.events["epoch"] if event["client"] == client]
            for each in unannounced(got, told):
                self._demand(False, Promise.STREAM, f"{client} was not told once of a loss: {each}")
            for each in told:
                first = said.setdefault(each["after"], each)
                is_same = all(each[key] == first[key] for key in ("epoch", "follows", "resumes_ms"))
                self._demand(is_same, Promise.STREAM, f"{client} was told {each}, and another {first}")
            for term in (term for term in self._terms.all if only in ("", term.question.name)):
                name, own = term.question.name, [r for r in got if self._terms.of(r) is term]
                owed_ms = [start_ms + term.question.size_ms for start_ms in term.owed_starts_ms]
                missed = missed_in_silence(owed_ms, name, own, told) if self._outages.store_losses else []
                self._demand(not missed, Promise.STREAM, f"{client} missed windows of {name}: {missed}")
        self._demand(self._outages.store_losses or not said, Promise.STREAM, f"nothing was lost: {said}")
        self.counts["epochs"] = len(said)

    def _check_repeats(self) -> None:
        """A wipe excuses no second first report, and a window that was complete keeps its rows."""
        wipes = [loss for loss in self._outages.store_losses if loss.kind == "wipe"]
        for earlier, later in told_twice([*self._record.lost_histories(), self._record.reports], wipes):
            self._demand(False, Promise.IN_ORDER, f"{_where(later[0])}: is a second first report")
            if earlier[-1]["status"] == "complete":
                differ = rows_differ(earlier, later, self._record.rows)
                self._demand(
                    not differ, Promise.NOT_LOST, f"{_where(later[-1])}: was complete with other rows"
                )

    def _check_the_archive(self) -> None:
        """Against all that was seen of it along the way."""
        reports, events, digests = self._record.reports, self._record.events, defaultdict(list)
        before = [0, *(report["report"] for report in reports)]
        gapless = all(r["follows"] == n < r["report"] for n, r in zip(before, reports, strict=False))
        self._demand(gapless, Promise.REPORTS_KEPT, "the chain of report numbers has gaps")
        for event in events["rows"]:
            digests[event["report"]].append(event["digest"])
        for number, seen in digests.items():
            same = seen == seen[:1] * 2 or number in self._lost
            self._demand(same, Promise.REPORTS_KEPT, f"report {number}'s rows have changed")
        unasked_ms = self._record.end.get("restored_ms")  # nobody here restores a store
        self._demand(not unasked_ms, Promise.REPORTS_KEPT, f"the store lost commits unharmed: {unasked_ms}")
        losses, kept = self._outages.store_losses, set(before)
        for report in self._lost.values():
            fair = any(o.lost_from_ms <= report["reported_at_ms"] <= o.surely_from_ms for o in losses)
            self._demand(fair, Promise.REPORTS_KEPT, f"{_where(report)}: is gone, and no fault took it")
        for number in (event["report"] for event in events["gone"]):
            self._demand(
                losses and number not in kept, Promise.REPORTS_KEPT, f"report {number} was not found"
            )
        self.counts["reports that were checked, and then lost with the store"] = len(self._lost)
        newest = 0
        for head in events["head"]:
            rises = head["report"] >= newest or (losses and newest not in kept)
            self._demand(rises, Promise.REPORTS_KEPT, f"report {newest} went away")
            newest = head["report"]
            for report in [report for report in reports if report["report"] > newest][:1]:
                readable = report["reported_at_ms"] >= head["now_ms"] - SLACK_MS
                self._demand(readable, Promise.ON_TIME, f"{_where(report)}: not there at {head['now_ms']}")

    def _streams(self) -> dict[tuple[str, str], list[Event]]:
        streams = defaultdict(list)
        for event in self._record.events["report"]:
            streams[event["client"], event["only"]].append(event["report"])
        return streams

    def _check_streams(self) -> None:
        for (client, only), got in (streams := self._streams()).items():
            expected = [report for report in self._record.reports if only in ("", report["query"])]
            rises = all(earlier["report"] < later["report"] for earlier, later in pairwise(got))
            self._demand(rises, Promise.STREAM, f"{client}'s numbers do not rise")
            kept = [report for report in got if report != self._lost.get(report["report"])]
            self._demand(
                kept == expected, Promise.STREAM, f"{client}'s {len(kept)} are not the {len(expected)}"
            )
            seen = {0, *(report["report"] for report in got)}
            skipped = [report["follows"] for report in got if not only and report["follows"] not in seen]
            self._demand(not skipped, Promise.STREAM, f"{client} never got {skipped}")
        self.counts.update({"streams": len(streams), "streamed reports": sum(map(len, streams.values()))})

    def _check_sheets(self) -> None:
        reports = {report["report"]: report for report in self._record.reports} | self._lost
        for sheet in self._record.events["sheet"]:
            if sheet["report"] not in reports and self._outages.store_losses:
                continue  # it was lost before any watcher had it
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
        deaths = [each for each in events["outage"] if each["kind"] != "pause" and 0 in each["nodes"]]
        for first_ms, last_ms in end.get("abandoned_ms", ()):
            has_died = any(
                each["start_ms"][0] <= last_ms and first_ms <= each["end_ms"][1] for each in deaths
            )
            self._demand(has_died, Promise.QUERIES_KEPT, f"a healthy base gave 502 after {first_ms} ms")
        for node in end["memory"]:
            fits = node["peak_ram_bytes"] <= self._outages.settings["node"]["ram_bytes"]
            self._demand(fits, Promise.WITHIN_BUDGET, f"node {node['node']} used {node['peak_ram_bytes']}")
        self._demand(not end["failures"], Promise.WITHIN_BUDGET, end["failures"])
        self.counts.update(f"times that the {loss['copy']} was {loss['kind']}" for loss in events["loss"])
        self.counts.update("rebuilds of a copy" for loss in events["loss"] if loss["rebuilt"])
        self.counts.update(f"{order['verb']} orders" for order in events["order"])
        self.counts.update(f"{outage['kind']} by {outage['by']}" for outage in events["outage"])


def _left_out(report: Event) -> list[Gap]:
    whole = (Gap(node, report["window_start_ms"], report["window_end_ms"]) for node in report["excluded"])
    return [*whole, *(Gap(gap["node"], gap["start_ms"], gap["end_ms"]) for gap in report["gaps"])]


def _named(report: Event) -> set[int]:
    return {missing["node"] for missing in report["missing"]}


def _named_as(report: Event, cause: str) -> set[int]:
    return {missing["node"] for missing in report["missing"] if missing["cause"] == cause}


def _window(report: Event) -> tuple[int, int]:
    return report["query_id"], report["window_start_ms"]


def _where(report: Event) -> str:
    return (
        f"report {report['report']} ({report['query']} {report['window_start_ms'] // 1000}-"
        f"{report['window_end_ms'] // 1000} s, revision {report['revision']})"
    )
