# While the base was down, any user could listen on its port and read the operator's token

**How it showed.** After a crash of the base another user's process took the port. The console sent it the token, and
the base could not come back.

**Cause.** The run held the port with `SO_REUSEADDR`, so that the base could listen on it. That lets everyone do so.

**Fix.** The run holds it with `SO_REUSEPORT` alone, which Linux shares only with the same user. It listens for a moment
first, so a second run is still refused the port.

**Test.** `tests/serve/test_access.py`

**Cost.** None. Once the run's own process has ended, nothing holds the port: use one below 1024, or a proxy with TLS,
on a machine that is shared.

**Independent check.** The fix holds while the run's process lives. After it, a console that is still open sends its token to whoever listens, and `--resume` honours that token. This is open: new tokens would break the promise that clients carry on across a resumption, and over plain HTTP the thief can serve the console's own page. It is an expected failure in `tests/serve/test_access.py`.
