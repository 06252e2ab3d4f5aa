"""Any message that a gateway or a base could put on the wire, sensible or not."""

import struct

from hypothesis import strategies as st

from meshjoin.gateway import messages as g


def _field(code):
    if code == "?":
        return st.booleans()
    return st.integers(0, 8) | st.integers(0, 256 ** struct.calcsize(f">{code}") - 1)


def _records(layout):
    return st.lists(st.tuples(*map(_field, layout)), max_size=4).map(tuple)


_BYTES = st.binary(max_size=40)
_TAILS = {
    g.State: _records("QI"),
    g.Links: _records("HB"),
    g.Surveyed: _records("IH"),
    g.Knows: st.lists(_BYTES, max_size=3).map(tuple),
    g.Flood: st.lists(_BYTES, max_size=3).map(tuple),
}
MESSAGES = st.one_of(
    st.builds(message, *map(_field, fixed), *[_TAILS.get(message, _BYTES)] * bool(tail))
    for message, (_, fixed, tail) in g.LAYOUTS.items()
)
