"""What is stored of one window under one rule: a verdict on each place, and the pages that it called for.

A report says where a place matches, and where it lacks a source. Elsewhere it only has no row. That parts two
floods while no alarm is open. But at a place in alarm it is no verdict until the readings have been examined.
"""

import json
import zlib
from collections.abc import Mapping, Sequence
from enum import Enum, auto
from functools import lru_cache
from typing import NamedTuple

from meshjoin.alarms.findings import Match, Place, place_of
from meshjoin.alarms.model import Rule, Severity

QUIET, AWAITED = "", "?"  # as the result of an examination. Any other says why the place is unknown
UNLESS_DRY = ", unless its partners are dry"  # ends a doubt which an examination may lift
HOLE = "hole"  # the fault of a source whose log has lost what is to be examined
KEPT_UNPACKED = 1_000

Key = tuple[int, int]
"""A window's end, and its query id."""


class Verdict(Enum):
    MATCH = auto()
    LINGERING = auto()  # short of the thresholds, but not back at `clear_at`
    UNKNOWN = auto()
    UNEXAMINED = auto()
    QUIET = auto()


class Page(NamedTuple):
    """A raising or an escalation: what people were called for."""

    alarm: int
    severity: Severity


class Window(NamedTuple):
    """As of its latest report. It is shared, so none of its parts is ever changed in place."""

    end_ms: int
    query_id: int
    start_ms: int
    follows_ms: int  # if the window before it ended earlier than this, then some time went unwatched
    reaches_ms: int = 0  # its true end, if it is a replaced version's last, and overlaps the next version's
    report: int | None = None
    stride: int = 1  # the windows that it takes to be sure of a sample from every source
    skipping: Sequence[int] | None = None  # of a long total: the nodes that have told of a missing sample
    traced: Sequence[int] = ()  # the positions in a place by which doubt can be told apart
    doubts: Mapping[Place, str] = {}  # why, by the cells at those positions
    matches: Mapping[Place, Match] = {}
    lingering: Mapping[Place, float | None] = {}  # with its value, if its row has one
    examined: Mapping[Place, str] = {}
    pages: Mapping[Place, Sequence[Page]] = {}  # which are only ever added to
    taken_back: frozenset[Place] = frozenset()  # an earlier report had a match there
    closed: frozenset[Place] = frozenset()  # an alarm ended with it, so what follows is another flood

    @property
    def key(self) -> Key:
        return self.end_ms, self.query_id

    def verdict(self, place: Place) -> Verdict:
        if place in self.matches:
            return Verdict.MATCH
        if self.why_unknown(place):
            return Verdict.UNKNOWN
        if place in self.lingering:
            return Verdict.LINGERING
        return Verdict.QUIET if self.examined.get(place) == QUIET else Verdict.UNEXAMINED

    def why_unknown(self, place: Place) -> str | None:
        if place in self.matches:
            return None
        doubt = self.doubts.get(self._doubt_key(place), "")
        why = self.examined.get(place, AWAITED).strip(AWAITED)
        if why or (doubt and not (doubt.endswith(UNLESS_DRY) and place in self.examined)):
            return doubt.removesuffix(UNLESS_DRY) or why
        return "its row has no value" if self.lingering.get(place, 0) is None else None

    def has_lost_its_log(self, place: Place) -> bool:
        """Its report had every source and no row, and only a hole in their logs keeps it from being quiet."""
        why, has_row = self.examined.get(place, ""), place in self.matches or place in self.lingering
        return 0 < why.count("(") == why.count(f"({HOLE})") and not (
            has_row or self._doubt_key(place) in self.doubts
        )

    def revising(self, earlier: "Window") -> "Window":
        """No doubt is added where there was none: two showers must not become one run. If it matters, the
        examination finds the same gap."""
        doubted = {*earlier.doubts, *map(self._doubt_key, [*earlier.matches, *earlier.lingering])}
        traced, doubts = self.traced, self.doubts
        if traced == earlier.traced:
            doubts = {key: why for key, why in doubts.items() if key in doubted}
        elif not (earlier.matches or () in earlier.doubts):
            traced, doubts = earlier.traced, earlier.doubts if doubts else {}
        gone = earlier.taken_back.union(earlier.matches).difference(self.matches)
        kept = {"examined": earlier.examined, "pages": earlier.pages, "closed": earlier.closed}
        return self._replace(traced=traced, doubts=doubts, taken_back=gone, **kept)  # type: ignore[arg-type]

    def packed(self, rule: Rule) -> bytes:
        fields = {
            name: value for name, value in self._asdict().items() if value != self._field_defaults.get(name)
        }
        fields |= {name: [*value.items()] for name, value in fields.items() if isinstance(value, dict)}
        fields |= {name: sorted(v, key=repr) for name, v in fields.items() if isinstance(v, frozenset)}
        return zlib.compress(
            json.dumps(fields | {"rule": _reading_of(rule), "quiet at": _quiet_at(rule)}).encode()
        )

    @staticmethod
    def unpacked(record: bytes, rule: Rule) -> "Window":
        """As far as it holds under this rule."""
        return _unpacked(record, _reading_of(rule), _quiet_at(rule))

    def _doubt_key(self, place: Place) -> Place:
        return tuple(place[at] for at in self.traced)


def _reading_of(rule: Rule) -> tuple[str | None, ...]:
    """What a stored value and place mean."""
    return rule.value, rule.worst, *map(str.lower, rule.place)


def _quiet_at(rule: Rule) -> float | None:
    """An examination holds only for one such level."""
    levels = [*rule.thresholds.values(), *[rule.clear_at] * (rule.clear_at is not None)]
    return min(levels, key=lambda each: rule.sign * (each or 0), default=None)


@lru_cache(KEPT_UNPACKED)
def _unpacked(record: bytes, reading: tuple[str | None, ...], quiet_at: float | None) -> Window:
    fields = json.loads(zlib.decompress(record))
    stored = tuple(fields.pop("rule"))
    if (was_at := fields.pop("quiet at", None)) != quiet_at:
        is_stricter = was_at is not None and (
            quiet_at is None or stored[:2] != reading[:2] or (quiet_at < was_at) == (reading[1] == "highest")
        )
        result = "a window was judged by its rule's former levels" if is_stricter else AWAITED
        fields["examined"] = [(place, result) for place, _ in fields.get("examined", ())]
    by_place = {
        name: {place_of(place): value for place, value in fields.pop(name, ())}
        for name in ("doubts", "matches", "lingering", "examined", "pages")
    }
    sets = {name: frozenset(map(place_of, fields.pop(name, ()))) for name in ("taken_back", "closed")}
    if stored[2:] != reading[2:]:  # its places were others, but it can still part two floods
        doubts = {(): min(by_place["doubts"].values())} if by_place["doubts"] else {}
        return Window(**fields | {"traced": (), "doubts": doubts})
    by_place["matches"] = {
        place: Match(Severity(severity), value if stored == reading else None, *flags)
        for place, (severity, value, *flags) in by_place["matches"].items()
    }
    by_place["pages"] = {
        p: [Page(n, Severity(word)) for n, word in each] for p, each in by_place["pages"].items()
    }
    return Window(**fields | {"traced": tuple(fields.get("traced", ()))} | by_place | sets)
