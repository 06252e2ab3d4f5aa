# Silent connections with no token locked the API

**How it showed.** 1,100 connections that said nothing used up the base's open files. No operator got through, and once
the base crashed. Slow headers, slow bodies and a viewer's streams did the same.

**Found by.** The audit of `fc189c9`.

**Cause.** The web server accepts without limit, and waits for a request for ever.

**Fix.** Operators, viewers and connections with no token each have a share of the open files. When one is full, its
connection with the oldest request is closed. Connections are accepted a few at a time, and those that have spoken
first, so a request is read before a flood can push it out.

**Test.** `tests/serve/test_connections.py::test_a_crowd_gets_only_a_share_of_the_files_and_keeps_no_operator_out`

**Cost.** Under the usual limit of 1,024 files, 256 viewers and 128 operators can be connected at once. Beyond that,
streams are closed in turn, and resume from their cursor.

**Tried and failed.** The shares alone. Requests for the console's files outlived their connections, each with a file
open, so a flood of them still reached the limit. Those files are now served from memory.

**Threads too.** Forty viewers who waited for a plan held all the server's threads, so no operator could drop a query,
and requests went on queueing after their clients had gone. Viewers now have 20 at once, and a request whose client has
gone while it waited is dropped
(`tests/serve/test_connections.py::test_viewers_who_wait_for_a_plan_leave_threads_for_an_operator`). Viewers can still
keep each other waiting.

**Independent check.** Floods of slow headers, streams and plans beside an operator who added and dropped queries, who lost no request and no stream. Viewers could still take every thread: mended.
