# Readers of the CAP feed held up the base's loop

**How it showed.** The release's case of [viewers who hold up an operator](viewers-hold-up-operators-status.md) still failed now and then. With 300 alarms and 200 readers, at ten times real time, 20 of 42 requests for `/status` took 7 to 15 s. That case samples only two.

**Found by.** Running the release's cases again, and then the stacks of a stalled base.

**Cause.** After it had written the feed, the route looked whether the base had an emulator. In an API process that passes the whole request on. So each feed was written twice, the second time by one of 20 threads beside the base's loop, which then hardly got the interpreter as it judged a window. The other reads that are passed on are shared, kept for a while, or lists of at most a few hundred entries.

**Fix.** The API process asks for that one fact, and answers by itself. None of 28 such requests then took over 0.4 s.

**Test.** `tests/serve/test_alarms.py::test_cap_is_not_written_in_the_bases_process_where_its_readers_would_hold_up_the_loop`.

**Cost.** A standby writes the feed from its own copy, as it does the list of alarms. It takes an alarm of an early release for an exercise only if the emulator is on its own machine.
