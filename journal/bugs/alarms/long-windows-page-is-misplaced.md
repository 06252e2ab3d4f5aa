# Revisions after a shortening told a flood twice, or took two for one

**What this leaves open has since been mended** by [the redesign](../../decisions/measured-all-clear.md).

**How it showed.** A flood in a replaced text's last window was raised or escalated again: when another gauge returned during the next flood, when its own gauge had been cut off since before the new text began, and when the alarm was shortened twice.
Random orders of revision then showed worse: a second flood inside that window could go untold.

**Found by.** An independent check of [the earlier fix](shortened-alarm-tells-a-flood-twice.md), on real processes. The untold flood was seen only in the judge by itself.

**Cause.** The long window's page went to a short window only if the two were in different spells. If they were in one, the page stayed behind. A revision that parted them left the flood without it, and a second flood could take it.
Once the page had moved, weighing the long window's spell forgot that it was told, since that looked for pages in the same spell only.

**Fix.** The page goes at once to the first match inside that its alarm takes, and to no other flood while a match beside the long window needs it. The long window stays told while a match inside covers it, also when it is revised with no change. Without a page of its own, it does not vouch for its neighbour.

**Test.** `tests/base/test_overlapping_texts.py` and `tests/stories/test_shortened_windows.py`, the last two.
The first file's `pages` was also given random floods and orders, with two long windows. Before, 96 of 669 cases told too much and 15 too little. After, 7 of 1,033 told too much and none too little.

**Cost.** None on the radio or in the store.

## What is left

`twice-shortened-alarm-tells-again`: those 7. They were not traced, for lack of time. Any further rule must not risk an untold flood, which is far worse than one told twice.
