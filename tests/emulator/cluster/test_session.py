import pytest

from meshjoin.emulator.cluster.session import ClusterError, joined


@pytest.mark.parametrize(
    ("address", "complaint"),
    [("head", "HOST:PORT"), ("head:70000", "HOST:PORT"), ("127.0.0.1:9", "no Ray cluster answers")],
)
def test_a_wrong_address_is_refused_at_once(address, complaint):
    with pytest.raises(ClusterError, match=complaint), joined(address):
        pass
