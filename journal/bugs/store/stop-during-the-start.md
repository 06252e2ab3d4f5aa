# A base that was stopped while it started did not exit with 0

**How it showed.** SIGTERM in the first 3 s of `serve` ended it by that signal, and Ctrl-C with 130. P61 promises 0.

**Found by.** An independent check of the operator's tools.

**Cause.** The signals were heeded only once the libraries were loaded and the service was made.

**Fix.** Until then they end the process at once, with 0. To raise an exception from the handler was not tried: one that falls into a finaliser is swallowed, and the base would run on.

**Test.** `tests/cli/test_stopped_start.py`.

**Cost.** None. In the 0.3 s before the command line has been read, a signal still ends it as it does any program.
