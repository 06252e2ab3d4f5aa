# Some values did not leave the base as DuckDB gave them

**How it showed.** JSON rounded a decimal of over 15 digits, in rows, answers, tables, stations, GeoJSON and the lists
in a CSV file. The console cut numbers to ten digits, and rounded integers above 2^53. A large `UHUGEINT` became -1.
GeoJSON overwrote a query's column `window_status`, and CSV had two of that name.

**Cause.** Decimals went through doubles, in the service, the client and the browser. Arrow has no unsigned integer of
128 bits. The files' own column was not a reserved name.

**Fix.** `serve/values.py` writes and reads a decimal digit by digit unless a double prints as the same number. The
console keeps such a number as it was written, and shows every digit. A `UHUGEINT` comes as text. A query's
`window_status` becomes `window_status_1`, as its `report` does. The stream and MQTT carry reports, which hold no
values.

**Test.** `tests/serve/test_values.py`

**Cost.** The Python client gives a `Decimal` where a float would be wrong. A `UHUGEINT` is text, however small. A
browser without `JSON.rawJSON` still rounds beyond 15 digits.
