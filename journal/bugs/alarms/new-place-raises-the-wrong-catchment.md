# A flood at gauge 1 raised an alarm for catchment 1

**How it showed.** The rule's place went from `node` to `catchment`, which the earlier text lacked.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [A fix](new-rule-column-blinds-the-old-text.md) took a former rule's place for another name of the new one.

**Fix.** That is deleted. If the new column is a static one of the query's only table, an earlier row gets it from its node. Otherwise it is null.

**Test.** `tests/serve/test_alarm_rules.py`: `test_an_earlier_texts_node_never_passes_for_another_kind_of_place`.

**Cost.** In a join, a place that was only renamed is null for the earlier text.
