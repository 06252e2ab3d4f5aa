# What was confirmed was not on the journal's list

**How it showed.** Each after the loss of a lone base's disk:

- `restore-forgets-acts-and-questions`. A shelved alarm was raised again, and a confirmed question got 404.
- `restore-leaves-an-alert-firing-for-a-day`. A flood came back as another alarm, and nobody ended the first.
- `alertmanager-has-finished-floods-told-again`. Endings were journalled only up to an Alertmanager's second cursor,
  which any raising of the last six minutes holds back.
- `returning-gauge-pages-a-told-flood-after-a-restore`. A told flood and a later shower passed for one flood, and
  the shower's alarm escalated to the flood's severity.
- `audit-since-the-last-change-dies-with-the-disk` and `restored-audit-lacks-who-made-a-change`. Audit lines went to
  the gateways only along with a change, and came back into the file only at a further start.
- `empty-start-after-a-new-season-skips-windows`. The end of the first warm-up was only in the store. Edits of
  `limits`, `drift_ppm`, `commissioned` and `keep_days` were only in one folder.
- `saved-change-dies-with-the-emulated-gateway`. A journal in `DIR/emulator` counted as another disk.

**Found by.** An independent check of `9ef89c69`. The edited settings came from reading the code.

**Cause.** The journal took what a hand-kept list named, and nothing failed when a feature was left off it.

**Fix.** See [saved by default](../../decisions/saved-by-default.md). `changes/holdings.py` declares every table, key
and file. The journal has the alarms' events with each receiver's cursors, the questions, the audit lines and the
settings. Acts and questions wait for their copy like any change. A told match is left out of its flood, where
before a flood was excused only if all its matches were told. An emulator says when its flash is in a base's folder.

**Tests.** `tests/service/changes/test_holdings.py`, `test_records.py`, `test_floods_told.py`,
`tests/service/test_settings.py` and `tests/serve/test_lost_alarms.py`.

**Cost.** A gateway writes its flash up to once a second while alarms change, and its journal may grow by 4 MB of
events. An act or a question takes one round trip to a gateway more, and says that it is unsaved if none is
connected, which opens `mesh.one_disk`. So does every change while `emulate` runs without `--out`. A base that gets
settings back restarts once. The journal's format and the gateways' protocol only gain parts: `Housed` is new.
