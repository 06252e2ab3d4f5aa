"""The hosts that a dispatch gives its lenders. They follow the last branch, so no other pays a bit."""

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.facts import NODE_ORDER, read_node
from meshjoin.wire.messages import Branch

MOST_HOSTS = 3


def write_hosts(out: BitWriter, branch: Branch) -> None:
    if any(hosts is not None for hosts in _hosts_in(branch)):
        out.flag(True)
        for hosts in _hosts_in(branch):
            if out.flag(hosts is not None):
                out.golomb(len(hosts or ()))
                for node in hosts or ():
                    out.golomb(node, NODE_ORDER)


def read_hosts(source: BitReader, branch: Branch) -> Branch:
    """Any other dispatch ends here, or in the zeros that fill its last byte. Raises Malformed."""
    return _with_hosts(source, branch) if source.left and source.flag() else branch


def _hosts_in(branch: Branch) -> list[tuple[int, ...] | None]:
    """One for each order, in the order in which they are written."""
    own = [branch.order.hosts] if branch.order else []
    return own + [hosts for onward in branch.onward.values() for hosts in _hosts_in(onward)]


def _with_hosts(source: BitReader, branch: Branch) -> Branch:
    order = branch.order
    if order and source.flag():
        order = order._replace(hosts=tuple([read_node(source) for _ in range(source.count(0, MOST_HOSTS))]))
    return Branch(order, {node: _with_hosts(source, onward) for node, onward in branch.onward.items()})
