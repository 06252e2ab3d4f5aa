# A node that lost its flash stopped saying that its measure was NULL

**How it showed.** A measure turned NULL in a flood, and then its node was wiped. The alarm cleared.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** A node told only of columns that had had a value in its log. So silence stood for health, on the word of a memory that can be lost.

**Fix.** It tells of every NULL column that the plan reads, and remembers nothing. The base alone excuses a station that never had the column. It goes by the spot, so a successor inherits that. If the station was missing when the alarm was raised, it goes by its last word.

**Test.** `tests/stories/test_lapses.py`: `test_nor_does_one_whose_node_has_lost_its_flash`, `test_a_station_that_lacks_a_column_is_excused_though_it_was_down_when_the_alarm_was_raised`.

**Cost.** About 5 bytes with each batch of a station that lacks a column which a query reads. With 3 of 12 gauges so, a dry mesh went from 668 days to 646. Admission does not price that. A column that no query reads now costs nothing.
An alarm that is open during the upgrade, at a place with such a station, may have to be withdrawn.
