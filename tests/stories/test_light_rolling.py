"""What the sources of a rolling join leave at home, because it would take the channel from the waves."""

from meshjoin.wire import messages as m
from tests.support.mesh import STORM, columns_of
from tests.support.rolling_joins import WETNESS, rolling

GAUGE, PROBE = 3, 4


def mesh_of():
    return columns_of("base", "relay relay", "rain", "soil soil", seconds=1_500)


def bytes_into_base(mesh):
    mesh.running(rolling("wetness", WETNESS, 600, 30), strategy="path").measure(**STORM)
    said = mesh.run_to(600).transcript()
    mesh.run_to(900)
    return sum(
        len(frame.payload) for frame, message in said if frame.dst == 0 and isinstance(message, m.Wave)
    )


def test_a_lapse_is_not_told_again_at_every_hop_of_its_window():
    assert bytes_into_base(mesh_of().not_sampling(PROBE, 400, 460)) < bytes_into_base(mesh_of()) + 20


def test_a_source_is_still_listed_in_exactly_the_windows_in_which_it_took_no_reading():
    mesh = mesh_of().not_sampling(PROBE, 400, 900)
    mesh.running(rolling("wetness", WETNESS, 200, 20), strategy="path").measure(**STORM)
    mesh.keeps_every_promise()
    listed = [report.window_start // 1000 for report in mesh.reports() if report.no_reading == (PROBE,)]
    assert listed == list(range(400, 701, 20))


def test_a_source_that_is_just_back_sends_its_digests_only_when_it_is_asked():
    mesh = mesh_of().running(rolling("wetness", WETNESS, 200, 20), strategy="path")
    mesh.measure(**STORM)
    mesh.run_to(600).fault("crash", PROBE, for_s=65)
    said = mesh.run_to(660).transcript()
    mesh.run_to(720)
    unasked = [f for frame, each in said if frame.src == PROBE for f in _told_unasked(each)]
    assert any(isinstance(fact, m.Hole) for fact in unasked)
    assert not any(isinstance(fact, m.Digested) for fact in unasked)
    mesh.keeps_every_promise()
    assert [gap.node for gap in mesh.reports(480)[-1].gaps] == [PROBE]


def _told_unasked(message):
    return message.facts if isinstance(message, m.Detour | m.Upward) else getattr(message, "notes", [])
