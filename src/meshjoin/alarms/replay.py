"""The values that open alarms had at a past time.

A value changes with every window, and without an event. So it is read again from the reports of that time.
Where those are gone, or the rule has changed since, an alarm keeps the value of its last event.
"""

from collections.abc import Sequence
from contextlib import suppress

from meshjoin.alarms.model import Alarm, Key, RuleStatus, worst_first
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.reader import Misfit, Reader
from meshjoin.base.errors import Expired
from meshjoin.base.results.archive import Archive
from meshjoin.query.model import fold_case

MOST_WINDOWS_READ = 5  # for each rule: an alarm stays open for a few windows after its last match


def with_values_at(
    at_ms: int, alarms: Sequence[Alarm], rules: Sequence[RuleStatus], archive: Archive, gazetteer: Gazetteer
) -> list[Alarm]:
    """Worst first."""
    found = {alarm.id: alarm for alarm in alarms}
    for rule in (rule for rule in rules if rule.kind == "query"):
        wanted = {alarm.key: alarm for alarm in alarms if _is_of(alarm, rule)}
        with suppress(Misfit, Expired):
            found |= {a.id: a for a in _revalued(at_ms, wanted, rule, archive, gazetteer)}
    return sorted(found.values(), key=worst_first)


def _is_of(alarm: Alarm, rule: RuleStatus) -> bool:
    watched = alarm.rule, alarm.query, list(alarm.place.key), alarm.value_name, alarm.worst
    return watched == (rule.name, rule.query, rule.place, rule.value or "rows", rule.worst)


def _revalued(
    at_ms: int, wanted: dict[Key, Alarm], rule: RuleStatus, archive: Archive, gazetteer: Gazetteer
) -> list[Alarm]:
    ids = [record.id for record in archive.queries() if fold_case(record.name) == fold_case(rule.query)]
    reports = [report for id_ in ids for report in archive.windows_until(id_, at_ms, MOST_WINDOWS_READ)]
    reader, revalued = Reader(rule, archive, gazetteer), []
    for report in sorted(reports, key=lambda report: -report.window_end)[:MOST_WINDOWS_READ]:
        matches = reader.window(report).matches if wanted else {}
        for key in matches.keys() & wanted.keys():
            revalued.append(wanted.pop(key).but(value=matches[key], last_match_ms=report.window_end))
    return revalued
