"""A standby takes over with what the active base believed a few seconds before, in virtual time."""

import pytest

from meshjoin.base import beliefs
from meshjoin.base.catalog import Catalog
from meshjoin.base.derived.runner import Derived
from meshjoin.standby.term import LEASE_S
from meshjoin.wire import messages as m
from tests.support.failovers import fail_over
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, WETTER, columns_of
from tests.support.wired import WITH_A_STANDBY


def storm(*queries):
    mesh = columns_of("base", "relay relay", "rain soil soil").noisy(3).with_software(WITH_A_STANDBY)
    mesh.running(*queries).measure(**STORM)
    return mesh.run_to(400)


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


def test_a_window_that_was_open_does_not_wait_for_the_next_round():
    mesh, at_s = storm(FLASH_FLOOD), 420
    mesh.fault("crash", mesh.base.base.controller.parent[3], 4, for_s=100)
    while not list(mesh.run_to(at_s := at_s + 0.125).base.base.windows.unreported):
        assert at_s < 440
    assert fail_over(mesh, at_s, mesh.base.beliefs.dump(int(1000 * at_s)))
    assert list(mesh.run_to(at_s + 7.5).base.base.windows.unreported) or mesh.reports(390)


@pytest.mark.parametrize("is_still_cut", [False, True])
@pytest.mark.parametrize("at_s", [449, 463, 466, 469, 472, 478])
def test_a_window_that_waits_until_its_deadline_is_on_time_though_the_base_fails_just_then(
    at_s, is_still_cut
):
    mesh = storm(FLASH_FLOOD)
    mesh.base.cut()
    assert fail_over(mesh, at_s)
    if is_still_cut:
        mesh.base.cut()
    assert mesh.run_to(500).reports(390)[0].reported_at <= 480_000


def test_a_standbys_catalog_spares_planning_but_says_nothing_of_what_is_owed():
    mesh = storm(FLASH_FLOOD)
    kept = Catalog((base := mesh.base.base).deployment, base.store)
    mesh.base.submit(400_000, TOTAL)
    mesh.run_to(470)
    first, _ = Catalog(base.deployment, base.store, kept.known).owing
    assert first.query is kept.owing[0].query
    assert first.next_start_ms == 450_000 > kept.owing[0].next_start_ms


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
    assert subscriptions.meant(421_000, 4, 420_000) == mesh.base.base.windows.evidence.ledger.anything[4]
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


def test_a_cold_takeover_puts_no_deadline_off(monkeypatch):
    mesh = storm(FLASH_FLOOD)
    mesh.base.cut()
    left = mesh.run_to(455).base.beliefs.dump(455_000)
    monkeypatch.setattr(beliefs, "program_mark", lambda: b"next")
    assert not fail_over(mesh, 456, left)
    mesh.base.cut()
    assert mesh.run_to(540).reports(390)[0].reported_at <= 480_000


def test_without_the_reserve_a_failover_would_make_that_window_late(monkeypatch):
    monkeypatch.setattr("meshjoin.base.results.windows.FAILOVER_MS", 0)
    mesh = storm(FLASH_FLOOD)
    mesh.base.cut()
    assert fail_over(mesh, 478, gap_s=LEASE_S)
    assert mesh.run_to(500).reports(390)[0].reported_at > 480_000


@pytest.mark.parametrize("back_s", [470, 474, 478])
def test_what_comes_in_the_reserve_is_published_as_soon_as_without_one(monkeypatch, back_s):
    def reports():
        mesh = storm(FLASH_FLOOD)
        mesh.base.cut()
        mesh.run_to(back_s).base.plug_in(1000 * back_s)
        return mesh.run_to(500).reports(390)

    first, revision = reports()
    monkeypatch.setattr("meshjoin.base.results.windows.FAILOVER_MS", 0)
    assert first.missing and not revision.missing and revision.reported_at <= reports()[-1].reported_at


@known_issue("takeover-makes-derived-reports-late")
def test_two_levels_of_derived_queries_are_on_time_though_the_base_fails_near_a_deadline(monkeypatch):
    """The times are those of 900 nodes on a busy machine."""
    takeover_s, answer_ms, start = 7, 1_500, Derived._start
    mesh = storm(
        TOTAL,
        "CREATE QUERY first AS SELECT sum(pairs) AS pairs FROM total WINDOW TUMBLING (SIZE 30 SECONDS)",
        "CREATE QUERY second AS SELECT sum(pairs) AS pairs FROM first WINDOW TUMBLING (SIZE 30 SECONDS)",
    )

    def slowly(derived, now_ms, entry, start_ms, previous, cause):
        if has_started := start(derived, now_ms, entry, start_ms, previous, cause):
            job = derived._jobs[entry.record.name, previous is None]
            job.answer.done = lambda: mesh.simulation.now_ms >= now_ms + answer_ms
        return has_started

    monkeypatch.setattr(Derived, "_start", slowly)
    monkeypatch.setattr(Derived, "_wait", lambda *_: False)
    mesh.base.cut()
    assert fail_over(mesh, 469, gap_s=takeover_s)
    mesh.base.cut()
    first_ms = {r.query: r.reported_at for r in mesh.run_to(500).reports(390) if not r.revision}
    assert first_ms["total"] <= 480_000
    promised(first_ms["second"] <= 480_000, first_ms)
