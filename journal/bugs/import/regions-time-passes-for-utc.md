# "Eastern Time" in a title passed for UTC

**How it showed.** With `All times are Eastern Time` or `Times in IST` above the header, local times were stored as UTC.

**Found by.** An independent check, on the real programs.

**Cause.** The importer looked for the names of zones, and no list has them all.

**Fix.** It also stops at whatever a title says of all the times, at a region's time, and at a short word in capitals after "time". A sentence that names only UTC passes, but excuses no other sentence of its line. All the abbreviations of the zone database were not taken: MET and SST are ordinary words in such titles.

**Test.** `test_a_title_that_says_something_of_the_times_needs_a_zone`.

**Cost.** Some harmless titles need `--zone UTC`.
