# The tests' Ray cluster asked the clouds' metadata addresses

**How it showed.** By reading Ray's source: a head that finds no `~/ray_bootstrap_config.yaml` makes three such requests, even with `--disable-usage-stats`. Tests must stay on loopback.

**Found by.** An independent check of the core.

**Cause.** The tests' head had the user's home.

**Fix.** It has a home of its own, with an empty such file.

**Test.** None, since to see it fail would send those requests. `tests/emulator/cluster/test_fleet.py` runs on that cluster.

**Cost.** None.
