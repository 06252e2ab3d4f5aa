# Settings that no node can run with ended the run with a traceback

**How it showed.** `payload_bytes = 3`, `ram_bytes = 128` and `flash_bytes = 32` did. Fuzzing every file found more:
figures too large for the store or the clock, very long numbers, deep nesting, and names that differ only in case.

**Cause.** A setting only had to be positive.

**Fix.** Each has bounds, and is refused with its file and line before anything is written.

**Test.** `tests/scenario/test_read.py::test_what_the_engine_could_not_run_with_is_a_mistake_too`

**Cost.** A scenario needs 512 bytes of RAM, 512 of flash and a payload of 16. No figure may pass 10^9.

**Independent check.** Read, and its test run. The bounds let through sizes that `scenario new` cannot make: see [cli-tracebacks.md](cli-tracebacks.md).
