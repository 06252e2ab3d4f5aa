# A base that knew it was behind called receivers, and answered reads, from its old store

**How it showed.** `restored-base-serves-its-backup-as-current`: with no gateway in reach, a restored base gave the
backup's thresholds with 200, a saved query as 404, and `ok` for its health. `restore-pages-a-finished-flood-for-a-day`:
it sent the backup's open alarm to Alertmanager at once, and never ended that when the journal showed it to be over.

**Found by.** An independent check of `9ef89c69`.

**Cause.** The wait for the journals held back changes, questions and windows, each by a check of its own. Reads and
couriers had none.

**Fix.** No courier starts until that wait is over, at any start, and no round changes an alarm: to unshelve one would
page for a flood that is over. While the store is known to be old, one middleware
refuses every read but those on a short list, so a new route is refused by default. A header alone was considered, and
dropped: a program that does not know the header would still be misled. After any loss, a courier asks its
Alertmanager which of this deployment's alerts fire, and ends those whose alarm is over. One whose alarm the store has
never heard of is ended after six minutes, since at once it would read as an all-clear in a flood that is about to be
raised again. Posting it with a nearer end does not work: Alertmanager keeps the later of two ends.

**Tests.** The last two of `tests/serve/test_lost_alarms.py`.

**Cost.** After a plain restart of a lone base, pages wait for the gateways' journals: under a second if all dial, and
up to 16 s if not. A restored base that no gateway reaches pages nobody, not even of that, and shows no queries or
alarms, unless it is started with `--no-wait`.
