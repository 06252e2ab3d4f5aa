# A GeoJSON feature's id was dropped in silence

**How it showed.** A table of districts whose codes were the features' ids had no column for them.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only `properties` and `geometry` were read.

**Fix.** It is the column `id`, or `feature_id` if a property has that name and other values.

**Test.** `tests/scenario/test_polygons.py::test_a_features_id_is_a_column`

**Cost.** Such a table has one more column.

**Tried and failed.** Nothing.

**Independent check.** That column changed the fingerprint, so an earlier run could be neither resumed nor verified. Such a run now [keeps its tables as it read them](polygons-in-degrees.md) (`tests/cli/test_earlier_run.py`).
