# A new deployment removed its reports after 400 days, which nobody had chosen

**How it showed.** `init` wrote `keep_days = 400` into every `service.toml`.

**Found by.** An independent reading of the manual.

**Cause.** The default was chosen to bound the disk.

**Fix.** `init` writes the line as a comment. An existing file is left alone, since its 400 may have been meant.

**Test.** `tests/serve/test_upkeep.py::test_only_a_deployment_whose_settings_say_so_removes_anything`

**Cost.** A new deployment's store grows until its operator sets `keep_days`.

**Tried and failed.** Nothing.
