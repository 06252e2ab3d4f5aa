"""The lines of a file that are no readings: which station they name, and whether they may be passed over.

A title gives the lines under it their meaning. So one that differs from the file's first is no bad line to
leave out: it stops the import.
"""

import re
import unicodedata
from collections.abc import Iterable

import numpy as np

from meshjoin.scenario.importer.description import ASSUMED_UTC, Description, Role, StationFrom
from meshjoin.scenario.importer.sheets import Sheet, folded, is_header
from meshjoin.scenario.importer.sources import Sources
from meshjoin.scenario.importer.stamps import Clock
from meshjoin.scenario.importer.zones import other_zone_in

STATION_WORDS = "station|site|location|gauge|gage|logger|pegel|standort|messstelle|estaci[oó]n"
_LABEL = rf"(?:{STATION_WORDS}|name)(?:[ _]?(?:name|id|no|number|code))?"
_DAMAGED_TIME = r"^[-\d/.:,+ TZAPM]*\d[-/:]\d[-\d/.:,+ TZAPM]*$"
_FOOTER = re.compile(
    r"(?i)(?:(?:sub|grand|daily|monthly|day|month) ?)?"
    r"(?:totals?|sum(?:me|ma)?|gesamt|mean|average|count|m(?:ax|in)(?:imum)?)\b"
    r"(?: \(?(?:mm|rain(?:fall)?)\)?)?"
    r"[-+\d\s.,:=]*(?:mm)?|\W*(?:end of (?:page|file|data)|page \d+(?: of \d+)?)\W*"
)


def composed(name: str) -> str:
    """A Mac writes the ü of a file's name as two characters."""
    return unicodedata.normalize("NFC", name)


class StationNames:
    """Finds the listed stations in free text."""

    def __init__(self, names: Iterable[str]) -> None:
        self.all = set(map(composed, names))
        self._by_case = {name.lower(): name for name in self.all}
        longest_first = sorted(self.all, key=len, reverse=True)
        plain = [
            each for name in longest_first if len(name) > 1 + name.isdigit() for each in (name, name.upper())
        ]
        either, plainly = ("|".join(map(re.escape, each)) or "(?!)" for each in (longest_first, plain))
        self._labelled = rf"(?i)\b{_LABEL}\W{{1,6}}({either})(?![^\W_]|[-./:]\d)"
        self._stated = rf"(?i)(?<![^\W\d] )\b(?:rain )?{_LABEL}\W{{1,6}}({either})(?!\w|[./:]\d|[- ]\w)"
        self._mentioned = rf"(?<![^\W_])(?<!\d[-./:])({plainly})(?![^\W_]|(?<=\d)[-./:]\d)"

    def among(self, texts: Iterable[str]) -> set[str]:
        """In any case."""
        known = (composed(text) for text in texts if composed(text).lower() in self._by_case)
        return {each if each in self.all else self._by_case[each.lower()] for each in known}

    def found(self, text: str, is_labelled: bool) -> list[str]:
        """A label is as in `Location: Mill`. A name such as 1 or A counts only after one."""
        pattern = self._labelled if is_labelled else self._mentioned
        return sorted(self.among(re.findall(pattern, composed(text)))) if text else []

    def of_file(self, sheet: Sheet, source: StationFrom | None = StationFrom.EITHER) -> list[str]:
        """Those that its title gives, or its name, or its folder's.

        `Nearest gauge: Mill` does not give Mill, nor does `Station: Mill Lane`."""
        stated = sorted(self.among(re.findall(self._stated, composed(_title(sheet)))))
        titled = [_title(sheet)] * bool(sheet.format.station_in_head) + stated
        named = [sheet.path.stem, sheet.path.absolute().parent.name]
        given = titled * (source != StationFrom.NAME) + named * (source != StationFrom.TITLE)
        return [name for name in dict.fromkeys(map(composed, given)) if name in self.all]

    def only_one(self, sheet: Sheet, source: StationFrom | None) -> str | None:
        """A logger that has been moved may still give its old name, so the names must not disagree."""
        names = self.of_file(sheet, source)
        if names and source == StationFrom.EITHER:
            names += [name for name in self.found(_title(sheet), True) if name not in names]
            for text in _title(sheet), sheet.path.stem:
                names += [] if names[0] in (mentioned := self.found(text, False)) else mentioned
        if len(names) > 1:
            problem = f"this file may be of the station {names[0]} or of {names[1]}"
            raise sheet.error(None, f"{problem}. Correct one, or give --station-from name or title")
        return next(iter(names), None)


def _title(sheet: Sheet) -> str:
    """The part of the head that may name the station."""
    pattern = sheet.format.station_in_head
    return "".join(re.findall(pattern, sheet.above)[:1]).strip() if pattern else sheet.above


def footers(
    sheet: Sheet, description: Description, clock: Clock, names: StationNames, sources: Sources
) -> list[int]:
    """The rows of totals and of page breaks. Raises an error at a title, and leaves the rest as bad lines."""
    if not clock.is_read.any() or not (others := sheet.filled & ~clock.is_read).any():
        return []
    first, last = np.flatnonzero(clock.is_read)[[0, -1]]
    stations, header, found = sheet.cells(description, Role.STATION), folded(sheet.headers), []
    own, titles = set(names.of_file(sheet)), {folded(each)[0]: " ".join(each) for each in sheet.titles}
    advice = "Put each table in a file of its own, or delete the line if it is only a remark"
    labels = [code for code, text in sheet.columns[0].used(others).items() if text.lower() in titles]
    is_damaged = clock.stamps.matching(_DAMAGED_TIME) & ~sheet.columns[0].having(labels)
    for row in np.flatnonzero(others & ~is_damaged).tolist():
        cells = [each[row] for each in sheet.columns]
        words, is_of_a_station = folded(cells), bool(stations and stations[row] in names.all)
        text = " ".join(each for each in cells if each and not (is_of_a_station and each in names.all))
        is_moved = any(
            word and word != at and word in header for word, at in zip(words, header, strict=False)
        )
        if row < last and (is_header(cells, "time", sources) or (is_moved and not re.search(r"\d", text))):
            raise sheet.error(row, f"this header differs from that in line {sheet.header_line}. {advice}")
        zone = other_zone_in(f"{text}\n{titles.get(words[0], '')}")  # it may take back the first title's
        is_title = bool(zone) and first < row
        if not stations and (clock.stamps[row].strip() or re.search(r"[^\W\d]", text)):
            is_headed = row < last and sheet.downloads[row] != sheet.downloads[row + 1]
            is_title |= bool({*names.found(text, False), *names.found(text, True)} - own)
            is_title |= first < row and _may_name_a_station(text, list(titles.values()), is_headed)
        if is_title and row < last:
            raise sheet.error(row, f"this title differs from the file's first: {text[:80]!r}. {advice}")
        if zone and description.zone in (None, ASSUMED_UTC):
            raise sheet.error(row, f"this speaks of a zone ({zone}). Give it with --zone")
        found += [row] * bool(_FOOTER.fullmatch(text))
    return found


def _may_name_a_station(text: str, titles: list[str], is_above_a_header: bool) -> bool:
    """One that is not listed. A remark such as `battery changed` does not, nor a total."""
    words = re.findall(r"\w+", text)
    if not words or _FOOTER.fullmatch(text):
        return False
    if any(re.findall(r"\w+", title.lower())[:1] == [words[0].lower()] for title in titles):
        return True
    if _FOOTER.match(text):
        return False
    is_a_name = not any(word[0].islower() for word in words)
    is_unlike_a_reading = titles or not re.search(r" -?\d{1,4}(?:[.,]\d+)?$", text)
    is_labelled = re.search(rf"(?i:\b{_LABEL})(?:\s*[:=]|\W+[A-Z\d])", text)
    return bool((is_a_name and is_unlike_a_reading) or is_labelled or (titles and is_above_a_header))
