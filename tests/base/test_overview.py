"""What the base says that each node is doing."""

from tests.support.mesh import FLASH_FLOOD, STORM, line_of, query


def column(mesh, name):
    return [node[name] for node in mesh.base.catalog_api.status(mesh.simulation.now_ms)["nodes"]]


def test_a_probe_is_dormant_under_a_dry_gauge_and_sends_in_a_storm():
    mesh = line_of("base", "rain", "soil").running(FLASH_FLOOD).run_to(420)
    assert (column(mesh, "state"), column(mesh, "parent")) == (["quiet", "dormant"], [0, 1])
    mesh.measure(**STORM)
    assert column(mesh.run_to(600), "state") == ["sending", "sending"]


def test_sources_whose_readings_become_flags_on_the_way_are_quiet_in_a_storm():
    mesh = line_of("base", "relay", "rain", "soil").running(query(select="DISTINCT s.node"))
    mesh.measure(**STORM)
    assert column(mesh.run_to(420), "state") == ["dormant", "quiet", "quiet"]


def test_a_dead_relay_and_those_behind_it_stay_unreachable_from_one_round_to_the_next():
    mesh = line_of("base", "relay", "relay", "rain", "soil", seconds=900).running(FLASH_FLOOD)
    mesh.fault("crash", 2, for_s=400)
    for time_s in range(400, 600, 7):
        assert column(mesh.run_to(time_s), "state") == ["dormant", *["unreachable"] * 3], time_s
    assert "unreachable" not in column(mesh.run_to(1_100), "state")


def test_a_dormant_probe_that_stops_sampling_shows_within_the_hour_and_a_working_one_stays_ok():
    mesh = line_of("base", "relay", "rain", "soil", "rain", "soil", seconds=9_000)
    mesh.not_sampling(5, 3_000, 10_000).running(FLASH_FLOOD)
    assert column(mesh.run_to(3_000 + 3_900), "sensor") == [None, "ok", "ok", "ok", "no readings"]
    assert column(mesh.run_to(9_000), "sensor") == [None, "ok", "ok", "ok", "no readings"]


def test_the_batteries_are_as_the_emulator_knows_them():
    mesh = line_of("base", "relay", "rain", "soil").running(FLASH_FLOOD).run_to(600)
    idle_j = mesh.deployment.settings.hardware.idle_mw * 0.6
    true_j = [21_600 - idle_j - mesh.radio_mj(node) / 1000 for node in (1, 2, 3)]
    assert all(abs(told - true) < 0.3 for told, true in zip(column(mesh, "battery_j"), true_j, strict=True))
