# While the base was down, any user could listen on its port and read the operator's token

**How it showed.** After a crash of the base another user's process took the port. The console sent it the token, and
the base could not come back.

**Found by.** The audit of `fc189c9`.

**Cause.** The run held the port with `SO_REUSEADDR`, so that the base could listen on it. That lets everyone do so.

**Fix.** The run holds it with `SO_REUSEPORT` alone, which Linux shares only with the same user. It listens for a moment
first, so a second run is still refused the port.

**Test.** `tests/serve/test_access.py`

**Cost.** A console must be signed in again after `--resume`. `api.json` and `GET /identity` have gained temporary tokens.

**Independent check.** The fix held while the run's process lived. After it, a console that was still open sent its token to whoever listened, and `--resume` honoured
that token. So did `meshjoin status`. Now each role also has a temporary token, which `--resume` replaces. The printed link holds one, the console exchanges
any other for one and forgets the other, and a client that is given the run's folder reads the current one from it
(`test_a_console_that_outlives_its_run_gives_away_no_token_that_works_again` and the two after it). The lasting tokens still work after a resumption, as promised, so a script
that sends one to a stopped run's port still gives it away.

**Second fix.** `Client` and the command line now prove a lasting token instead of sending it. Each leg of a run has a nonce, which a 401 gives out, and the base
accepts HMAC(token, nonce) as it does a temporary token. A stranger on the port can ask for the proof of any nonce, but cannot tell the next leg's. It costs one more request for each client and leg.
Having the base prove itself first was rejected: each new connection would need it, and httpx does not say when it opens one. What is left: a program that
sends a bearer token by itself cannot be protected by the base, and a stranger who can relay to a base that is running elsewhere gets a proof that is good for that leg. Only TLS ends those.

**Why the rest stays open.** No code of the base runs when the token is sent. To refuse lasting tokens over plain HTTP would break every documented `curl` line and scrape, and a program that still sent one would still give it away.
A socket unit of systemd could hold the port, but only for a deployment, and no running systemd was at hand to try it. `test_a_plain_client_of_a_stopped_base_gives_away_no_token_that_works_again` is expected to fail.

**It is no limit of every design.** It was once listed as one, since a base cannot tell a token's owner from one who overheard it. That does not show that the token must be overheard: a socket unit, a Unix socket or HTTPS by default each prevents it, at a cost.

**Weighed again, and left.** None of these was built.

| option | what it leaves |
|---|---|
| systemd's store of file descriptors keeps the reserved port | the time from boot to the first start, and before systemd 254 every stop. Whoever keeps trying gets the port then |
| a socket unit that starts the base | any scrape starts a base that was stopped for a restore. Stopping the socket too frees the port |
| a socket unit in front of `systemd-socket-proxyd`, with the base on a Unix socket in its folder | only runs, and bases that are started by hand. This is the one to build, where a running systemd can test it |
| a default port below 1024 | `meshjoin serve` by hand would need root |
| new lasting tokens at each start | every remote program would be locked out by a restart |
| refuse a token from another local user | Prometheus and proxies are other users |

**Mended for deployments, by an option that the table missed.** The port needs no socket unit: any process of the base's user can hold it, as a run does. So `meshjoin-port.service` runs `serve --hold-port`, which binds the port and never listens.
It is ordered before logins and cron, outlives stops, upgrades and restores, and starts no base. The base's own test that nobody has the port would refuse that holder, so the holder names its folder by an abstract socket. A stranger who forges that name gains nothing: the kernel still lets only one user share the port.
`tests/service/test_port.py` runs the holder and a base as real processes. The unit's ordering has not been tried under a running systemd, and one machine's user stands in for the stranger, without `SO_REUSEPORT`.

**What remains is a limit,** given plain HTTP and no process: a run that has ended, or a base without that unit. The client sends the same bytes whoever listens.
