# A token in a UTF-16 body passed the guard

**How it showed.** It was in a query's comment, and every viewer could then read it.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The guard and the audit log read UTF-8, and the handler's `json.loads` also reads UTF-16 and UTF-32. JSON's escapes got past in the same way.

**Fix.** Both use `text_of`, which decodes as `json.loads` does.

**Test.** `tests/serve/test_guards_and_handlers.py::test_a_token_is_found_in_a_body_however_that_is_written`

**Cost.** One more pass over each body.

**Tried and failed.** Nothing.
