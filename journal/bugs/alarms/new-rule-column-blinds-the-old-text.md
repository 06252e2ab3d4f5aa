# A rule that named a new text's column ignored the earlier text's floods

**How it showed.** A column was added by a replacement, and named as `severity_column`. A gauge then returned with a flood, and no alarm was raised.

**Found by.** An independent check, on real processes.

**Cause.** A text that lacked any of the columns gave no matches at all, and an unknown window raises nothing.

**Fix.** Each column is looked for by itself. The columns of former rules are stored, and stand in for a place or a severity. Whatever is still lacking is null, or the default.

**Test.** `tests/serve/test_alarm_rules.py`, the first two.

**Cost.** An alarm whose place is partly null may stay unknown until it is withdrawn.

**Tried and failed.** For a place, that [named the wrong one](new-place-raises-the-wrong-catchment.md).
