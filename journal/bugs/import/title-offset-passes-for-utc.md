# A title that gave an offset from UTC passed for UTC

**How it showed.** Under `UTC offset: +10:00`, times were kept ten hours out.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The importer acted on the part of a text that it knew, the word UTC, and passed over the rest. It did the same with neighbouring columns, and with signs in headers.

**Fix.** A mention of UTC is plain only with no offset beside it, in words or as a number. Otherwise the import stops for `--zone`. `qualifiers.py` now holds every such check: it reads no value, and only notices what is not understood. A header's zone is taken only if nothing else is in its brackets, so `Time (UTC+9.5)` is not read as nine hours.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_sign_of_a_zone_stops_the_import_until_the_zone_is_given`

**Cost.** A title with UTC and an unrelated signed number needs `--zone UTC`.

**Tried and failed.** Reading the offset was not tried: a title's zone may be that of the download.
