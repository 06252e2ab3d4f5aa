# After a change of a rule's place, two late floods were told as one

**How it showed.** Thirteen complete, dry windows lay between them.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** The change deleted all findings, and complete windows are never judged again. That began to matter with [another fix](new-place-forgets-a-late-flood.md).

**Fix.** Findings stay, and say by which places they were made. Under other places, one is quiet if it had no doubt, and otherwise unknown.

**Test.** `tests/serve/test_alarm_acts.py`: `test_a_calm_from_before_the_place_was_changed_still_parts_two_floods`.

**Cost.** The matches of a complete window from before the change do not count towards `raise_after`.
