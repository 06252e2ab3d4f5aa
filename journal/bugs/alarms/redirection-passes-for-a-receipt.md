# A chat service that redirected swallowed an alarm

**How it showed.** A proxy answered 302 for a second. The alarm counted as taken, and never arrived.

**Found by.** An independent check, on real processes.

**Cause.** Apprise followed the redirection with a GET, and took that page's 200. Webhooks and Alertmanager follow none.

**Fix.** Nor does Apprise now, so the message waits and the receiver counts as failing.

**Test.** `test_a_redirection_is_no_receipt`.

**Cost.** A service that redirects by design needs `?redirect=yes` in its address.
