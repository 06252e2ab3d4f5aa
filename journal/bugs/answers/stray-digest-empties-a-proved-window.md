# A stray digest emptied a window that had been proved from readings

**How it showed.** Only with batches that were handed in by a test. A rolling join's window was proved from its sources' peaks. One source's digest came before the report was made, which was then complete, and empty.

**Found by.** An independent reading of the code.

**Cause.** A window with nothing unsettled is not judged again. But its statement chose afresh between readings and digests, and took digests that proved nothing.

**Fix.** The statement rests on the proof that judged the window (`Window.by_readings`).

**Test.** `tests/base/results/test_examiner.py`

**Cost.** None.

**Tried and failed.** Nothing.
