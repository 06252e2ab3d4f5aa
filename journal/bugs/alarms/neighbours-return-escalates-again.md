# After a shortening, another gauge's return escalated a place for an old flood

**How it showed.** The place had flooded in the old text's last window, cleared, and was flooding again. A neighbour's return revised that window, and the open alarm was escalated for it.

**Found by.** An independent check, on real processes.

**Cause.** The unchanged match was judged again. Its own alarm had ended and the place was matching, so it was not [joined](shortened-alarm-tells-a-flood-twice.md) as before.

**Fix.** A match that is told, is no worse, and is covered by a page of the new text stays joined.

**Test.** `tests/stories/test_shortened_windows.py`: `test_a_neighbours_return_in_the_next_flood_does_not_tell_of_that_one_again`.

**Cost.** None.
