"""Keeps what operators change on the gateways, and takes it back from them when the base's disk is lost."""
