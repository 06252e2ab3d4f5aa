# A computed flag sent a flood to another location in FEWS

**How it showed.** With `sum(mm) > 20 AS flooding` beside `station`, dry totals went to the location `S1_False` and the flood's to `S1_True`. Whoever had mapped the dry id got NaN just while it flooded.
A series by station also had no coordinates.

**Found by.** Independent checks.

**Cause.** Every column that was no number was taken for part of the place. Only a node gave a position.

**Fix.** Such a column is part of the place only if it follows from static columns alone, as the tracing of sources shows. A place that is a `station` has the position of its latest node.

**Test.** `tests/serve/test_export_edges.py::test_what_is_computed_from_readings_is_no_part_of_a_place` and `test_a_series_by_station_has_its_position`.

**Cost.** A query that groups by a text which it computes from readings now needs `--place`, and the refusal says so.

**Not changed.** PI-XML has no units, since a column has none. pandas reads an archive's values as `Decimal`, which is what keeps them exact. Neither gives a wrong value.
