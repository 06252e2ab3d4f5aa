# What an added node's log lost after it was added was left out of a complete total

**How it showed.** A gauge logged for ten minutes, and was then added. Its log later wrapped past its first readings, and a question about that time was `complete`, with 399 mm of 700. So was a window for which it was asked late, and a question after its flash was damaged.

**Found by.** An independent check.

**Cause.** A hole was excused if it had *ended* by the time of adding. But an overwritten past or a damaged record may arise long after its end, and the node told those by the same flag as a reboot. [An earlier fix](wiped-newcomer-has-no-gap.md) had mended only the wipe.

**Fix.** The log says whether a hole is *spoilt*: it has a record that cannot be read, or lies before the oldest record, unless that is the first boot. Such a hole is never excused.
On the air its span runs back, and in a digest its flag is 2. So every other hole has the very bits that it had: six runs of 40 nodes under 25 faults each sent the same frames before and after. Nothing that is stored changes.

**Test.** `tests/stories/test_newcomers.py`, whose four cases with a loss failed. `tests/node/test_log.py` has a crash's boot that has become the oldest record.

**Cost.** It is a change to wire 4. A log that had wrapped before its node was added now gives a gap too, though the manual excused that. The node does not know when it was added, nor the base when a record went.

**Not chosen.** One more bit in each hole, which would have changed the frames of every run with a reboot.
