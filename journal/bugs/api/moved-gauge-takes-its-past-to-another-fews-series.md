# A moved gauge took its past to another station's series

**How it showed.** Two gauges were swapped. A PI file of an earlier span then had each station's totals under the other's `locationId`, flagged as final.

**Found by.** An independent test of the released programs.

**Cause.** Each node had one code for all time, from the present fleet.

**Fix.** `serve/exports/locations.py` goes through the changes of the fleet once, and notes where each node belongs in each version. A window goes by the version that its text is bound to, as in the other formats, and a reading by the version of its moment.

**Test.** `tests/serve/test_export_changes.py`: `test_and_so_are_its_series`

**Cost.** A PI file of results takes about a fifth longer, with all the changes to exports together. For 40 gauges, ten minutes went from 69 to 86 ms and two hours from 155 to 184 ms. Two hours of readings went from 69 to 72 ms. These are medians of three alternating runs of `a52fd728` and `9ee225ea`. A gauge that has moved is in two series of one file.
