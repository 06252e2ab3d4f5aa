# Going on from a better copy left every reader without the windows between

**How it showed.** Monday's backup was restored, and ran. Then Tuesday's turned up, or the repaired disk. Readers had discarded Tuesday's reports, now discarded their replacements too, and ended with 12 windows missing.

**Found by.** An independent check, on real processes.

**Cause.** [That had been mended](backup-brings-back-discarded-reports.md) only for a run. A deployment did not know where the other copy had branched off.

**Fix.** Each start notes the numbers that it passes over, and leaves them in its receipt (`service/disowned.py`). A store that holds one of those publishes its reports again from there, as a run does. It takes a gateway that the other copy had reached, and that copy's last 20 starts are remembered. At first only a base that knew of its loss did so, and an independent check showed the gap again after a snapshot that was newer than the receipt.

**That brought in two bugs,** which another check found. A client that was reading rows meanwhile made the base take them for damaged, and exit: it now gets 410. And 546,000 reports held the loop for 107 s, near the watchdog's limit.
So only the last 50,000 are sent again, and a notice names the others (`long-gap-is-not-sent-again`). To send a season's again, page by page, would keep new windows waiting behind them for an hour. That was not built.

**Test.** `tests/service/test_better_copies.py`.

**Cost.** Those reports are sent again, and the loop waits while they get their new numbers.

## Could the rest follow in turns?

Both orders were worked through, and neither was built.

| order | what stands in its way |
|---|---|
| the rest later, between new reports | A window's revision may be among the last 50,000, and its first report among the rest. That would come second, and replace it. First reports would be out of order |
| all in order, a page in each commit | Between two commits the chain has a gap, which every reader, backup and standby takes for damage. And new reports must wait for the last page: 23 s for each day of 40 queries, and far longer at a broker |

The second could be made to work, with a state that all of those know.
