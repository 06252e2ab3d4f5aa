"""Gives `ts` a date, on a mesh that has a calendar.

`ts` counts from the mesh's start, so DuckDB's `epoch_ms(ts)` would be in January 1970. These macros stand
in for the calls that turn a count into a time, and take the start for their epoch. The query's text is not
touched, so they hold wherever it is run. No rule lowers these calls: a node never needs the date.
"""

UNIX_FROM_MS = 10**12  # no `ts` gets so far, so a larger number is Unix time, of September 2001 or later

_NO_CALENDAR = "DROP MACRO IF EXISTS epoch_ms; DROP MACRO IF EXISTS to_timestamp"


def calendar_macros(start_unix_ms: int | None) -> str:
    """`epoch_ms` goes both ways, so `ts >= epoch_ms(TIMESTAMP '...')` means what it seems to.

    DuckDB cannot choose among typed macros for an aggregate or an alias. So one macro serves every type,
    and `__like` gives it constants of the type of DuckDB's own answer."""
    if start_unix_ms is None:
        return _NO_CALENDAR
    plain = "system.main.epoch_ms(x)"
    back_ms = f"if(regexp_matches(typeof(x), '^(DATE|TIMESTAMP)'), {-start_unix_ms}, 0)"
    return f"""
        CREATE OR REPLACE MACRO __like(answer, time_ms, number) AS cast_to_type(
            if(typeof(answer) = 'TIMESTAMP', make_timestamp_ms(time_ms)::TEXT, number::TEXT), answer);
        CREATE OR REPLACE MACRO epoch_ms(x) AS CASE
            WHEN {plain} >= __like({plain}, {UNIX_FROM_MS}, NULL) THEN {plain}
            ELSE {plain} + (__like({plain}, {start_unix_ms}, {back_ms}) - __like({plain}, 0, 0)) END;
        CREATE OR REPLACE MACRO to_timestamp(s) AS system.main.to_timestamp(s)
            + to_milliseconds(if(s::DOUBLE < {UNIX_FROM_MS // 1000}, {start_unix_ms}, 0))"""
