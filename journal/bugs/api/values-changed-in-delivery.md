# Some values did not leave the base as DuckDB gave them

**How it showed.** JSON rounded a decimal of over 15 digits, in rows, answers, tables, stations, GeoJSON and the lists
in a CSV file. The console cut numbers to ten digits, and rounded integers above 2^53. A large `UHUGEINT` became -1.
GeoJSON overwrote a query's column `window_status`, and CSV had two of that name.

**Found by.** The audit of `fc189c9`.

**Cause.** Decimals went through doubles, in the service, the client and the browser. Arrow has no unsigned integer of
128 bits. The files' own column was not a reserved name.

**Fix.** `serve/values.py` writes and reads a decimal digit by digit unless a double prints as the same number. The
console keeps such a number as it was written, and shows every digit. A `UHUGEINT` comes as text. A query's
`window_status` becomes `window_status_1`, as its `report` does. The stream and MQTT carry reports, which hold no
values.

**Test.** `tests/serve/test_values.py`

**Cost.** The Python client gives a `Decimal` where a float would be wrong. A `UHUGEINT` is text, however small.

**Independent check.** A browser without `JSON.rawJSON` still rounded; the console now finds long numbers in the text, in any browser (`test_so_has_the_console[older]`). A `HUGEINT` of 39 digits, which no Parquet decimal holds, fails its window and now says why, where it blamed a corrupt answer. The verifier's change only adds `UHUGEINT` to the types that are compared as text.
