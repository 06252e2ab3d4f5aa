# A stopped planning process hung every plan, and then the whole API

**How it showed.** After SIGSTOP to the process that explains plans, each `/plan` waited for ever. Twenty of them left no viewer any answer, and twenty more no operator. A stopped planner would likewise never have given another plan.

**Found by.** An independent tester of the clients.

**Cause.** Those two processes were replaced if they died, but nobody watched them, as is done for [a sandbox](../answers/frozen-sandbox.md).

**Fix.** Whoever waits for either kills it if it is stopped, and another takes its place.

**Test.** `test_a_planner_that_is_stopped_is_replaced` and the next, in `tests/base/control/test_runner.py`.

**Cost.** A look at `/proc` five times a second, while a plan is being made.

**Tried and failed.** Nothing.
