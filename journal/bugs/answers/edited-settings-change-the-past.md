# An edited precision or origin changed rows that had been published

**How it showed.** A listing of pairs had 150.0 mm in a `DECIMAL(5,1)`. With `DECIMAL(3,1)` in its place, the same report read back as a table that Arrow calls invalid. A wider precision changed its type. A base started on either, and on another origin, by which it gives every old row and polygon its degrees.

**Found by.** Following a lead of an independent check. That also suspected `burst`, which only prices and timers read: the same reports read back unchanged.

**Cause.** The store's marks of a deployment left both out.

**Fix.** A base marks them as it starts, and no later one starts on others. An origin may still be given where there was none.

**Test.** `tests/service/test_folder.py::test_nor_on_another_precision_or_origin_though_one_may_be_given_and_a_burst_changed`

**Cost.** A mistyped origin cannot be corrected after the first start. An edit in the same stop as the upgrade is not seen, since earlier releases kept no such mark.
