"""What the base says that each node is doing."""

from tests.stories.mesh import FLASH_FLOOD, STORM, WETTER, line_of


def states(mesh):
    return [node["state"] for node in mesh.base.desk.status(mesh.simulation.now_ms)["nodes"]]


def test_a_probe_is_dormant_under_a_dry_gauge_and_sends_in_a_storm():
    mesh = line_of("base", "rain", "soil").running(FLASH_FLOOD).run_to(420)
    assert states(mesh) == ["quiet", "dormant"]
    mesh.measure(**STORM)
    assert states(mesh.run_to(600)) == ["sending", "sending"]


def test_a_source_that_speaks_only_to_a_site_is_joining():
    mesh = line_of("base", "relay", "rain", "soil").running(WETTER, strategy="centroid").run_to(420)
    assert states(mesh) == ["dormant", "joining", "joining"]
