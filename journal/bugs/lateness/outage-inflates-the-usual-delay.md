# After an outage, sources were left unasked as slow until 18 s before the deadline

**How it showed.** In seed 940036, 86 reachable sources were lacking from 31 s after a window's end. Nothing of their round was coming, the base's air was half idle, and it asked only at 41 s. Thirty were named.

**Found by.** The author, while tracing that seed.

**Cause.** The base had been cut off, so the batches of two rounds came 40 s late. It took that for the usual delay.

**Fix.** A usual delay of over 22 s excuses a wave only while batches of that very round keep coming.

**Test.** `tests/base/test_round.py::test_batches_that_an_outage_held_up_do_not_excuse_a_wave_that_has_stopped`, and the saved trial.

**Cost.** None that was seen. The gain is small too. Replayed with four seeds of the air, that incident named 30, 2, 0 and 0 sources before, and 0, 2, 1 and 0 after. Hard incidents of 940012 and 940116 were as late as before.

**Tried and failed.** On the same replays: a share of the window for probes, and a limit of 22 s on every timeout, each gave no gain that could be told from luck. Those two together with four more (no parent orders in the last chance, a jam that ends with the late batches, less backlog beside a pressed window, and routes that ignore energy) made 940012 much later.
