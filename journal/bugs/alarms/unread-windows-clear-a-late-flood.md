# Windows that had not read a place helped to clear its late flood

**How it showed.** A place was left out of a query and put back. Its flood was learnt afterwards, and cleared before it had had `clear_after` quiet windows.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** A finding says that a place is unwatched only if that was then in alarm. [The mend for that](late-flood-at-an-unread-place-is-cleared.md) asked only the newest window's text.

**Fix.** Every window that would clear an alarm is asked.

**Test.** `tests/base/test_unwatched_places.py`: `test_windows_that_did_not_read_a_place_do_not_help_to_clear_its_late_flood`.

**Cost.** None.
