# A node with other packets was not turned away

**How it showed.** It was not seen in a run. Packets changed between `b00b8913` and `a52fd728`, and both sealed their frames as version 2, so one could have misread the other.

**Found by.** Reading.

**Cause.** `WIRE_VERSION` was raised for releases, and that build was none.

**Fix.** It is 3, and its docstring says to raise it with any change. `trace` still reads the frames of a run of `a52fd728`.

**Test.** `tests/wire/test_seal.py`: `test_so_is_one_of_the_second_which_builds_with_other_packets_shared`

**Cost.** Nodes of `a52fd728` are turned away too, so nodes and gateways must be upgraded together. No frame is longer.
