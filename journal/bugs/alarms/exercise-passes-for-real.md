# An emulator on another machine gave Actual alerts

**How it showed.** The manual admitted it.

**Found by.** An independent check, by reading.

**Cause.** The base looked for the emulator's socket.

**Fix.** An emulated gateway sends `Emulated` in each session. The base stores those spans of time, and [marks their alarms](cap-exercise-turns-actual.md).

**Test.** `tests/stories/test_mesh_alarms.py`: `test_on_the_wall_clock_it_is_the_gateway_that_says_what_is_an_exercise`.

**Cost.** The gateway's protocol has one more message, which real gateways never send.

**Tried and failed.** Nothing.
