# A retired node's partners were not fetched before their logs wrapped

**How it showed.** A gauge was cut off in a storm, retired, and switched on again after its probe's log had wrapped. Their rows never came.

**Found by.** Reading. A story then showed it.

**Cause.** A pair waits on its missing source alone, and the partner is asked only when the window ages. But a window that waits only for retired nodes is shelved after ten minutes, where none ages. And a leaver's pairs took no notice of ageing at all.

**Fix.** A window ages before it is shelved, and its leavers' pairs do so with it.

**Test.** `tests/stories/test_retired_partners.py`

**Cost.** To retire a dead node no longer spares its partners that one fetch.

**The soak test** failed on the first version, which asked the partners of every window that was shelved. By then their logs had wrapped, so the revisions named them. Only windows that wait for retired nodes alone do so now.
