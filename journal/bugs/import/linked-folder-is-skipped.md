# A linked folder of readings was left out in silence

**How it showed.** Half of the readings were imported, with exit code 0.

**Found by.** An independent check of the clients and connectors.

**Cause.** `Path.rglob` enters no link. It also passes over a folder that it may not read.

**Fix.** The importer walks the folders itself, follows links, reads each folder once, and stops at one that it cannot read.

**Test.** `tests/scenario/test_import_doubts.py::test_a_linked_folder_is_read_and_only_once`

**Cost.** None.
