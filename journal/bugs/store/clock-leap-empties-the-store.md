# A leap of the clock emptied the store and the audit log

**Symptom.** Found by reading, in [an independent check](../../checks/2027-01-08-audit.md), and then shown by tests.
With 2,000 s to keep, a leap of 3,000 s removed reports that were minutes old. At full scale, a clock that is a year ahead takes 365 of the 400 days, from both copies and every standby.

**Cause.** There were two.

- The period counted back from the last report. A base doubts a leap only until its gateway bears it out, which one with the same machine or time server does. It then reports, at the new time.
- `audit.jsonl` was cut by the machine's clock alone, even while the base doubted that. To serve an old backup for a minute did the same.

**Fix.** The period counts back from no later than the last fresh frame of a battery node. A gateway takes a frame only within a minute of its sealing, so that is a second clock's word.
Frames of other gateways do not count, nor do those from a gateway's buffer. The audit log is cut no further than the store's floor.

**Tried first.** The latest time in the stored evidence and readings. That stands still while the only source that speaks is away, so less was removed than should be, and a test of retention failed.

**Cost.** Nothing more is removed while no node is heard. A leap that the nodes share is still believed.

**Tests.** `tests/base/test_clock_leap.py`, and `test_the_machines_clock_alone_takes_no_line_from_the_audit_log`.
