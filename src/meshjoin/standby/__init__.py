"""Several bases that share one commit log in etcd: one is active, and the others follow it."""
