"""The network stack that nodes and the base share. It should read like firmware that could be ported to C."""
