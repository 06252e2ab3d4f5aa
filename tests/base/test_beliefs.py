"""A standby takes over with what the active base believed a few seconds before, in virtual time."""

import pytest

from meshjoin.base import beliefs
from meshjoin.wire import messages as m
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, WETTER, columns_of
from tests.support.wired import WIRED


def storm(*queries):
    mesh = columns_of("base", "relay relay", "rain soil soil").noisy(3).with_software(WIRED)
    mesh.running(*queries).measure(**STORM)
    return mesh.run_to(400)


def fail_over(mesh, at_s, left=None, gap_s=6):
    """Beliefs are left every three seconds, and whenever the plan changes."""
    if left is None:
        beliefs = mesh.run_to(at_s - 3).base.beliefs
        left, plan = beliefs.dump(1000 * (at_s - 3)), beliefs.plan
        left = left if mesh.run_to(at_s).base.beliefs.plan == plan else beliefs.dump(1000 * at_s)
    mesh.run_to(at_s).base.kill_base()
    mesh.run_to(at_s + gap_s).base.start_base(1000 * (at_s + gap_s), left)
    return mesh.base.is_warm


@pytest.mark.parametrize("at_s", [410, 417, 420, 421, 424])
def test_the_mesh_does_not_notice(at_s):
    mesh = storm(FLASH_FLOOD, TOTAL)
    said = mesh.transcript()
    assert fail_over(mesh, at_s)
    mesh.run_to(520)
    assert {type(message) for _, message in said} <= {m.Wave, m.Nack, m.Poll}
    assert mesh.verdict().violations == ()


def test_it_does_notice_a_cold_start():
    mesh = storm(FLASH_FLOOD, TOTAL)
    said = mesh.transcript()
    assert not fail_over(mesh, 410, b"")
    mesh.run_to(520)
    assert m.Beacon in {type(message) for _, message in said}


@pytest.mark.parametrize("at_s", [424, 428, 433, 440, 455])
def test_a_repair_goes_on_from_where_it_was(at_s):
    mesh = storm(FLASH_FLOOD, TOTAL)
    mesh.fault("crash", mesh.base.base.controller.parent[3], 4, for_s=100)
    for tenth in range(4000, 10 * (at_s - 3), 2):
        assert mesh.run_to(tenth / 10).base.beliefs.dump(100 * tenth)
    assert fail_over(mesh, at_s)
    assert mesh.verdict().violations == ()


def test_a_plan_that_was_being_made_is_begun_again():
    mesh, at_s = storm(FLASH_FLOOD), 420
    while not mesh.run_to(at_s := at_s + 0.125).base.base.controller.is_planning:
        pass
    assert fail_over(mesh, 425, mesh.base.beliefs.dump(int(1000 * at_s)))
    mesh.base.submit(431_000, TOTAL)
    assert not mesh.run_to(520).base.base.controller.is_out_of_date


def test_a_band_that_was_given_since_is_not_mistaken_for_the_one_before():
    mesh = storm(WETTER)
    left = mesh.base.beliefs.dump(400_000)
    assert fail_over(mesh, 405, left)
    subscriptions = mesh.base.base._inbox.subscriptions
    assert subscriptions.meant(421_000, 4, 420_000) == mesh.base.base.windows.dossier.ledger.anything[4]
    assert mesh.verdict().violations == ()


@pytest.mark.parametrize("flaw", ["old", "forged", "another program's", "from before the plan"])
def test_beliefs_with_a_flaw_are_passed_over(monkeypatch, flaw):
    mesh = storm(FLASH_FLOOD)
    left = mesh.base.beliefs.dump(400_000)
    if flaw == "another program's":
        monkeypatch.setattr(beliefs, "program_mark", lambda: b"next")
    if flaw == "from before the plan":
        mesh.base.submit(400_000, TOTAL)
    assert not fail_over(mesh, 440, left + b"!" * (flaw == "forged"), gap_s=30 if flaw == "old" else 6)
