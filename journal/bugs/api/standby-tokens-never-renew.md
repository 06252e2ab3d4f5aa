# Temporary tokens outlived a restart of several bases

**How it showed.** One that was taken before all the bases were restarted was still accepted.

**Found by.** Reading. The manual admitted it.

**Cause.** Clients take them from base to base, so every folder had the same, for good.

**Fix.** They are in etcd, with a list of the bases that have them. A base that starts draws new ones if all of those refuse a connection. It strikes itself off before it listens, or three that restart together would each take the others for survivors.
A base that was wrongly taken for stopped finds the new tokens, and begins again. `Client.for_run` proves the lasting token, since the folder of a base that is down can have old temporary ones.
A token for each base was rejected: a failover would sign the console out. So was a renewal once each base has restarted in turn, for the same reason.

**Test.** `tests/standby/test_two_bases.py`, from `test_a_temporary_token_ends_once_all_the_bases_have_been_restarted` on.

**Cost.** Each base reads etcd once more a second. A start takes a second longer for each machine that is silent, and such a machine keeps the tokens alive.
