# `meshjoin verify` and the base disagreed on what a replaced text owes after a wipe

**How it showed.** A query was replaced by one with longer windows, and the base was wiped before the new text's first. The verifier found windows of the old text "never reported".

**Found by.** The audit of `fc189c9`.

**Cause.** The emulator moved both submissions to the end of the wipe, but not the old text's end, so it stopped before its successor began. The verifier was right that windows were left out.

**Fix.** [Submissions keep their times](../store/wiped-base-never-reports-owed-windows.md), so the old text reports until the new one's first window, and both judges apply the same rule as without a wipe.

**Test.** `tests/stories/test_base_disk.py::test_a_text_that_was_replaced_before_a_wipe_still_reports_until_its_successor_begins`

**Cost.** None.

**Independent check.** The new rule demands every window that the old one did, as early, and more. It agreed with the base on random replacements among stacked wipes and rollbacks.
