# After a text grouped by station, a PI file split or misplaced its series

**How it showed.** A text that grouped by `node` was replaced by one that grouped by `station`. Each station then had two series with one `locationId`, each with `NaN` where the other had a value. If both columns were called `gauge`, the earlier windows went under the bare ids of the nodes, so a station whose code is a number got another's rain.

**Found by.** An independent check of [the fix that made a name one column](replaced-text-empties-its-exported-column.md), which caused it. The release refused both exports.

**Cause.** A node's place was keyed by kind and code, and a station's by the code alone. And the merged column was text, in which no node's id was recognised.

**Fix.** In results, one `locationId` is one place. Numbers that name a place are cast back to their own text's type, so a later decimal no longer turns the place `1` into `1.0` either.

**Test.** `tests/serve/test_export_names.py`: the last three tests.

**Cost.** Two places of one window that come to the same `locationId` are now refused, where the file had two series that no reader could tell apart. A gauge and a probe of one station in one `node` column are such a pair. `place` can name a column that tells them apart.

**Tried and failed.** Nothing.
