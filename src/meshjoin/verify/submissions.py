"""Which texts ran under each name, and which windows each one owes.

The base's history of submissions says what operators sent, and when. What is owed is worked out here,
from those times and the contract's rules, and never read from the base. A query of the scenario is held
to the scenario's own text and times. Only where an operator could reach the base is the history believed
about anything else, and even then a replacement must leave no moment unanswered, nor answer one twice.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import pairwise, takewhile
from string import whitespace

from meshjoin.scenario.model import Scenario, ScheduledQuery
from meshjoin.verify.outages import Outages
from meshjoin.verify.question import SETTLING_MS, NotAQuestion, Question, from_first, understand
from meshjoin.verify.record import Record, Report, Submission
from meshjoin.verify.violation import Promise, Violation, seconds


@dataclass(frozen=True)
class Version:
    """One admitted text of a query. Replacing or resuming the query begins another, and so does a new table.

    It must report `question.owed_starts_ms`. Around a second replacement in quick succession, either of
    two versions may take a window, so each may report a little more than it must.
    """

    question: Question
    allowed_starts_ms: Sequence[int]
    reports: Sequence[Report]
    revised_until_ms: int
    tables_version: int = 0
    must_fit: bool = True  # the scenario says that the base can afford it
    again_starts_ms: frozenset[int] = frozenset()  # also owed, by a release that repeated what a wipe took
    submission: Submission | None = None  # if an operator could have loaded tables
    submitted_ms: int = 0
    wiped_starts_ms: Sequence[
        int
    ] = ()  # of the windows that it would owe but for a wipe, and has no report on


class History:
    def __init__(self, scenario: Scenario, record: Record, operated: bool, outages: Outages) -> None:
        self.violations: list[Violation] = []
        self.versions: list[Version] = []
        self.live_changes = 0  # submissions and stops that only the base's history vouches for
        self._scenario, self._operated, self._outages = scenario, operated, outages
        self._owed_again_ms, self._outlived_wipe = record.owed_again_ms, record.outlived_wipe
        submissions = _as_scheduled(scenario, record) if record.history is None else record.history
        self.budget_overridden = operated and any(submission.overridden for submission in submissions)
        self.paused_when_due = {
            query.name for query in scenario.queries if operated and self._was_paused_for(query, submissions)
        }
        by_name = defaultdict(list)
        for submission in self._held_to_the_scenario(submissions, record):
            by_name[submission.name.lower()].append(submission)
        for named in by_name.values():
            self._add_versions(named, record.reports)

    def _was_paused_for(self, query: ScheduledQuery, submissions: Sequence[Submission]) -> bool:
        """By an operator, who may have dropped it since: the history then shows only when it stopped."""
        name = query.name.lower()
        last = _last_admitted(query.name, query.submit_ms, submissions)
        if last is None or last.dropped_ms is None or same_text(last.sql, query.sql):
            return False
        drops_ms = {each.drop_ms for each in self._scenario.queries if each.name.lower() == name}
        return last.dropped_ms <= query.submit_ms and last.dropped_ms not in drops_ms

    def _held_to_the_scenario(self, submissions: Sequence[Submission], record: Record) -> list[Submission]:
        """The admitted submissions."""
        waiting, admitted = sorted(self._scenario.queries, key=lambda query: query.submit_ms), []
        for submission in submissions:
            alike = [query for query in waiting if same_text(query.sql, submission.sql)]
            own = (
                q for q in alike if not (submission.renews or self._is_operators(submission, q, submissions))
            )
            scheduled = next(own, None)
            if scheduled:
                waiting.remove(scheduled)
            if submission.admitted and scheduled:
                admitted.append(self._with_times_of(scheduled, submission))
            elif submission.admitted and self._operated:
                admitted.append(_dropped_with(alike, submission))
                self.live_changes += 1
            elif submission.admitted:
                self._complain(Promise.IN_ORDER, f"{submission.name}: runs a text that nobody submitted")
        recorded = {query.name for query in self._scenario.queries if query not in waiting}
        recorded |= {submission.name for submission in submissions if self._operated}
        recorded -= {query.name for query in waiting if self._had_to_start_again(query, submissions)}
        for name in sorted({query.name for query in waiting} - recorded):
            if any(admission.admitted and admission.query == name for admission in record.admissions):
                self._complain(Promise.IN_ORDER, f"{name}: was admitted, but is not in queries.json")
        return admitted

    def _is_operators(self, one: Submission, query: ScheduledQuery, history: Sequence[Submission]) -> bool:
        """Whether an operator submitted it, though it has the scheduled query's SQL. The scenario's order
        leaves no record if the name is running."""
        if not self._operated or one.submitted_ms == query.submit_ms:
            return False
        last = _last_admitted(query.name, query.submit_ms - 1, history)
        return one.submitted_ms < query.submit_ms or (last is not None and _runs_at(last, query.submit_ms))

    def _had_to_start_again(self, query: ScheduledQuery, history: Sequence[Submission]) -> bool:
        """An operator had run its text early, and stopped it before the scenario's order came."""
        last = _last_admitted(query.name, query.submit_ms, history)
        if last is None or query.submit_ms >= self._scenario.deployment.settings.duration_ms:
            return False
        return same_text(last.sql, query.sql) and not _runs_at(last, query.submit_ms)

    def _with_times_of(self, query: ScheduledQuery, submission: Submission) -> Submission:
        ends_ms = [
            ms for ms in (query.drop_ms, submission.dropped_ms if self._operated else None) if ms is not None
        ]
        self.live_changes += min(ends_ms, default=None) != query.drop_ms
        return submission._replace(submitted_ms=query.submit_ms, dropped_ms=min(ends_ms, default=None))

    def _add_versions(self, submissions: Sequence[Submission], reports: Sequence[Report]) -> None:
        """`submissions` are those of one name, oldest first."""
        answered_ms = answered_end_ms = -1  # the last start and end that an earlier version reported
        watched_ms = -1  # the last end, even of a window that was finished beside the next text
        texts = self._by_text(submissions)
        wholes = [_as_one(parts) for parts in texts]
        for number, part in ((n, part) for n, parts in enumerate(texts) for part in range(len(parts))):
            submission = texts[number][part]
            mine = [report for report in reports if _answers(report, submission)]
            try:
                version = self._version(texts[number], part, later := _replacements(wholes[number:]), mine)
                kept_ms = {self._kept_ms(each, wholes[number]) for each in later}
            except NotAQuestion as error:
                detail = f"{submission.name} was admitted, but has no true answer: {error}"
                self._complain(Promise.EXACT, detail)
                continue
            if submission.at_once:
                answered_ms = version.question.ending_from_ms(answered_end_ms + 1) - 1
            if again := [report for report in mine if report.window_start <= answered_ms]:
                detail = f"an earlier version had reported the window from {seconds(answered_ms)}"
                self._complain(Promise.IN_ORDER, f"{again[0].title}: {detail}")
            owed = version.question.owed_starts_ms
            unanswered = owed[len(_before(owed, answered_ms + 1)) :]
            is_undone = self._asked(wholes[number], None).first_ms in kept_ms  # before its first window
            if is_undone and any(self._asked(each, None).first_ms <= watched_ms for each in later):
                unanswered = owed[:0]  # an earlier text has left no gap for it to fill
            self.versions.append(
                replace(version, question=replace(version.question, owed_starts_ms=unanswered))
            )
            answered_ms = max([answered_ms, *(report.window_start for report in mine)])
            watched_ms = max([watched_ms, *(report.window_end for report in mine)])
            ends_ms = (report.window_end for report in mine if report.window_start not in kept_ms)
            answered_end_ms = max([answered_end_ms, *ends_ms])

    def _by_text(self, submissions: Sequence[Submission]) -> list[list[Submission]]:
        """Each that was submitted, followed by those that continue it over new tables."""
        texts: dict[object, list[Submission]] = {}
        for number, each in enumerate(submissions):
            if not each.renews:
                texts[each.id or -number] = [each]
            elif (parts := texts.get(each.renews)) and _continues(parts[-1], each):
                parts.append(each)
            else:
                self._complain(Promise.IN_ORDER, f"{each.name}: continues a text that was not running")
        return list(texts.values())

    def _version(
        self, parts: Sequence[Submission], part: int, later: Sequence[Submission], reports: list[Report]
    ) -> Version:
        submission, whole = parts[part], _as_one(parts)
        question = self._asked(whole, whole.dropped_ms)
        owed = allowed = question.owed_starts_ms
        if later:
            # It stands in until a replacement takes over, unless the name is stopped before that.
            firsts_ms = [self._taken_from_ms(each, whole) for each in later]
            owed = _before(self._asked(whole, later[-1].dropped_ms).owed_starts_ms, min(firsts_ms))
            allowed = max(owed, _before(allowed, firsts_ms[0]), key=len)
        if part:
            owed, allowed = (_taken_by(submission, question, each) for each in (owed, allowed))
        for renewal in parts[part + 1 : part + 2]:
            owed, allowed = (e[: len(e) - len(_taken_by(renewal, question, e))] for e in (owed, allowed))
        again_ms, wiped_ms = frozenset[int](), list[int]()
        if self._outages.base_remembers_from_ms:
            last = [whole, *later][-1]
            again_ms = frozenset(ms for ms in self._owed_again_ms.get(submission.id, ()) if ms in allowed)
            new = [report for report in reports if report.window_start not in again_ms]
            but_for_ms, (owed, allowed) = owed, self._after_the_wipe(question, owed, allowed, last, new)
            wiped_ms = sorted({*but_for_ms} - {*owed, *(report.window_start for report in reports)})
        until_ms = self._scenario.deployment.settings.finish_ms
        tables_version = submission.tables_version if self._operated else 0
        is_scheduled = any(same_text(query.sql, submission.sql) for query in self._scenario.queries)
        must_fit = is_scheduled and submission.name not in self._scenario.may_refuse
        question = replace(question, owed_starts_ms=owed)
        return Version(
            question,
            allowed,
            reports,
            until_ms,
            tables_version,
            must_fit,
            again_ms,
            submission if self._operated else None,
            submission.submitted_ms,
            wiped_ms,
        )

    def _went_with_the_wipe(self, last: Submission) -> bool:
        is_dropped = last.dropped_ms is not None and last.dropped_ms <= self._outages.base_remembers_from_ms
        return is_dropped and not last.paused and last.id not in self._outlived_wipe

    def _after_the_wipe(
        self,
        question: Question,
        owed: Sequence[int],
        allowed: Sequence[int],
        last: Submission,
        reports: list[Report],
    ) -> tuple[Sequence[int], Sequence[int]]:
        """A query goes on from its first window that had no report. The run folder cannot show which that
        was, so it must be among those that may have had none, and no window after it may be left out.
        `last` is the text that its replacements end with."""
        outages, end_of = self._outages, question.end_of
        deadline_ms = self._scenario.deployment.settings.deadline_ms
        allowed = from_first(allowed, lambda ms: outages.maybe_unreported_at_wipe(end_of(ms), deadline_ms))
        if self._went_with_the_wipe(last):
            return owed[:0], allowed if self._operated else allowed[
                :0
            ]  # an operator may have paused it first
        reported_ms = min((report.window_start for report in reports), default=math.inf)
        return from_first(
            owed, lambda ms: ms >= reported_ms or outages.surely_unreported_at_wipe(end_of(ms))
        ), allowed

    def _taken_from_ms(self, new: Submission, old: Submission) -> int:
        """The old text gives up the windows that start from then on."""
        if (kept_ms := self._kept_ms(new, old)) is not None:
            return kept_ms + 1
        asked, before = self._asked(new, None), self._asked(old, None)
        return before.ending_from_ms(asked.end_of(asked.first_ms)) if new.at_once else asked.first_ms

    def _kept_ms(self, new: Submission, old: Submission) -> int | None:
        """The start of a window that the old text must finish beside the new, to leave no gap."""
        asked, before = self._asked(new, None), self._asked(old, None)
        for start_ms in from_first(before.owed_starts_ms, lambda ms: before.end_of(ms) >= asked.first_ms)[:1]:
            if (
                new.at_once
                and start_ms < asked.first_ms
                and before.end_of(start_ms) >= asked.end_of(asked.first_ms)
            ):
                return start_ms
        return None

    def _asked(self, submission: Submission, until_ms: int | None) -> Question:
        query = ScheduledQuery(submission.name, submission.sql, submission.submitted_ms, until_ms)
        return understand(query, self._scenario.deployment.settings, submission.at_once)

    def _complain(self, promise: Promise, detail: str) -> None:
        self.violations.append(Violation(promise, detail))


def _as_scheduled(scenario: Scenario, record: Record) -> list[Submission]:
    """For a run with no history. Where statements share a name, decisions go by order of submission."""
    waiting = sorted(scenario.queries, key=lambda query: query.submit_ms)
    admitted: dict[str, Submission] = {}
    for admission in record.admissions:
        if query := next((query for query in waiting if query.name == admission.query), None):
            waiting.remove(query)
            if admission.admitted:
                submission = Submission(None, query.name, query.sql, True, query.submit_ms, query.drop_ms)
                admitted.setdefault(query.name, submission)
    return list(admitted.values())


def _last_admitted(name: str, by_ms: int, submissions: Sequence[Submission]) -> Submission | None:
    named = (each for each in reversed(submissions) if each.name.lower() == name.lower())
    return next((each for each in named if each.admitted and each.submitted_ms <= by_ms), None)


def _runs_at(submission: Submission, at_ms: int) -> bool:
    """The scenario's orders come before whatever an operator does in the same millisecond."""
    return submission.dropped_ms is None or submission.dropped_ms >= at_ms


def _dropped_with(queries: Sequence[ScheduledQuery], submission: Submission) -> Submission:
    """The scenario's drop ends a query, whoever started it."""
    drops_ms = [query.drop_ms for query in queries if (query.drop_ms or 0) > submission.submitted_ms]
    ends_ms = [ms for ms in (*drops_ms, submission.dropped_ms) if ms is not None]
    return submission._replace(dropped_ms=min(ends_ms, default=None))


def _continues(earlier: Submission, renewal: Submission) -> bool:
    return earlier.sql == renewal.sql and _runs_at(earlier, renewal.submitted_ms)


def _as_one(parts: Sequence[Submission]) -> Submission:
    """From the submission of a text to the end of the last that continues it."""
    return parts[-1]._replace(submitted_ms=parts[0].submitted_ms)


def _taken_by(renewal: Submission, question: Question, starts_ms: Sequence[int]) -> Sequence[int]:
    """A new table applies to the windows that end two minutes or more after it was loaded."""
    return from_first(starts_ms, lambda ms: question.end_of(ms) >= renewal.submitted_ms + SETTLING_MS)


def _replacements(submissions: Sequence[Submission]) -> list[Submission]:
    """Those that follow the first without a break: each came while the one before it was still running."""
    unbroken = takewhile(
        lambda pair: pair[0].dropped_ms is None or pair[1].submitted_ms < pair[0].dropped_ms,
        pairwise(submissions),
    )
    return [later for _, later in unbroken]


def _answers(report: Report, submission: Submission) -> bool:
    unnumbered = submission.id is None or report.query_id is None
    return report.query == submission.name and (unnumbered or report.query_id == submission.id)


def same_text(one: str, other: str) -> bool:
    return one.strip(whitespace + ";") == other.strip(whitespace + ";")


def _before(starts_ms: Sequence[int], limit_ms: int) -> Sequence[int]:
    return starts_ms[: bisect_left(starts_ms, limit_ms)]
