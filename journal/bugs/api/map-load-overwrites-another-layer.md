# `map load` replaced another file's layer

**How it showed.** Two files whose names differed only in Cyrillic letters both became the layer `2026`.

**Found by.** An independent check of the clients.

**Cause.** The command dropped what a name cannot hold. Only the console had been mended.

**Fix.** It adds the same hash as the console.

**Test.** `tests/cli/test_layer_names.py`

**Cost.** None.
