# With `[https]`, standbys answered every change with 503

**How it showed.** Each machine had a certificate from its owner's own authority. Or `[https]` was added after `standby init`. `standby status` exited with 0.

**Found by.** An independent check of the operator's tools.

**Cause.** A standby trusted only the system's authorities and its own certificate. A later `[https]` moved the port, while the list of machines kept the old one. `standby status` never tried an API.

**Fix.** A base asks for a name of its own in the handshake, and is shown the certificate that all the machines share. A port that differs from the list's is refused, with the right one. `standby status` connects to each API.

**Test.** `tests/standby/test_https.py`

**Cost.** No proxy that ends TLS can stand between two bases.
