from meshjoin.gateway.remote import RemoteGateway
from tests.support.mesh import FLASH_FLOOD, line_of
from tests.support.wired import WIRED


def test_they_keep_what_was_counted_by_a_gateway_that_has_left_the_fleet():
    mesh = line_of("base", "rain", "soil").with_software(WIRED).running(FLASH_FLOOD)
    base, old, now_ms = mesh.base.base, mesh.base.remote, mesh.simulation.now_ms
    old.rejected_frames, old.repeated_frames, base._inbox.malformed = 20, 7, 2
    new = RemoteGateway(mesh.deployment.settings, now_ms, b"", lambda: None)
    base.rebuild(now_ms, lambda *_: new)
    new.rejected_frames += 100
    base.rebuild(now_ms)
    base.save(now_ms)
    assert base.stored_frames == (122, 7)
