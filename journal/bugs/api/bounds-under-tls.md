# The server's bounds did not hold under TLS, and two answers misled

**Found by.** Two independent checks, of which one was the first to try HTTPS under faults.

| name | how it showed | cause | fix |
|---|---|---|---|
| https-holds-unread-answers-without-bound | 100 viewers who did not read held 402 MiB, against a bound of 64 | asyncio's TLS hands a whole answer to the socket's transport, and then counts none of it and pauses nobody | Both layers are counted, and also when an answer ends. The same run holds 68 MiB |
| https-cuts-off-a-steady-download | A download at 80 KB/s was cut off as stalled | TLS buffers 512 KiB, so one wait lasted over 3 s | It has the plain connection's limit |
| https-turns-away-a-crowd-and-its-operator | Of 120 viewers who came back at once over a round trip of 0.8 s, 56 were reset, and so was an operator | Only 64 could be in their handshake | 256 can, which is above the 200 clients that are promised. A larger crowd still loses its oldest |
| half-renewed-certificate-ends-the-whole-api | While a new key awaited its certificate, an API process died, and no other could start | Each process read the files anew | The base reads them once, and hands them on |
| client-cannot-acknowledge-a-large-storm | After a restart, an act on 2,400 alarms got 413 for ever | The client proves its token only after a 401. A stranger's large body got 413, except on one listed path | It gets the 401 on every path where an operator may send more |
| stalled-base-cuts-an-export-short | While the loop stood, an export got 200 and ended where the loop had stopped | The span was cut at the last time that the process had heard | A span that reaches that time gets 503 |

**Tests.** `tests/serve/test_https.py`, the last of `tests/serve/test_guards_and_handlers.py`, and `test_while_the_base_does_not_answer_only_the_past_is_exported`.

**Cost.** Handshakes can take 64 MB of an API process. An export up to the present is refused while the base does not answer. The count of unread bytes reads a private attribute of asyncio. The first test fails if a later Python renames that.
