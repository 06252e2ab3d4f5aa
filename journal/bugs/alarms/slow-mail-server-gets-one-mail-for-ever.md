# A slow receiver got one message for ever

**How it showed.** A mail server took 18 s, and Apprise waited 15. A webhook that took over 20 s would fare the same.

**Found by.** An independent check, on real processes.

**Cause.** Timeouts were fixed and short.

**Fix.** Apprise gets 2 minutes, and any try gets four times what the last took, up to 10 minutes. A try runs beside its courier, so the receiver counts as failing after 20 s, and a new address need not wait. A refused digest that is longer than its service allows was tried again cut short, which [lost alarms](passing-failure-cuts-a-digest.md).

**Test.** `tests/serve/test_callouts.py`: `test_a_mail_server_may_take_longer_than_apprise_would_wait`, `test_a_webhook_that_is_always_slow_is_given_longer`, `test_a_digest_that_is_too_long_for_its_service_comes_in_parts`.

**Cost.** A mail server that hangs holds its own mail for 2 minutes or more, where it was 15 s.

**Tried and failed.** Nothing.
