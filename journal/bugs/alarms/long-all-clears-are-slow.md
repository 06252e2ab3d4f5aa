# An all-clear waited for hours of readings

**How it showed.** `long-total-clears-slowly`: a total of six hours at 150 gauges took many minutes to clear. `step-limit-fetches-the-whole-flood`: after four hours at 210 probes with a `step`, it took 15 minutes and 160 J.

**Found by.** An independent check, on real processes.

**Cause.** Every reading of a window of up to a day was fetched, though its sources tell of gaps beside their totals. A `step` needs every reading since the flood began, and they were asked for only at its end.

**Fix.** A total of over an hour that lacks no sample needs only its last 15 minutes. The readings for a `step` are fetched every ten minutes while the flood lasts.
Five rules that cleared at 300 places each also held the loop for 2.4 s in one step. A step now stops after the rule that takes it past 200 places.

**Tried on paper, for the steps:**

| option | |
|---|---|
| look only from the last match | a sensor that drops by a step, still matches, and then drifts down would clear |
| compare the flood's first reading with the last | a river that rose and then failed to 0 is back where it began |
| go by each window's stored value | sound only for a plain maximum, and a real river's falling limb would be fetched anyway |
| the node tells of a jump, as of a lapse | the right one, at no cost in calm. It needs the limits on the nodes, and a new fact on the air |

**Test.** `tests/stories/test_long_all_clears.py`.

**Cost.** In a total of over an hour, one sample that is skipped between two zeros, before the last 15 minutes, no longer holds an alarm. A stored window says whether its gaps are known.

**Left.** The steps' energy is the same, is spent during the flood, and is not priced (`steps-cost-a-floods-readings`). A rule over reports still fetches all the readings behind its window (`long-derived-rule-clears-slowly`), since the gaps that its inputs were told of are not kept.
