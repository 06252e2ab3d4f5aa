# After an upgrade, a revision repeated the pairs that its window had published

**How it showed.** `26dd028` had published one pair of gauge and probe in an incomplete window of two minutes. After the upgrade the other probe returned, and the revision added both pairs.

**Found by.** An independent test of the released programs.

**Cause.** That release stored no answer for a plain listing of pairs. The text is now a rolling join over partials, and with no stored answer the revision took every row for new. A special case covered this only where there were no partials.

**Fix.** The published rows are made again from the chunks on which the last report rests, and the revision extends those as it would any stored answer. The special case has gone. The other way round failed too: a stored answer was passed over if the text had become a plain listing. A stored answer now always comes first. See [the decision](../../decisions/windows-across-releases.md).

**Test.** `tests/upgrade/test_open_windows.py`, the first two.

**Cost.** One read of a window's chunks on the base's loop for each try at its first revision after such an upgrade. It was not timed. No other window pays.
