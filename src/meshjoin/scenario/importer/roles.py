"""Proposes a role for each column, from its header and from what it holds. Where in doubt, it asks.

A column that may hold a part of the time, or the station, is not left out by --skip-column, which may be a
pattern or be meant for other files. Only --role settles it.
"""

import re

import numpy as np

from meshjoin.scenario.importer.description import Description, Role
from meshjoin.scenario.importer.formats import FLAG_COLUMN
from meshjoin.scenario.importer.numbers import number_in
from meshjoin.scenario.importer.order import may_have_twelve_hours
from meshjoin.scenario.importer.sheets import DATE, Sheet, spelt_as
from meshjoin.scenario.importer.sources import Sources, identifier, is_among
from meshjoin.scenario.importer.times import AM, PM
from meshjoin.scenario.importer.titles import STATION_WORDS, StationNames
from meshjoin.scenario.importer.zones import BRACKETS, DAY_MS, HOUR_MS, Times, yearly_offsets, zone_named
from meshjoin.scenario.model import ScenarioError

# What cells hold.
_CLOCK = r"(?i)(?:^|\d[ T])\d\d?(?:[:h]\d\d|[.\d]*\s?[ap]\.?\s?m|\d\d ?h)|^0\d[0-5]\d$"
_NUMBER = r"^[-+]?[\d.,]+$"
_PAST_MIDNIGHT = r":0?[1-9]|[1-9]0?:|\d{10}"
_AM_OR_PM = r"(?i)^[ap]\.?\s?m\.?$"
_OTHER_HALVES = r"(?i)^(?:morning|afternoon|evening|[vnfe]m|(?:vor|nach)m\S*|matin|soir|[上下]午|午[前後])$"
_LIKE_A_ZONE = r"^(?:[A-Z]{1,4}T|UTC.*|GMT.+|MES?Z|\w+/\w+)$"
_ALSO_WORDS = ({"WET"}, {"WEST"}, {"EAST"}, {"EAST", "WEST"})
# What headers say, as `words_of` gives them.
_TIME_OF_DAY = (
    r"(?:(?:obs\w*|read\w*|sampl\w*|local|log\w*|clock)_)?time(?:_of_(?:day|obs\w*|reading))?|clock|hour"
    r"|hour_?min\w*|hh_?mm|(?:uhr)?zeit|heure|h?ora|tijd|tid"
)
_OF_AN_EVENT = (
    r"max|(?<!hour_)(?<!hour)min|peak|gust|duration|sun(?:rise|set|shine)"  # not the reading's time
)
_PARTS = {  # of a time that is a whole number of these, the column that may hold the rest
    DAY_MS: rf"(?:hour|hr)(?:_\w+)?|hh|hrmn|(?:\w+_)?time|stunde|uur|{_TIME_OF_DAY}",
    HOUR_MS: r"minutes?|minut[oa]|minuut|mi",
    60_000: r"seconds?|sec|ss|sekunde|seconde|segundo",
}
_HALF = r"a_?m_?p_?m|a_p|meridi\w+|half(?:_of)?(?:_day)?"
_ONE_HALF = r"(?:is_)?(?:[ap]_?m|morning|afternoon)(?:_flag)?"  # over yes and no
_OF_A_STATION = rf"{STATION_WORDS}|(?:^|_)(?:id|no|nr|number|code|ref)$"
_REMARKS = r"(?:\w+_)?(?:remarks?|comments?|notes?)|observer|bemerkung(?:en)?|commentaires?"
_SERIES = r"(?:\w+_)?(?:parameter|variable|measure\w*|series|sensor|interval|period|table|units?|type)"

MOST_SERIES = 3  # a column with more numbers than this, such as a wave's period, is a measurement
_ONE_EACH = (Role.STATION, Role.TIME, Role.DATE, Role.HALF, Role.ZONE, Role.BEGINNING)


def words_of(header: str) -> str:
    """`ObsTime (LST)` becomes obs_time."""
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", identifier(BRACKETS.sub("", header))).lower()


def dropped_numbers(sources: Sources) -> list[str]:
    return [flag for flag in sources.drop_flags if number_in(flag) is not None]


class _Column:
    """As it is in the rows that have a date, so without titles and totals."""

    def __init__(self, sheet: Sheet, position: int, given: Description, sources: Sources) -> None:
        self.place, self.cells, self.rows = position, sheet.columns[position], sheet.filled
        self.header, self.label = sheet.headers[position], sheet.labels[position]
        self.name, self.words = identifier(self.label), words_of(self.header)
        self.role = sources.role_given(self.label) or given.columns.get(self.label)
        names = self.name, identifier(sheet.bare(self.label))
        self.is_skipped = any(is_among(name, sources.skipped) for name in names)
        self.is_measured = is_among(self.name, sources.measured)
        self.is_bookkeeping = bool(re.fullmatch(sheet.format.bookkeeping, self.header))
        self.is_named_a_flag = bool(re.fullmatch(FLAG_COLUMN, self.name))

    def share(self, pattern: str) -> float:
        """Of its cells that are not empty."""
        count = int(np.count_nonzero(self.cells.matching(pattern) & self.rows))
        return count and count / int(np.count_nonzero(self.cells.is_filled() & self.rows))

    def texts(self) -> list[str]:
        return [text for text in self.cells.used(self.rows).values() if text]

    def stations(self, names: StationNames) -> set[str]:
        is_otherwise = self.is_bookkeeping or self.is_named_a_flag
        return set() if is_otherwise else names.among(self.texts())


class Roles:
    """Each `find_` method fills roles that are still open. What the user has given stands."""

    def __init__(self, sheet: Sheet, given: Description, sources: Sources) -> None:
        self._sheet, self._sources, self._zone = sheet, sources, given.zone
        self._columns = [_Column(sheet, p, given, sources) for p, label in enumerate(sheet.labels) if label]

    def so_far(self) -> dict[str, Role]:
        for role in _ONE_EACH:
            labels = [each.label for each in self._having(role)]
            if len(labels) > 1 or (role == Role.TIME and not labels):
                problem = f"one column must be the {role}, and {' and '.join(labels) or 'none'} would be"
                raise self._sheet.error(None, f"{problem}. Say which with --role")
        roles = {(each.label, each.role): None for each in self._columns if each.role}
        single = {each.label for each in self._having(*_ONE_EACH)}
        if len(roles) > len({label for label, _ in roles}) or len(single) < sum(
            each.label in single for each in self._columns
        ):
            raise self._sheet.error(None, "two columns have one header. Rename one")
        return dict(roles.keys())

    def _having(self, *roles: Role | None) -> list[_Column]:
        return [each for each in self._columns if each.role in roles]

    def _open_for(self, role: Role) -> list[_Column]:
        return [] if self._having(role) else self._having(None)

    def _spelt_as(self, role: Role) -> list[_Column]:
        columns = [each for each in self._open_for(role) if not each.is_skipped]
        return [columns[at] for at in spelt_as(role, [each.header for each in columns])]

    def _doubt(self, column: _Column, role: Role, what: str) -> ScenarioError:
        name = column.name if column.name.strip("_") else repr(column.label)
        choices = f"If so, give --role {name}={role}; if not, --role {name}=unused or --role {name}=value"
        return self._sheet.error(None, f"the column {column.header!r} may be {what}. {choices}")

    def find_times(self) -> None:
        for role in (Role.TIME, Role.DATE, Role.BEGINNING):
            for column in self._spelt_as(role)[:1]:
                column.role = role
        stamps = self._having(Role.TIME, Role.DATE)
        if (is_dated := np.logical_or.reduce([each.cells.matching(DATE) for each in stamps])).any():
            for column in self._columns:
                column.rows = is_dated
        if len(stamps) != 1:
            return
        if not is_dated.any():
            dates = [each for each in self._open_for(Role.DATE) if each.share(DATE) >= 0.5]
            if len(dates) == 1 and not dates[0].is_skipped:
                dates[0].role = Role.DATE
        elif not stamps[0].share(_PAST_MIDNIGHT):
            for column in self._having(None):
                if column.share(_CLOCK) >= 0.5 and not re.search(_OF_AN_EVENT, column.words):
                    if column.is_skipped or not re.fullmatch(_TIME_OF_DAY, column.words):
                        raise self._doubt(column, Role.TIME, "part of the time")
                    stamps[0].role, column.role = Role.DATE, Role.TIME
                    return
        if not self._having(Role.TIME):
            stamps[0].role = Role.TIME

    def find_rest_of_time(self, local: Times) -> None:
        """`local` is what the columns found so far say. A and P may also be flags, and PM initials."""
        for column in (each for each in self._having(None) if not each.is_measured):
            units_ms = (unit_ms for unit_ms, names in _PARTS.items() if re.fullmatch(names, column.words))
            if any(not (local % each).any() and any(map(number_in, column.texts())) for each in units_ms):
                problem = f"the column {column.header!r} may be part of the time"
                choices = f"--measured {column.name} or --role {column.name}=unused"
                raise self._sheet.error(None, f"{problem}. Write the time in one column, or give {choices}")
        is_short, has_clock = may_have_twelve_hours(local), (local % DAY_MS).any()
        for column in self._open_for(Role.HALF):
            am, pm, other, spelt_out = map(column.share, (AM, PM, _OTHER_HALVES, _AM_OR_PM))
            is_named = re.fullmatch(_HALF, column.words)
            if (is_named and am + pm) or (am and pm and spelt_out > 0.5 and not column.is_skipped):
                column.role = Role.HALF
                return
            is_alike = has_clock and am + pm + other >= 0.5 and not column.is_named_a_flag
            is_yes_or_no = has_clock and re.fullmatch(_ONE_HALF, column.words) and len(column.texts()) <= 2
            if is_short and (is_named or spelt_out or is_alike or is_yes_or_no):
                raise self._doubt(column, Role.HALF, "part of the time, as AM and PM")

    def find_station(self, names: StationNames) -> None:
        form, own = self._sheet.format, set(names.of_file(self._sheet))
        for column in self._spelt_as(Role.STATION):
            if self._counts_lines(column):
                numbers, listed = list(map(int, column.texts())), column.stations(names)
                if listed and (len(listed) == len(numbers) or max(numbers) - min(numbers) >= len(numbers)):
                    raise self._doubt(column, Role.STATION, "the station, or count the lines")
                column.role = Role.UNUSED
        spelt = self._spelt_as(Role.STATION)
        listing = (
            each for each in spelt if form.station_in_cell or form.pads_station or each.stations(names)
        )
        others = (each for each in self._open_for(Role.STATION) if self._is_station(each, names, own))
        if found := next(listing, None) or next(others, None) or next(iter(spelt), None):
            found.role = Role.STATION
        for column in (each for each in self._open_for(Role.STATION) if not each.is_skipped):
            if strangers := set(names.found(column.header, is_labelled=False)) - own:
                problem = f"the column {column.header!r} names the station {min(strangers)}"
                advice = f"Give each station lines of its own, or give --role {column.name}=value"
                raise self._sheet.error(None, f"{problem}. {advice}")

    def _is_station(self, column: _Column, names: StationNames, own: set[str]) -> bool:
        """Whatever its header. A small number may be a station's by chance."""
        if not (listed := column.stations(names)):
            return False
        is_long = min(map(len, listed)) > 2
        is_hinted = re.search(_OF_A_STATION, column.words) and not self._counts_lines(column)
        is_plain = not all(map(str.isdigit, listed)) or (is_hinted and is_long)
        is_full = column.cells.is_filled()[column.rows].all()
        if is_plain and is_full and not column.is_skipped and (not own or own & listed):
            return True
        are_all = len(listed) == len(column.texts())
        if (listed != own or not are_all) and (is_plain or is_hinted or (is_long and are_all)):
            raise self._doubt(column, Role.STATION, "the station")
        return False

    def _counts_lines(self, column: _Column) -> bool:
        """No number comes twice in one download. Lines that are all of one time are of several stations."""
        if re.search(STATION_WORDS, column.words) or column.share(r"^\d+$") < 1:
            return False
        rows = column.rows
        pairs = self._sheet.downloads[rows] * len(column.cells.texts) + column.cells.codes[rows]
        is_timed = any(np.ptp(each.cells.codes[rows]) for each in self._having(Role.TIME, Role.DATE))
        return is_timed and len(column.texts()) > 1 and len(np.unique(pairs)) == len(pairs)

    def find_zone(self) -> None:
        """`zone` may also be a district, such as West."""
        spelt = self._spelt_as(Role.ZONE)
        for column in [each for each in spelt if each.words != "zone"][:1]:
            column.role = Role.ZONE
        for column in self._open_for(Role.ZONE):
            texts = column.texts() if column in spelt or column.share(_LIKE_A_ZONE) == 1 else []
            zones = [t for t in texts if zone_named(t) or (column in spelt and re.fullmatch("[A-Z]+ST", t))]
            words = {each for each in zones if each.isalpha() and each.upper() not in ("UTC", "GMT", "Z")}
            is_plain = not words or (all(map(str.isupper, words)) and words not in _ALSO_WORDS)
            if self._zone and (local := zone_named(self._zone)):
                is_plain &= yearly_offsets(words, local) <= yearly_offsets([self._zone])
            if column in spelt and zones == texts and is_plain:
                column.role = Role.ZONE
                return
            if zones and not (column.is_skipped and (self._zone or not is_plain)):
                raise self._doubt(column, Role.ZONE, "the zone of the time")

    def find_values(self) -> None:
        for column in self._having(None):
            is_remarks = re.fullmatch(_REMARKS, column.words) and column.share(_NUMBER) < 0.5
            if column.is_skipped or column.is_bookkeeping or is_remarks:
                column.role = Role.SERIES if self._names_series(column) else Role.UNUSED
            else:
                column.role = Role.FLAG if self._holds_flags(column) else Role.VALUE

    def _names_series(self, column: _Column) -> bool:
        """Leaving out what tells two series apart would merge them."""
        is_named = re.fullmatch(_SERIES, column.words) or (
            re.fullmatch(rf"(?:{STATION_WORDS})(?:_(?:id|no|name))?", column.words)
            and self._open_for(Role.STATION)
        )
        if is_named:
            return column.share(_NUMBER) < 1 or len(column.texts()) <= MOST_SERIES
        is_otherwise = column.is_bookkeeping or column.is_named_a_flag or re.fullmatch(_REMARKS, column.words)
        return not is_otherwise and self._may_be_a_key(column)

    def _may_be_a_key(self, column: _Column) -> bool:
        """Whatever its header: a word in every line, each again and again, beside one column of values."""
        others = [
            each for each in self._having(None, Role.VALUE) if not (each.is_skipped or each.is_bookkeeping)
        ]
        counts = np.bincount(column.cells.codes[column.rows])
        is_full = column.cells.is_filled()[column.rows].all()
        is_of_words = is_full and not column.share(_NUMBER) and (counts > 1).sum() > 1
        return bool(is_of_words) and sum(not each.is_named_a_flag for each in others) == 1

    def _holds_flags(self, column: _Column) -> bool:
        """Flags that are all numbers make a column like any other, unless a number is to be dropped."""
        if not column.is_named_a_flag:
            return False
        is_dropped = dropped_numbers(self._sources) and not column.is_measured
        return bool(is_dropped or not column.texts() or None in map(number_in, column.texts()))
