# Two counters of the metrics fell to zero when the base restarted

**How it showed.** `rejected_frames_total` and `repeated_frames_total` did, though no counter should.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** They were kept only in the base's memory.

**Fix.** They are stored as each round begins, and the status and the metrics show what is stored.

**Test.** `tests/serve/test_metrics.py::test_the_counts_of_frames_outlive_the_base`

**Cost.** They are up to a round old, and a crash leaves that round's frames uncounted.

**Independent check.** Forty steps of crashes, pauses and a full disk, beside forged frames, with the metrics read after each. No counter fell.
