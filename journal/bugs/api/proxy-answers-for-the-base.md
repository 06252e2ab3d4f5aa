# Behind a proxy, a restart of the base ended every watch, and an admitted query was printed as refused

**How it showed.** A proxy answered 502 while the base was down. `Client.watch` raised with 3 of 13 reports, `query
watch` exited 2, and `query add` printed "Refused b" though b was running.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The client took any HTTP answer for the base's, and `query add` took any error after its first statement for
a refusal.

**Fix.** A server error without the base's `reason` is `Unreachable`. The base's own 500 is `Failed`, and no refusal
either. A stream that ends within a line is resumed.

**Test.** The first two of `tests/serve/test_client.py`.

**Cost.** A command that gets a 500 exits 3, and not 2.

**Tried and failed.** Nothing.
