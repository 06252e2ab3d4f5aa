"""What one window says of each place: that it matches, that it is proved quiet, or neither."""

import json
import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.alarms.model import RANKS, Alarm, AlarmRefused, Cell, Rule, Severity

NUMBERS = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
TEXTS = pa.types.is_string, pa.types.is_large_string
KINDS = {"place": (*NUMBERS, *TEXTS, pa.types.is_boolean), "value": NUMBERS, "severity": TEXTS}
SPELLING = re.compile(r"true|false|[-+]?([0-9]{1,40}\.?|[0-9]{0,40}\.[0-9]{1,40})")
RARE = "lapsed", "nulled", "skipped", "reaches_ms"  # fields of a finding that are stored only if set
MOST_PLACES = 20_000  # that match in one window. Beyond the worst so many, a place is unknown

Place = tuple[Cell, ...]
"""To serve as a key, it must come from `place_of`."""


class Match(NamedTuple):
    severity: Severity
    value: float | None = None
    provisional: bool = False
    exercise: bool = False


Dated = tuple[int, Match]
"""With the end of its window."""


def worst_of(matches: Sequence[Dated]) -> Dated:
    """The last of the most severe."""
    return max(reversed(matches), key=lambda each: RANKS[each[1].severity])


class Page(NamedTuple):
    """A raising or an escalation: what people were called for."""

    alarm: int
    severity: Severity

    def covers(self, other: "Match | Page") -> bool:
        return RANKS[self.severity] >= RANKS[other.severity]


class Site(NamedTuple):
    """A place as people know it."""

    name: str
    catchment: str | None
    nodes: list[int]
    x: int | None = None
    y: int | None = None

    def is_other_than(self, alarm: Alarm) -> bool:
        """Its node has been carried to another station. A name or a position alone is only corrected."""
        is_renamed = (self.name, self.catchment) != (alarm.name, alarm.catchment)
        return is_renamed and (self.x, self.y) != (alarm.x, alarm.y)


class Past(NamedTuple):
    """What findings do not say of themselves, or those of early releases."""

    had_other_places: bool  # the rule has had
    is_exercise: Callable[[int, int], bool]  # between two times
    wiped_ms: int = 0  # windows up to then may have been judged, though they have no finding


class Finding(NamedTuple):
    """As of the window's latest report. A place that neither matches nor is in doubt is quiet."""

    end_ms: int
    query_id: int
    follows_ms: int  # if the window before it ended earlier than this, then some time went unwatched
    matches: Mapping[Place, Match]
    traced: Sequence[int]  # the positions in a place by which doubt can be told apart
    doubts: Mapping[Place, str]  # why, by the cells at those positions
    pages: dict[Place, Page]  # that which was about this very window
    told: dict[Place, Page]  # a page of the same spell that covers the match, to save looking for one
    spanned: set[Place]  # with no match here, between two matches that were taken for one spell
    lapsed: Sequence[int] = ()  # the nodes that have a lapse in it. A new rule may come after their evidence
    nulled: Sequence[Sequence[int]] = ()  # each node that gave only NULL, how, and in which column
    skipped: Sequence[Sequence[int]] = ()  # each node that skips: see `base.alarms.lapses.Skipping`
    reaches_ms: int = 0  # its true end, if it is a replaced text's last, and overlaps the next text's

    def doubt_of(self, place: Place) -> str | None:
        return None if place in self.matches else self.doubts.get(tuple(place[at] for at in self.traced))

    def is_quiet(self, place: Place) -> bool:
        return place not in self.matches and not self.doubt_of(place)

    def is_covered(self, place: Place) -> bool:
        return place in self.told and self.told[place].covers(self.matches[place])

    def as_json(self, rule: Rule) -> str:
        places, doubts = [*self.matches], [*self.doubts.items()]
        pages = {"place": _naming(rule), "pages": [*self.pages.items()], "told": [*self.told.items()]}
        pages |= {name: getattr(self, name) for name in RARE if getattr(self, name)}
        told = [*self.matches.values()], _grading(rule), pages, sorted(self.spanned, key=repr)
        return json.dumps([*self[:3], places, self.traced, doubts, *told])

    @classmethod
    def of_json(
        cls, text: bytes, rule: Rule, past: Past, alarms_at: Callable[[int], Iterable[Alarm]]
    ) -> "Finding":
        """As far as it holds under this rule. Early releases kept only which places matched."""
        end_ms, query_id, follows_ms, places, traced, doubts, *told = json.loads(text)
        places, doubts = [*map(place_of, places)], {place_of(key): why for key, why in doubts}
        unknown = Match(Severity.ADVISORY if rule.severity_column else rule.severity)
        early = [] if told else [Match(rule.severity, exercise=past.is_exercise(follows_ms, end_ms))]
        facts, grading, marks, spanned = told or (early * len(places), _grading(rule), None, ())
        naming = marks.get("place") if isinstance(marks, dict) else None
        if (
            past.had_other_places if naming is None else naming != _naming(rule)
        ):  # it can still part two spells
            everywhere: dict[Place, str] = {(): min(doubts.values())} if doubts else {}
            return cls(end_ms, query_id, follows_ms, {}, (), everywhere, {}, {}, set())
        column, default, *measure = grading
        graded = {each: each for each in Severity if column == rule.severity_column}
        if default != rule.severity and not column:  # which may have named that very severity
            graded.pop(Severity(str(default)), None)
        is_measured = measure == [rule.value, rule.worst]
        matches = {
            place: Match(graded.get(severity, unknown.severity), value if is_measured else None, *flags)
            for place, (severity, value, *flags) in zip(places, facts, strict=True)
        }
        finding = cls(
            end_ms, query_id, follows_ms, matches, traced, doubts, {}, {}, {*map(place_of, spanned)}
        )
        if isinstance(marks, dict):
            finding = finding._replace(**{name: marks[name] for name in RARE if name in marks})
            for pages, stored in (finding.pages, marks["pages"]), (finding.told, marks["told"]):
                pages |= {place_of(place): Page(alarm, Severity(word)) for place, (alarm, word) in stored}
        elif places or doubts:
            for alarm in alarms_at(end_ms):
                finding._infer_from(alarm)
                if early and (place := place_of(alarm.place.values())) in matches:  # it may have been so bad
                    matches[place] = matches[place]._replace(severity=alarm.severity)
        return finding

    def _infer_from(self, alarm: Alarm) -> None:
        place, page = place_of(alarm.place.values()), Page(alarm.alarm, alarm.severity)
        if self.end_ms == alarm.since_ms:
            self.pages[place] = page
        if place in self.matches or place in self.pages:
            self.told[place] = page
        else:
            self.spanned.add(place)


def _naming(rule: Rule) -> list[str]:
    return [*map(str.lower, rule.place)]


def _grading(rule: Rule) -> list[str | None]:
    return [rule.severity_column, rule.severity, rule.value, rule.worst]


class _Spelt(str):
    """A text that equals the number or truth that it spells, but no other spelling of that."""

    value: Cell

    def __hash__(self) -> int:
        return hash(self.value)

    def __eq__(self, other: object) -> bool:
        return super().__eq__(other) if isinstance(other, str) else self.value == other

    def __ne__(self, other: object) -> bool:
        return not self == other


def place_of(values: Iterable[Any]) -> Place:
    """The same after a trip through JSON, and whatever type its columns are given."""
    return tuple(map(_cell, values))


@lru_cache(2 * MOST_PLACES, typed=True)
def _cell(value: Any) -> Cell:
    if not (isinstance(value, str) and (word := SPELLING.fullmatch(value.strip().lower()))):
        return _number(value) if isinstance(value, Decimal | float) else value
    text = _Spelt(value)
    text.value = word[0] == "true" if word[0].isalpha() else _number(Decimal(word[0]))
    return text


def fitted(rule: Rule, schema: pa.Schema) -> Rule:
    """With its columns spelt as the answer spells them. Raises AlarmRefused."""
    columns = {
        "place": tuple(dict.fromkeys(_column(schema, "place", name) for name in rule.place)),
        "value": rule.value and _column(schema, "value", rule.value),
        "severity_column": rule.severity_column and _column(schema, "severity", rule.severity_column),
    }
    return rule.model_copy(update=columns)


class Columns(NamedTuple):
    """Those of one text that give what a rule asks for. An earlier text may lack some."""

    place: tuple[str | None, ...]
    value: str | None
    severity: str | None

    @classmethod
    def of(cls, schema: pa.Schema, rule: Rule, former: Sequence[Rule]) -> "Columns":
        """A former rule may know another name for the severity. Its place or value would be another thing."""

        def first(purpose: str, *names: str | None) -> str | None:
            for name in filter(None, names):
                with suppress(AlarmRefused):
                    return _column(schema, purpose, name)
            return None

        return cls(
            tuple(first("place", name) for name in rule.place),
            first("value", rule.value),
            rule.severity_column and first("severity", *(each.severity_column for each in (rule, *former))),
        )


def _column(schema: pa.Schema, purpose: str, name: str) -> str:
    field = next((field for field in schema if field.name.lower() == name.lower()), None)
    if field is None:
        raise AlarmRefused(
            f"the alarm takes its {purpose} from {name}, and the query has only {', '.join(schema.names)}"
        )
    if not any(is_kind(field.type) for is_kind in KINDS[purpose]):
        raise AlarmRefused(f"the alarm cannot take its {purpose} from {name}, whose type is {field.type}")
    return field.name


def matches_in(
    rule: Rule, columns: Columns, rows: pa.Table, provisional: pa.ChunkedArray | None
) -> dict[Place, Match]:
    """The worst of each place's rows, the worst place first."""
    if not len(rows):
        return {}
    rank = pa.repeat(RANKS[rule.severity], len(rows))
    if columns.severity:
        words = pc.utf8_lower(pc.utf8_trim_whitespace(rows[columns.severity]))
        rank = pc.index_in(words, pa.array([*map(str, Severity)])).fill_null(RANKS[rule.severity])
    nulls = pa.nulls(len(rows), pa.float64())
    keys = {f"place {at}": rows[name] if name else nulls for at, name in enumerate(columns.place)}
    facts = {
        "rank": rank,
        "value": rows[columns.value] if columns.value else nulls,
        "provisional": pa.repeat(False, len(rows)) if provisional is None else provisional,
    }
    fold, order = ("max", "descending") if rule.worst == "highest" else ("min", "ascending")
    groups = pa.table(keys | facts).group_by(list(keys), use_threads=False)
    worst = groups.aggregate([("rank", "max"), ("value", fold), ("provisional", "all")])
    worst = worst.sort_by([("rank_max", "descending"), (f"value_{fold}", order)])[:MOST_PLACES]
    levels = list(Severity)
    return {
        place_of(row[key] for key in keys): Match(
            levels[row["rank_max"]], _finite(row[f"value_{fold}"]), row["provisional_all"]
        )
        for row in worst.to_pylist()
    }


def _finite(value: Decimal | float | None) -> float | None:
    return float(value) if value is not None and math.isfinite(value) else None


def _number(value: Decimal | float) -> Cell:
    if math.isfinite(value) and value == int(value):
        return int(value)
    is_exact = math.isfinite(value) and Decimal(str(float(value))) == Decimal(str(value))
    return float(value) if is_exact else str(value)
