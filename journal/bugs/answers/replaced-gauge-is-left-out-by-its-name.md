# A replaced gauge was left out of a ranking by name

**How it showed.** The wettest gauge was replaced, and left on. `ORDER BY mm DESC, name LIMIT 1` excluded it from that window for good, and so named the wrong station. `lag ... PARTITION BY name` lost it too.

**Found by.** An independent test of the released programs.

**Cause.** The window is planned again with both gauges, which have one name. So `name` no longer settled ties, and the text, or its rewriting over partials, was refused.

**Fix.** Ties are judged once, when a text is admitted. An [admitted text](../store/upgrade-is-stopped-by-an-old-query.md) and its rewriting are only checked to be safe.

**Test.** `tests/stories/test_namesakes.py`

**Cost.** In that window the two gauges can truly tie, as under `GROUP BY node, name`, and either may then come first.
