# Polygons in degrees held no station, and parts that overlapped left one out

**How it showed.** On an imported mesh, ordinary GeoJSON was accepted, and every window was complete with no rows in heavy rain. A gauge inside two parts of one feature was left out of a complete window.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Coordinates were always taken for metres, and only the form of the rings was checked. The engine counts crossings over all parts at once.

**Fix.** `scenario/polygons.py` converts degrees by the mesh's origin, refuses a file whose units are in doubt, merges parts that overlap, and refuses an invalid polygon. A table that holds no station gets a warning, for what no rule can tell, such as a national grid with no `crs`. See [the rules](../../../docs/scenarios.md#polygons).

**Test.** `tests/scenario/test_polygons.py`, and `tests/serve/routes/test_tables.py::test_polygons_in_degrees_hold_their_stations_or_the_operator_is_told`

**Cost.** On a mesh with an origin, a table in metres that lies within 360 by 90 m of the base must now name its units. Invalid polygons that used to load are refused: the coast in `test_lookups_read_back_as_they_were_written` had no area, and now has one. Tables that a store already holds stay as they were.

**Tried and failed.** Nothing.

**Independent check.** A zone whose corners lie in a line, as the generator can draw, was refused too, and with it the saved trial `135-odd`. Such a zone now loads as it did, and that trial is its test.

**Independent check.** One latitude a hair past the pole, or one typing error, made a whole file be read as metres, and any polygon over 0, 0 silenced the warning, since the base is there.
Rounding at a pole is now allowed, a file to which both rules apply is refused, and the base does not count for the warning (the last two tests of `tests/scenario/test_polygons.py`). A file with such an error and no polygon near the mesh still gets only the warning.

The same check found that an earlier run could be neither resumed nor verified, and was said to be of another scenario. If its fingerprint fits the tables as they were given, they are now read so, with a warning (`tests/cli/test_earlier_run.py`).
To convert them would change published rows, so polygons in degrees stay empty in such a run until they are loaded again.
