# The metric that the guide said to alert on missed half the windows with matches

**How it showed.** The audit of `26dd028` scraped a mesh under faults once a minute, and `window_rows` missed 141 of 274 windows with matches. It shows the
newest window, and two pass in a minute; a revision of an older one never shows. The counters could not stand in, as a series first
appeared with its first report, so `increase()` missed that step.

**Options.** A gauge of the most rows in the last five minutes would have repaired alerts with no action from their owners. But it changes what
dashboards show, and any such span is too short for some scraper, or in a run faster than real time. A counter misses nothing at any interval, and the store already kept one.

**Fix.** Every counter of a query is there, at zero, from its admission, which is two minutes before its first window. The guide alerts on
`increase(rows_total)`, and the changelog says so.

**Test.** `test_a_match_between_two_scrapes_raises_a_counter_that_the_first_of_them_showed`

Three more from the same audit, each with a test in `tests/serve/`:

- A broker that could not be reached left no line in the log, as paho calls neither `on_connect` nor `on_disconnect` then. It is now logged, once for each cause.
- A frozen broker counted as connected for twice paho's keep-alive of 60 s. That is now 10 s.
- uvicorn believes `X-Forwarded-For` from loopback by default, so a local client chose its address in the audit log. That is off. Behind a proxy, the log has the proxy's address.
