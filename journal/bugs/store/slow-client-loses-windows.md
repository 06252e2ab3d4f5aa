# A wipe took windows from a client that was behind another and had no stream open

**How it showed.** One client polled `/reports`, and another had got further. After a wipe the slower one never got the windows between. So it was for a frozen watcher once the base had crashed, and for the console between two streams.
And one look at the console left a cursor for good, so that a wipe days later fetched every window since.

**Found by.** Independent testers of [the clients' cursor](wipe-trusts-what-was-sent.md).

**Cause.** Clients had no names. Nothing could tell one that was behind from one that had moved on, nor one that would return from one that would not.

**Fix.** A request may give a name, as `reader`. That client then holds the shared cursor at its own place, also across restarts of the base, until it asks for `/leave` or has been silent for an hour of mesh time.
`Client` and the console make up a name, and leave when they are closed or their process or page ends. The console also says that it is `passing`: once it has left, a cursor that only it had made counts for nothing.
Requests with no name are treated as before. So a window comes again only for a client that lacks it and has not left.

**Test.** `tests/serve/test_places.py`, and in `tests/serve/test_cursors.py` the two tests of a client and of a frozen watch that are behind another.

**Cost.** Two parameters, one endpoint, and two more parts in `clients.cursor`. A client that is killed cannot be told from a frozen one, so for an hour after that, or after a restart of the base within it, a wipe repeats what it lacked for everyone.
A `Client` that has read reports makes one more request as it closes, with its token, and waits up to a second for it.

**Tried and failed.** Still open, each with a test that is expected to fail. These designs were worked through, and not built.

- A client with no name, or one that has been silent for over an hour, can still be overtaken (`test_so_does_one_that_gives_no_name`). To follow nameless clients by their numbers fails when two are at one place, which is usual.
  To hold every nameless request's place would repeat windows for clients that have them, which the contract forbids.
- If the last client other than the console left long ago, a wipe still fetches all since, as far back as the logs (`test_a_reader_that_left_long_ago_does_not_make_a_wipe_fetch_without_bound`).
  A bound would take those windows from a client that does return, and to lose them is worse than to be late. To send them behind the new ones would break their order.

**Independent check.** It found four flaws. Each now has a test in `tests/serve/test_places.py`.

- A `Client` that was never closed was kept alive by its exit handler, so a poller that made one for each poll ran out of files, and each held its place for an hour. It now leaves when it is collected, which can take up to a second.
- Places were kept by name and query, but silence by name alone. One old read of all reports, by a client that went on to follow one query, made a wipe repeat everything since. Each place now lapses by itself. For that hour the repeats remain, since the client may come back to it.
- Beyond the bound on doubted windows, what any client had been sent counted for all, so a named client over 5,000 windows behind lost some. What was sent is now kept by name too, in one more part of `clients.cursor`. New windows wait behind all that such a client lacks.
- `query watch` could not hold its place from one start to the next. It takes `--reader`. Without that, a stopped watch is like a client with no name: to hold every one's place would repeat windows after each Ctrl-C.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
