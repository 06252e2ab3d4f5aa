# The last of three bases shut its gateways out

**How it showed.** With `bases/` moved away, it listened on the loopback address again.

**Found by.** An independent check, on real processes.

**Cause.** The address was only in `bases/bases.toml`, which a backup lacks too.

**Fix.** At each start, one of several bases writes it into `service.toml`, and leaves the other lines alone. So deployments that were founded earlier get it too. The manual says that clients on other machines need `[https]`.

**Test.** `tests/standby/test_folders.py::test_a_base_that_is_left_alone_takes_gateways_where_it_did`

**Cost.** `serve` edits `service.toml` once.

**Tried and failed.** Nothing.
