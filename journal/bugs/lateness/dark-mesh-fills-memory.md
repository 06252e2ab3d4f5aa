# A dark mesh filled the base's memory

**How it showed.** With 880 of 900 nodes away, the base grew by 430 MB in four minutes.

**Found by.** An independent check.

**Cause.** Each incomplete window held its unsettled pairs, a need and an index entry for each source, and its report's names: 260 KB. Each probe of such a mesh also searched every window's list of names once for each source.

**Fix.** Only the latest 1,000 windows stay so, with 400,000 needs at most. The others *rest* (`base/results/incomplete.py`). They drop their pairs, and are judged again before a revision. Their needs and names are packed and shared, and they are indexed by the whole set that they wait for. A restart packs the names as it reads them.

Off line, with eight hours of four queries and 880 sources away, one run each:

| | before | after |
|---|---|---|
| the process grows by | 1,007 MB | 376 MB |
| each further window | 260 KB | 1.4 KB |
| the turn in which all are found cut off again | 18.7 s | 0.3 s |

**Test.** `tests/base/results/test_resting.py`. Its count of bytes replaces an expected failure that counted only the index.

**Cost.** A window at rest is judged once more if it is revised with no news, as when a source can be named in place of its partner. Nothing changes below those limits.

**Not built.** To shelve such windows early would stop their ageing, and revise them only an hour at a time.
