"""The files that loggers and agencies write, each described as data.

All are tables of text under a header, which `sheets` finds by its column of times, whatever the separator.
A format says only what that leaves open. Its patterns are regular expressions.
"""

import re
from dataclasses import dataclass, replace

from meshjoin.scenario.importer.description import DateOrder, DecimalMark

SPELLINGS = {  # of a header, in lower case with _ between its words. The first that a file has is used
    "station": (
        *("station", "station_id", "stations_id", "site", "site_id", "site_no", "station_no"),
        *("station_reference", "stationreference", "id", "station_name", "site_name", "name", "measure"),
    ),
    "kind": ("kind", "type"),
    "latitude": ("latitude", "lat"),
    "longitude": ("longitude", "lon", "long", "lng"),
    "time": (
        *("timestamp", "timestamps", "datetime", "date_time", "mess_datum", "mess_datum_ende"),
        *("time", "date"),
    ),
    "beginning": ("mess_datum_beginn",),
    "date": ("date",),
    "zone": ("tz_cd", "tz", "zone", "timezone", "time_zone", "utc_offset"),
}
DATE_PARTS = (  # the headers of a date and a time that are written a number to a column
    *(r"year|yyyy|yr|jahr", r"month|mo|mon|monat", r"day|dd|dy|tag"),
    *(r"hours?|hh|hrs?|stunden?", r"minute[sn]?|mins?|mi|mn", r"seconds?|secs?|ss|sekunden?"),
)
FLAG_COLUMN = r"(?i)(?:(?P<of>.+)_)?(?:cd|flags?|qc|qa|quality|qualifiers?|completeness|status)(?:_code)?"
WHOLE_LINE = ("", "data", "record", "reading")  # what a flag is of, if not of a column
GOOD_FLAGS = ("", "good", "ok", "valid", "approved", "provisional", "unchecked", "complete")


@dataclass(frozen=True)
class Format:
    name: str
    sign: str  # is found in the head, which is the lines down to the header, and in no other format's
    lines_under_header: int = 0
    has_units_line: bool = False  # the first under the header
    has_ports_line: bool = False  # the file's first, which tells columns of one name apart
    has_comments: bool = False  # lines that begin with #, between tables that each have their own header
    station_in_head: str = ""  # its group is the station's name
    station_in_cell: str = ""  # its groups are the station's name and what is measured
    pads_station: bool = False  # a station's number has leading zeros in some files and not in others
    series_in_head: str = ""  # its group is the name of the logger's table
    closing: str = ""  # in a header or a measure: the value covers a span that its time ends
    zone_in_head: str = ""
    zone: str = ""  # if the format has only one
    zone_since_year: int = 0
    date_orders: tuple[DateOrder, ...] = ()  # that its program may be set to, whatever parts the fields
    decimal: DecimalMark | None = None
    bookkeeping: str = ""  # the headers of columns that hold no measurement
    noise: str = ""  # in a header: what differs from one logger to the next
    markers: tuple[str, ...] = ()  # that stand for no value
    good_flags: tuple[str, ...] = ()  # in lower case


PLAIN = Format("a table", sign="")
WITH_UNITS = replace(PLAIN, lines_under_header=1, has_units_line=True)
UNIT = (  # what may stand under the header of a plain table. Under that of the time, its layout or zone
    r"(?i)[(\[]?(?:-|[mck]?(?:m|pa|v|bar)|hpa|mb|in|inch(?:es)?|ft|feet|(?:milli|centi)?met(?:er|re)s?"
    r"|cfs|[cf]|volts?|deg.*|celsius|percent|(?!\d).*[/%°].*"
    r"|[ymdhs]{2,4}[-.:][ymdhs.:\- ]+|utc.*|gmt.*|(?-i:[A-Z]ES?[TZ]))?[)\]]?"
)
FORMATS = (
    Format(
        "Campbell TOA5",
        sign=r'\A"?TOA5\b',
        lines_under_header=2,
        has_units_line=True,
        station_in_head=r'\A"?TOA5"?[,;\t]"?([^",;\t\r\n]*)',
        series_in_head=r'\A"?TOA5(?:[^,;\t\r\n]*[,;\t]){7}"?([^",;\t\r\n]*)',
        closing=r"^(Tot|Avg|Max|Min|Std|WVc)$",
        bookkeeping="RECORD",
        markers=("NAN", "INF", "-INF"),
    ),
    Format(
        "HOBO",
        sign=r'\A"?Plot Title:|^"?(Line)?#"?[,;\t]"?Date|^"?Date Time - GMT|LGR S/N:'
        r"|^(?i:.*Host Connect.*End Of File)",
        station_in_head=r'\A"?(?:Plot Title|Serial Number): *([^"\r\n]*?)[ ,;\t-]*["\r\n]',
        date_orders=tuple(DateOrder),
        bookkeeping=(
            r"(?i)(Line)?#|(Coupler (At|De)tached|Host Connect(ed)?|Started|Stopped|End Of File|EOF"
            r"|Button (Up|Down)|(Good|Bad) Battery|New Interval|Water Detect|Power (Warn|Reset))\b.*"
        ),
        noise=r"(LGR|SEN) S/N: *[\d-]+|LBL:",
        markers=("-888.88", "-888.9"),
    ),
    Format(
        "METER ZENTRA",
        sign=r'^"?# Records:|\A.*Port ?\d.*\n"?Records:',
        has_ports_line=True,
        closing="Precip",
        station_in_head=r'\A"?([^",;\t]+)',
    ),
    Format(
        "USGS RDB",
        sign=r"^agency_cd\t",
        lines_under_header=1,
        has_comments=True,
        decimal=DecimalMark.POINT,
        closing="_00045$",  # precipitation
        bookkeeping="agency_cd",
        good_flags=("a", "p"),  # approved and provisional
        noise=r"^\d+_(?=\d{5})",  # the number of the series. What is left is the code of the parameter
        markers=("Ice", "Eqp", "Ssn", "Dis", "Mnt", "Rat", "Bkw", "Fld", "Dry", "Pr", "Tst", "***"),
    ),
    Format(
        "DWD",
        sign=r"^\s*STATIONS_ID *; *MESS_DATUM(_BEGINN)? *;",
        pads_station=True,
        closing=r"^(RWS_10|RS_0[15]|R1|MESS_DATUM_ENDE)$",  # precipitation
        zone="UTC",
        zone_since_year=2000,  # earlier times are MEZ in some products
        decimal=DecimalMark.POINT,
        bookkeeping=r"QN(_\d+)?|eor",  # QN says which checks were run, and nothing of one value
        markers=("-999",),
    ),
    Format(
        "SCAN",
        sign=r"^Site Id,Date,Time,.*\.[A-Z]-\d",
        zone_in_head=r"\(([A-Z]{1,3}ST)\)",
        noise=r"(?<=\)) +\([a-z ]+\)$",  # the soil for which a probe is calibrated
        markers=("-99.9",),
    ),
    Format(
        "Environment Agency",
        sign=r"^(?=.*\bmeasure\b)(?=.*\bdateTime\b).*\bvalue\b",
        station_in_cell=r"(?:.*/)?(.+?)-(rainfall|level|flow|gw|temperature|wind)-.*",
        zone="UTC",
        closing=r"-rainfall-(?!.*(86400|24_h))",  # a day's total has the time at which it begins
        bookkeeping="qcode",
    ),
)


def format_of(head: str) -> Format:
    return next((each for each in FORMATS if re.search(each.sign, head, re.MULTILINE)), PLAIN)
