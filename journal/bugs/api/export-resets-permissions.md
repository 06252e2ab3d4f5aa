# `export --out` reset its file's permissions

**How it showed.** A file of mode 600 became readable by all.

**Found by.** An independent check of the clients and connectors.

**Cause.** The draft that replaces it was made as any new file is.

**Fix.** `disk.put` gives the draft the old file's group and mode before it writes, unless its caller names a mode.

**Test.** `tests/serve/test_export_edges.py::test_a_file_that_is_replaced_keeps_its_permissions`

**Cost.** None. The owner and any access list are still not carried over.
