# Settings that no node can run with ended the run with a traceback

**How it showed.** `payload_bytes = 3`, `ram_bytes = 128` and `flash_bytes = 32` did. Fuzzing every file found more:
figures too large for the store or the clock, very long numbers, deep nesting, and names that differ only in case.

**Found by.** The audit of `fc189c9`.

**Cause.** A setting only had to be positive.

**Fix.** Each has bounds, and is refused with its file and line before anything is written.

**Test.** `tests/scenario/test_read.py::test_what_the_engine_could_not_run_with_is_a_mistake_too`

**Cost.** A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. No figure may pass 10^9. A payload may have at most 2,047 bytes, and `tx_mw` must be above 0.

**Independent check.** Fifty-five settings at or near their bounds were simulated and verified, and three broke. A radio whose frames take under a millisecond gave a traceback, and a try now counts as at least 1 ms (`tests/stories/test_fast_radio.py`). A payload of 10^9 never started, and a radio that uses no power was priced by 0 / 0. Both are now refused. At 10^9 bit/s a frame takes no whole microsecond, and `verify` may mistake the acknowledgements. For `scenario new`, see [cli-tracebacks.md](../api/cli-tracebacks.md).
