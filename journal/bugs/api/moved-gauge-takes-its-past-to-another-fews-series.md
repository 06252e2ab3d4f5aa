# A moved gauge took its past to another station's series

**How it showed.** Two gauges were swapped. A PI file of an earlier span then had each station's totals under the other's `locationId`, flagged as final.

**Found by.** An independent test of the released programs.

**Cause.** Each node had one code for all time, from the present fleet.

**Fix.** `serve/exports/locations.py` goes through the changes of the fleet once, and notes where each node belongs in each version. A window goes by the version that its text is bound to, as in the other formats, and a reading by the version of its moment.

**Test.** `tests/serve/test_export_changes.py`: `test_and_so_are_its_series`

**Cost.** A gauge that has moved is in two series of one file.
