# `meshjoin verify` passes a wiped base that fails its readers

**How it showed.** A base was made to ignore a reader after a wipe, or to make it no stand-ins. The reader lacked windows, and the run passed. The real base is not known to do either.

**Found by.** It was a recorded cost of [stand-ins](../../decisions/stand-ins.md), but not among the known issues.

**Cause.** Only the base records what readers asked, and the verifier reads no stand-ins.

**Fix.** The verifier reads `stand-ins/`, and judges their names and rows like any report's. It demands two kinds:

- Those that need no reader, by the operator's own record of the wipe, within a deadline. Without this, [keeping final windows from all readers](../store/wipe-repeats-final-windows.md) would have loosened it: a window whose stand-in lacked a source was demanded after a second loss, and would only have been allowed.
- Those that a reader lacks. The API notes each text's furthest request before it hands that on. There may be days of them, so they have no deadline, but five minutes may not pass without one.

A request that the API never noted leaves the same folder as no request. Only a client's own record can tell those apart, as in `tests/outside`.

**Test.** `tests/verify/test_after_a_wipe.py`.

**Cost.** One commit for each request that reaches further back than all before it. A base that restarts now goes on with a reader's stand-ins, even if that reader has left.
