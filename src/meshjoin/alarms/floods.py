"""One place's floods, and the page that covers each, as a pure function of its windows' verdicts.

An *episode* is the windows between two calms, each of as many quiet ones as would clear an alarm. Its matches
are a *flood* from the first run on that is long enough to raise one. Nothing here knows in which order the
verdicts came. A page lies with the one window that it was about, and so covers only one flood.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from meshjoin.alarms.findings import Place, Site
from meshjoin.alarms.model import MOST_WINDOWS, RANKS, Rule
from meshjoin.alarms.verdicts import Page, Verdict, Window
from meshjoin.deployment import DAY_MS

SILENT_WINDOWS, SILENT_MS = MOST_WINDOWS, 2 * DAY_MS  # after either with no match, the next is a new flood


class Mark(NamedTuple):
    """One window at the place. An unexamined one has been given as quiet or as unknown."""

    window: Window
    verdict: Verdict
    rank: int = -1  # of a match's severity
    pages: Sequence[Page] = ()
    was_match: bool = False  # in any of its reports
    is_closed: bool = False
    is_exercise: bool | None = False
    site: Site | None = None  # of a match
    is_summed: bool = False  # it comes from a summary, and so is of one flood with the marks beside it

    @property
    def is_wet(self) -> bool:
        return self.verdict in (Verdict.MATCH, Verdict.LINGERING)

    @property
    def as_ever(self) -> "Mark":
        return self._replace(verdict=Verdict.MATCH) if self.was_match else self


class Flood(NamedTuple):
    matches: list[int]  # among the marks, in order
    pages: list[Page]  # that people have had for it
    is_covered: bool  # by one of those, at its worst
    claims: list[tuple[int, Page]]  # those, and any spare ones that no other could have, each with its mark


def reach(marks: Iterable[Mark], clear_after: int) -> int:
    """How many of these lie in the first one's episode, up to its last wet window. They may run backward."""
    first = last = before = next(marks := iter(marks))
    found, quiet = 1, 0
    for count, mark in enumerate(marks, 2):
        is_forward = mark.window.key > first.window.key
        earlier, later = (before, mark) if is_forward else (mark, before)
        is_apart = later.is_closed or _are_apart(*(last, mark) if is_forward else (mark, last))
        if is_apart and not (before.is_summed or mark.is_summed):
            break
        is_joined = later.window.follows_ms <= earlier.window.end_ms
        quiet = quiet * is_joined + 1 if mark.verdict is Verdict.QUIET else 0
        if quiet >= clear_after * mark.window.stride:
            break
        found, last, before = (count, mark, mark) if mark.is_wet else (found, last, mark)
    return found


def is_long_before(end_ms: int, later: Window) -> bool:
    silent_ms = SILENT_WINDOWS * later.stride * (later.end_ms - later.follows_ms)
    return later.follows_ms - end_ms >= min(silent_ms, SILENT_MS)


def floods_in(marks: Sequence[Mark], rule: Rule, alarmed_ms: int | None = None) -> list[Flood]:
    """`alarmed_ms` is the open alarm's last match. Long after it, one more is enough to ask again."""
    hosts = {at: host for at in range(len(marks)) if (host := _host_of(marks, at))}
    own = [each._replace(verdict=Verdict.UNKNOWN) if at in hosts else each for at, each in enumerate(marks)]
    counted = (
        _counted(own, episode, rule.raise_after, alarmed_ms) for episode in _episodes(own, rule.clear_after)
    )
    found = [matches for matches in counted if matches]
    taken = {at for matches in found for at in range(matches[0], matches[-1] + 1)}
    spare = [(at, page) for at, mark in enumerate(marks) if at not in taken for page in mark.pages]
    ever = [*_episodes([each.as_ever for each in marks], rule.clear_after)] if spare else []

    def may_have(matches: Sequence[int], at: int) -> bool:
        return any(_is_inside(marks[each], marks[at]) for each in matches if each > at) or (
            marks[at].verdict is not Verdict.MATCH and any(at in s and matches[0] in s for s in ever)
        )

    floods = []
    for counted_in in found:
        claims = [(at, page) for at in range(counted_in[0], counted_in[-1] + 1) for page in marks[at].pages]
        matches = sorted([*counted_in, *(at for at in hosts if hosts[at] in counted_in)])
        pages, worst = [page for _, page in claims], max(marks[at].rank for at in matches)
        for at, page in sorted(spare, key=lambda each: (-each[0], RANKS[each[1].severity])):
            if not may_have([*counted_in, *matches], at):
                continue
            if not _covers(pages, worst) and _covers([page], worst):
                pages.append(page)
            elif any(may_have(other, at) for other in found if other is not counted_in):
                continue
            claims.append((at, page))
            spare.remove((at, page))
        floods.append(Flood(matches, pages, _covers(pages, worst), claims))
    return floods


def lulls_in(marks: Iterable[Mark], place: Place, clear_after: int) -> Iterator[tuple[int, int]]:
    """The ends of each two matches that a calm will part, if windows that await their readings are quiet."""
    dry, has_lull, last_ms = 0, False, None
    for mark in marks:
        dry = 0 if mark.is_summed or mark.is_wet or mark.window.why_unknown(place) else dry + 1
        has_lull |= dry >= clear_after * mark.window.stride
        if mark.rank >= 0 or mark.was_match:
            if has_lull and last_ms is not None:
                yield last_ms, mark.window.end_ms
            has_lull, last_ms = False, mark.window.end_ms


def _episodes(marks: Sequence[Mark], clear_after: int) -> Iterator[range]:
    at = 0
    while at < len(marks):
        count = reach((marks[each] for each in range(at, len(marks))), clear_after) if marks[at].is_wet else 0
        if count:
            yield range(at, at + count)
        at += count or 1


def _counted(marks: Sequence[Mark], episode: range, raise_after: int, alarmed_ms: int | None) -> list[int]:
    """The episode's matches, from the first run on that is long enough, or that people have been called
    for."""
    if alarmed_ms is not None and is_long_before(alarmed_ms, marks[episode[0]].window):
        raise_after = 1
    run, dry = list[int](), 0
    for at in episode:
        mark = marks[at]
        dry = dry + 1 if mark.verdict in (Verdict.QUIET, Verdict.LINGERING) else 0
        is_broken = run and marks[at - 1].window.end_ms < mark.window.follows_ms and not mark.is_summed
        if dry >= mark.window.stride or is_broken:
            run = []
        run += [at] * (mark.verdict is Verdict.MATCH)
        if len(run) >= raise_after or mark.pages or mark.is_summed:
            return [
                *run,
                *(each for each in range(at + 1, episode.stop) if marks[each].verdict is Verdict.MATCH),
            ]
    return []


def _host_of(marks: Sequence[Mark], at: int) -> int | None:
    """A replaced version's last window has minutes of the next version's. A match in both is one flood."""
    if not (marks[at].window.reaches_ms and marks[at].rank >= 0) or (at and marks[at - 1].rank >= 0):
        return None
    inner = [each for each in range(at + 1, len(marks)) if _is_inside(marks[each], marks[at])]
    hosts = [each for each in inner if marks[each].rank >= 0 and not _host_of(marks, each)]
    if (
        inner and not hosts and marks[inner[-1]].verdict is Verdict.UNKNOWN
    ):  # which may be a later one's start
        known = (each for each in range(inner[-1], len(marks)) if marks[each].verdict is not Verdict.UNKNOWN)
        hosts = [each for each in islice(known, 1) if marks[each].rank >= 0]
    return max(hosts, key=lambda each: marks[each].rank, default=None)


def _is_inside(inner: Mark, outer: Mark) -> bool:
    return inner.window.follows_ms < outer.window.reaches_ms


def _are_apart(earlier: Mark, later: Mark) -> bool:
    if (
        earlier.site
        and later.site
        and (
            {earlier.is_exercise, later.is_exercise} == {True, False}
            or earlier.site.is_other_than(later.site)
        )
    ):
        return True
    return is_long_before(max(earlier.window.end_ms, earlier.window.reaches_ms), later.window)


def _covers(pages: Iterable[Page], rank: int) -> bool:
    return any(RANKS[page.severity] >= rank for page in pages)
