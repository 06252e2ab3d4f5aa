"""Zones as files write them, and the way from a local clock to UTC."""

import re
from collections.abc import Iterable
from datetime import datetime, timedelta, timezone, tzinfo
from functools import cache
from zoneinfo import ZoneInfo, available_timezones

import numpy as np
from numpy.typing import NDArray

Times = NDArray[np.int64]  # in milliseconds since 1970

HOUR_MS, DAY_MS, YEAR_MS = 3_600_000, 86_400_000, 366 * 86_400_000
EPOCH = datetime(1970, 1, 1)
_HOURS_EAST = {
    **{"Z": 0, "UTC": 0, "GMT": 0, "WET": 0, "BST": 1, "WEST": 1, "CET": 1, "MEZ": 1, "CEST": 2, "MESZ": 2},
    **{"EET": 2, "EEST": 3, "AST": -4, "ADT": -3, "EST": -5, "EDT": -4, "CST": -6, "CDT": -5, "MST": -7},
    **{"MDT": -6, "PST": -8, "PDT": -7, "AKST": -9, "AKDT": -8, "HST": -10, "AEST": 10, "AEDT": 11},
    **{"AWST": 8, "NZST": 12, "NZDT": 13, "JST": 9},
}
_OFFSET = re.compile(r"(?:UTC|GMT)? ?([+-])(?!\d{3}$)(0?\d|1[0-4])(?::?(00|30|45))?")  # -300 may be minutes
_MENTION = re.compile(
    r"(?<![A-Za-z0-9])(?:(?i:UTC|GMT)(?: ?[+-]\d\d?(?::?\d\d)?)?"
    r"|(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/[A-Za-z_/]+(?:[+-]\w+)*"
    rf"|{'|'.join(name for name in _HOURS_EAST if name != 'Z')})(?![A-Za-z0-9])"
)
# How titles speak of a clock that is not UTC, and of a zone that they leave unnamed.
_LOCAL_TIME = (
    r"(?:local|summer|winter|daylight(?: saving)?) time|(?:orts|lokal|sommer|winter|normal)zeit"
    r"|(?:lokale?|gesetzliche) (?:zeit|tijd|tid)|(?:zomer|winter)tijd|(?:somm[ae]r|vinter|normal)tid"
    r"|heure (?:locale|légale|d.été|d.hiver)|h?or(?:a|[aá]rio) (?:local|legal|solar|oficial|de ver[aã])"
    r"|czas (?:lokalny|letni|zimowy|urzędowy)|(?:místní|letní) čas|yerel saat|waktu setempat"
    r"|(?:местное|московское) время|місцевий час|(?:北京|当地|本地)时间|(?:現地|當地|日本)時間|標準時"
    r"|현지 ?시간|표준시|توقيت"
)
_SOME_ZONE = (
    r"time ?zone|standard time|zeitzone|tijdzone|tids?[sz]on|fuseau|[fh]uso h?or[aá]rio|zona horaria"
    r"|strefa czasowa|časové pásmo|saat dilimi|zona waktu|часов(?:ой|ий) пояс|时区|時區|タイムゾーン|시간대"
    # Whatever is said of all the times may be a zone. So may a region's time, or a word such as IST.
    r"|\ball time(?:s|stamps)\b|\btime(?:s|stamps) (?:are|in|given|shown)\b|zeitangaben|alle zeiten"
    r"|\b(?:tz|times) ?[:=]|\(\w+ time\)"
    r"|(?:eastern|western|central|european|atlantic|pacific|mountain) time|europäische\w* zeit"
    r"|\btime(?:s|stamps?)?\b(?: is| in)?\W{1,3}(?-i:[A-Z]{1,4}T)\b"
)
# Beside UTC, these make it the zone that a clock is measured from, and not the one that it shows.
_DISTANCE = (
    r"offset|ahead|behind|\bplus\b|\bminus\b|(?<![\w.:])[+\u2212\u2013-]\d\d?(?::?\d\d|[.,](?:0+|50?|75))?(?![\w./-])"
    r"|(?:UTC|GMT)\s*[+\u2212]|(?:UTC|GMT)[^\d,;]*[,;]?\s*\d\d?(?:[.,]\d+)?\s*(?:h\w*|st\w+)?\W*$"
    r"|\d\s*(?:h|hours?|hrs?|heures?|horas?|stunden?)\s+(?:\w+\s+){1,2}(?:UTC|GMT)"
)
_NO_DISTANCE = re.compile(  # an offset of nothing, and a number that is said to be a position
    r"(?i)(?<=UTC|GMT) ?[+-]00?(?::?00)?(?![.,:]?\d)"
    r"|\b(?:lat|latitude|lon|long|longitude|lng)\b[ .:=,;\t]*[+\u2212-]?\d+(?:[.,]\d+)?"
)
BRACKETS = re.compile(r"[(\[][^)\]]*[)\]]")
_LAYOUT = re.compile(r"(?i)(?:[ymdhs]+[-/.: T]?){2,}(?<![(\[]ms)(?<!T)|ISO[ -]?8601|24 ?h(?:ours?|rs?)?")
EXAMPLES = "such as Europe/London, +01:00 or UTC"


def without_the_understood(header: str) -> str:
    """Of a time's header: its zone, and a layout such as (yyyy-mm-dd hh:mm)."""
    return BRACKETS.sub(lambda remark: _LAYOUT.sub("", remark[0]), _MENTION.sub("", header, count=1))


def remark_in(header: str) -> str:
    """What else it has in brackets, in any language."""
    remark = "".join(BRACKETS.findall(without_the_understood(header)))
    return remark if re.search(r"[^\W_]", remark) else ""


def zones_in(text: str) -> list[str]:
    return _MENTION.findall(text)


def other_zone_in(text: str) -> str:
    """The first that is not UTC, or else words that speak of such a zone."""
    text = _NO_DISTANCE.sub("", text)
    mentions = zones_in(re.sub("(?i)offset", " ", text))  # as in UTCOffset
    words = re.findall(f"{_LOCAL_TIME}|{_DISTANCE}" if mentions else _LOCAL_TIME, text, re.IGNORECASE)
    for clause in re.split(r"[.;]\s+(?=\w+\W+\w)", text):  # UTC in another says nothing of this one's zone
        if not zones_in(re.sub("(?i)offset", " ", clause)):
            words += re.findall(_SOME_ZONE, clause, re.IGNORECASE)
    others = [each for each in mentions if yearly_offsets([each]) != {timedelta(0)}]
    return next(iter([*others, *words]), "")


def yearly_offsets(names: Iterable[str], local: tzinfo | None = None) -> set[timedelta | None]:
    """That these zones have in winter or in summer. None stands for a name that is no zone."""
    return {moment.utcoffset() for name in names for moment in _seasons(zone_named(name, local))}


def _seasons(zone: tzinfo | None) -> list[datetime]:
    return [datetime(2025, month, 15, tzinfo=zone) for month in (1, 7)]


@cache
def zone_named(name: str, local: tzinfo | None = None) -> tzinfo | None:
    """An abbreviation that the `local` zone uses has that meaning: CST is Chinese as well as American."""
    for moment in _seasons(local) if local else ():
        if moment.tzname() == name.upper():
            return timezone(moment.utcoffset() or timedelta(0))
    if name.upper() in _HOURS_EAST:
        return timezone(timedelta(hours=_HOURS_EAST[name.upper()]))
    if offset := _OFFSET.fullmatch(name.upper()):
        return timezone(int(f"{offset[1]}1") * timedelta(hours=int(offset[2]), minutes=int(offset[3] or 0)))
    return ZoneInfo(name) if "/" in name and name in _zone_names() else None


@cache
def _zone_names() -> set[str]:
    return available_timezones()


def offsets_ms(local: Times, zone: tzinfo) -> tuple[Times, Times]:
    """From UTC, before and after any change of the clocks that a time falls in.

    The first is the greater for a time that happened twice, and the less for one that never did."""
    days, day_of = np.unique(local // DAY_MS, return_inverse=True)
    dawn = np.array([_offset_ms(day * DAY_MS, zone, 0) for day in days.tolist()], np.int64)
    dusk = np.array([_offset_ms((day + 1) * DAY_MS - 1, zone, 1) for day in days.tolist()], np.int64)
    before, after = dawn[day_of], dawn[day_of]
    changing = np.flatnonzero((dawn != dusk)[day_of])
    times, time_of = np.unique(local[changing], return_inverse=True)
    for fold, offsets in enumerate((before, after)):
        offsets[changing] = np.array([_offset_ms(each, zone, fold) for each in times.tolist()])[time_of]
    return before, after


def _offset_ms(local_ms: int, zone: tzinfo, fold: int) -> int:
    offset = (EPOCH + timedelta(milliseconds=local_ms)).replace(tzinfo=zone, fold=fold).utcoffset()
    return (offset or timedelta(0)) // timedelta(milliseconds=1)
