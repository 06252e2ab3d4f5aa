# Previews and plans answered 500 after a retirement

**Found by** an independent check. It lasted while a version that was being replaced owed a window with a leaver.

**Cause.** An explanation's snapshot left that version out of its queries, but kept the holds on its blocks.

**Fix.** `CatalogApi._begin` keeps only the holds of the blocks that it places.

**Test.** `test_a_text_that_still_owes_a_leavers_window_hinders_no_preview_of_its_successor`.

**Cost.** None.
