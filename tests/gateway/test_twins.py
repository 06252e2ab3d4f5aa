"""Two devices have been given one gateway's files."""

from meshjoin.gateway import messages as g
from meshjoin.service.base_loop import BaseLoop
from tests.support.mesh import deployment_of


def test_two_devices_that_dial_as_one_gateway_are_a_warning_and_a_reboot_is_not(tmp_path):
    loop = BaseLoop(deployment_of("base", "rain"), tmp_path)
    [gateway] = loop._connect(lambda _: b"", lambda: None).members.values()
    for boot, is_twin in (1, False), (1, False), (2, False), (3, False), (2, True):
        gateway.on_hello(0, g.Hello(g.VERSION, 1, 0, boot, 0, 0, b""))
        assert ("two devices" in str(loop._warnings())) == is_twin
