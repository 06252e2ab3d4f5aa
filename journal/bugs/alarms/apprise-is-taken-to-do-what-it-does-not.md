# Apprise's own limits and options repeated, delayed and dropped alarms

**Found by.** An independent check, on real processes, for the first four. The rest came of reading Apprise 2.5.1's source.

| bug | how it showed | cause |
|---|---|---|
| `mail-that-takes-a-minute-repeats-for-ever` | A mail server that took 65 s got the first warning again and again, and never the escalation | Apprise gives a service 60 s in all, whatever the socket's timeouts are |
| `hung-mail-server-holds-up-the-pager` | Beside 20 hung mail receivers, a pager was nearly a minute late | To enforce that limit it sends from one pool of 32 threads, even with `async_mode=False`. A call that it abandons keeps its thread |
| `hung-mail-server-keeps-the-base-from-stopping` | The process outlived SIGTERM by two minutes | Python joins a pool's threads at exit |
| `optional-apprise-address-drops-alarms` | With `optional=yes` a dead pager passed its test, and its alarms counted as told | The option turns a failure into a success |
| | With `redirect=yes`, a sign-in page passed for a receipt | An address overrides the default that we had set |
| | An address with `retry=3` was refused for having several recipients | A service's length is its recipients times its tries |
| | Of two parts of a long message that read alike, one was dropped | Our own code knew parts by their text |
| | Other receivers' messages made a receiver get its first parts again | What each had taken was in one cache of 32 messages |

**Fix.** With `service_timeout=0` Apprise sends in the caller's thread, which is the courier's own and a daemon. That one setting mends the first three. The three options are overridden where the service is made, so stored addresses are mended too. Parts go by their numbers, and are kept for each message until it has been taken whole.
`receiver test` had relied on Apprise's 60 s without knowing it, and now has that limit of its own, for every kind.

**Rejected.** A longer `service_timeout` keeps the pool, and so the second and third bugs. Refusing the options would leave stored addresses as they are.

**Test.** `tests/serve/test_apprise.py`. The four first cases hold on real processes: the pager waited 0 s, and the base ended within a second.

**Cost.** `optional`, `retry` and `redirect` in an address do nothing.
