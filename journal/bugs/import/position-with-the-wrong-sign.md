# A station with the wrong sign was imported hundreds of kilometres away

**How it showed.** Nothing was said. Nor was a column `E/W` heeded.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Degrees were checked only for their range.

**Fix.** The import stops if the other sign would put a far station ten times as near to the base, or if a column of hemispheres contradicts the sign.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_position_whose_sign_is_in_doubt_stops_the_import`

**Cost.** Within 25 km of the equator or the prime meridian, a wrong sign still passes.

**Tried and failed.** Nothing.
