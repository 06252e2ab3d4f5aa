# A compiled node crashed as it gave its proxy up

**How it showed.** A drill of 10,000 nodes ended with `TypeError: int object expected; got None` in `Dissemination.on_timer`.

**Cause.** After `self._proxy is not None`, the compiler takes that attribute for a number, even past a call that clears it. The source itself was right.

**Fix.** The test is of a local copy.

**Test.** None: only a compiled build shows it. Other code was not searched for the pattern.
