# The API showed a dropped text's window for the query that took its name

**How it showed.** After a drop and a submission under the same name, `query list`, `/metrics` and `/matches` gave the
old text's last window until the new one had any.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The newest window was looked up by name alone.

**Fix.** An earlier text's window counts only if that text ran on until its successor took over, as after a replacement
or a new table. `query list` then says that it is of the text before.

**Test.** `tests/serve/routes/test_queries.py::test_an_earlier_text_gives_the_newest_window_only_if_it_ran_on`

**Cost.** A resumed query has no newest window, and no `window_` metrics, until it reports again.

**Tried and failed.** Nothing.
