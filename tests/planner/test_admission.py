"""Refusals as an operator meets them: on a running mesh, with a reason that says what would fit."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from meshjoin.net.pools import SMALLEST_RAM_BYTES
from tests.support.admission import DRY_SEASON, ROAD, mesh_with, numbers, submit
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, STORM, Mesh, deployment_of, query, summary

EVERYTHING = query("everything", where="s.saturation > r.mm")


CROWD = "rain " * 10 + "soil " * 10


def test_a_query_that_would_drain_a_relay_is_refused_and_the_running_one_goes_on():
    mesh = mesh_with(DRY_SEASON, CROWD, hardware=Hardware(battery_j=12_000)).running(FLASH_FLOOD)
    refusal = submit(mesh, EVERYTHING)
    node, needed, days, available, fitting_days = numbers(
        "energy: node # would need # J to last # days, and has # J. A season of # days would fit",
        refusal.reason,
    )
    assert not refusal.admitted and 0 < node <= len(ROAD) and needed > available == 12_000 and days == 180
    assert [
        str(violation) for violation in mesh.verdict().violations if "everything" not in str(violation)
    ] == []
    assert {report.query for report in mesh.reports()} == {"flash_flood"}
    assert all(not report.missing for report in mesh.reports())

    shorter = mesh_with(DRY_SEASON, CROWD, hardware=Hardware(battery_j=12_000))
    settings = replace(shorter.deployment.settings, season_days=fitting_days - 5)
    shorter.deployment = replace(shorter.deployment, settings=settings)
    assert submit(shorter.running(FLASH_FLOOD), EVERYTHING).admitted


@known_issue("refused-though-it-would-fit")
def test_a_query_with_which_the_batteries_would_last_the_season_is_admitted():
    judged, forced = (
        mesh_with(DRY_SEASON, CROWD, must_last=must_last, hardware=Hardware(battery_j=12_000))
        for must_last in (True, False)
    )
    verdict = forced.running(EVERYTHING).verdict()
    assert verdict.ok and verdict.delivery.windows and verdict.energy.days > 180
    [record] = judged.running(EVERYTHING).archive.queries()
    promised(record.admitted, f"it lasts {verdict.energy.days:.0f} days, but {record.reason}")


def test_dropping_a_query_frees_its_budget():
    near, far = (
        query(name, where=f"s.saturation > r.mm AND s.x = {x} AND r.x = {x}")
        for name, x in (("near", 180 * len(ROAD)), ("far", 180 * (len(ROAD) + 2)))
    )

    def mesh_on(battery_j, must_last):
        hardware = Hardware(battery_j=battery_j)
        return mesh_with(DRY_SEASON, CROWD, "relay", CROWD, must_last=must_last, hardware=hardware).running(
            until_s=1
        )

    def needed_j(*queries):
        weak = mesh_on(6_000, must_last=False)
        return numbers("would need # J", [submit(weak, sql) for sql in queries][-1].warning)[0]

    mesh = mesh_on((max(needed_j(near), needed_j(far)) + needed_j(near, far)) / 2, must_last=True)
    assert submit(mesh, near).admitted
    assert submit(mesh, far).reason.startswith("energy")
    mesh.base.drop(mesh.simulation.now_ms, "near")
    assert submit(mesh, far).admitted


def test_a_query_that_needs_more_air_than_there_is_is_refused_only_if_the_season_must_be_met():
    def decide(must_last):
        mesh = mesh_with(
            DRY_SEASON, CROWD, must_last=must_last, period_ms=100, hardware=Hardware(battery_j=1e7)
        )
        # DISTINCT needs the same readings, and spares the base nine million rows a window.
        pairs = query("everything", select="DISTINCT r.node, s.node", where="s.saturation > r.mm")
        return submit(mesh.running(until_s=1), pairs)

    refusal, warned = decide(must_last=True), decide(must_last=False)
    _, needed, _, available, cut = numbers(
        "air time: the routes through node # would need # s in every # .* have # s. .* send #% less",
        refusal.reason,
    )
    assert not refusal.admitted and needed > available and 0 < cut < 100
    assert warned.admitted and warned.warning == refusal.reason


@pytest.mark.parametrize(("ram_bytes", "admitted"), [(1_280, False), (8_192, True)])
def test_a_burst_that_no_relay_could_queue_is_refused_whatever_the_season(ram_bytes, admitted):
    mesh = mesh_with([(9, 97)], CROWD, must_last=False, burst=90, hardware=Hardware(ram_bytes=ram_bytes))
    decision = submit(mesh.running(until_s=1), FLASH_FLOOD)
    assert decision.admitted == admitted
    if not admitted:
        node, needed, crowd, available, fitting = numbers(
            "memory: node # would need # bytes of RAM to queue the # rain .* and has #. At most # ",
            decision.reason,
        )
        assert node == 1 and needed > available and fitting < crowd == 10


def test_a_burst_is_priced_for_the_whole_window_that_a_tuple_holds():
    def needed_bytes(size_s):
        mesh = mesh_with([(9, 97)], CROWD, must_last=False, burst=90, hardware=Hardware(ram_bytes=1_280))
        return numbers("would need # bytes", submit(mesh.running(until_s=1), query(size_s=size_s)).reason)[0]

    assert needed_bytes(60) == pytest.approx(2 * needed_bytes(30), abs=1)
    assert needed_bytes(90) == needed_bytes(30)  # it is joined at the base, round by round


def test_a_lesser_burst_that_those_small_relays_are_admitted_for_is_reported_on_time():
    mesh = mesh_with([(9, 97)], CROWD, must_last=False, burst=60, hardware=Hardware(ram_bytes=1_280))
    mesh.bursting(300, 420).noisy(30).running(FLASH_FLOOD).measure(**STORM)
    mesh.keeps_every_promise()
    assert mesh.reports(330) and not any(report.missing for report in mesh.reports())


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_whichever_of_its_frames_are_lost(seed):
    mesh = mesh_with([(9, 97)], CROWD, must_last=False, burst=60, hardware=Hardware(ram_bytes=1_280))
    mesh.bursting(300, 420).noisy(30).running(FLASH_FLOOD, seed=seed).measure(**STORM)
    assert mesh.run_to(500).reports(390) and not any(report.missing for report in mesh.reports())


def test_relays_with_less_than_the_smallest_memory_are_refused_any_query():
    mesh = mesh_with([(9, 97)], CROWD, must_last=False, hardware=Hardware(ram_bytes=SMALLEST_RAM_BYTES - 1))
    assert "1,280 bytes of RAM" in submit(mesh.running(until_s=1), FLASH_FLOOD).reason


@pytest.mark.parametrize(("ram_bytes", "least_burst"), [(SMALLEST_RAM_BYTES, 30), (3_072, 60)])
def test_the_largest_burst_that_small_relays_are_admitted_for_is_reported_on_time(ram_bytes, least_burst):
    def mesh_for(burst):
        return mesh_with(
            [(9, 97)], CROWD, must_last=False, burst=burst, hardware=Hardware(ram_bytes=ram_bytes)
        )

    def is_admitted(burst):
        return submit(mesh_for(burst).running(until_s=1), FLASH_FLOOD).admitted

    mesh = mesh_for(burst := next(filter(is_admitted, range(90, 0, -10))))
    assert burst >= least_burst
    mesh.bursting(300, 420).noisy(30).running(FLASH_FLOOD).measure(**STORM)
    mesh.keeps_every_promise()
    assert mesh.reports(330) and not any(report.missing for report in mesh.reports())


@pytest.mark.parametrize(("burst", "is_warned"), [(10, False), (40, False), (90, True)])
def test_a_burst_is_reported_on_time_unless_admission_has_warned_of_the_air(burst, is_warned):
    mesh = mesh_with([(9, 97)], CROWD, must_last=False, burst=burst, hardware=Hardware(ram_bytes=4_096))
    mesh.bursting(300, 420).noisy(30).running(FLASH_FLOOD).measure(**STORM)
    [record] = mesh.archive.queries()
    assert ("air time" in (record.warning or "")) == is_warned
    if not is_warned:
        mesh.keeps_every_promise()


def test_a_window_longer_than_the_log_is_refused_and_the_length_that_it_names_fits():
    mesh = mesh_with(DRY_SEASON, "rain soil", hardware=Hardware(flash_bytes=1_200)).running(until_s=1)
    _, needed, available, fitting_s = numbers(
        "memory: node # would need # bytes of flash .* and has #. A window of at most # seconds",
        submit(mesh, query(size_s=3_600)).reason,
    )
    assert needed > available == 1_200
    assert not submit(mesh, query(size_s=int(fitting_s) + 1)).admitted
    assert submit(mesh, query(size_s=int(fitting_s))).admitted


def test_the_longest_window_that_is_admitted_is_complete_though_every_sample_comes_late():
    def gauge():
        deployment = deployment_of("base", "rain soil", seconds=2_400, hardware=Hardware(flash_bytes=1_600))
        return Mesh(deployment).sampling_late(3)

    def count(size_s):
        return summary("n", "SELECT count(*) FROM rain", f"TUMBLING (SIZE {size_s:.0f} SECONDS)")

    refusal = submit(gauge().running(until_s=1), count(3_600))
    mesh = gauge().running(count(*numbers("A window of at most # seconds", refusal.reason)))
    mesh.keeps_every_promise()
    assert mesh.reports() and not any(report.missing for report in mesh.reports())


@pytest.mark.parametrize(("weather", "warned"), [({}, False), (STORM, True)])
def test_a_season_wetter_than_history_brings_a_warning(weather, warned):
    mesh = mesh_with(DRY_SEASON, CROWD, must_last=False, seconds=1_200, hardware=Hardware(battery_j=7_000))
    mesh.noisy(9).running(FLASH_FLOOD)
    mesh.measure(**weather)
    warnings = mesh.run_to(1_400).base.catalog_api.status(1_400_000)["warnings"]
    assert any("will not last the season" in warning for warning in warnings) == warned


@pytest.mark.parametrize(
    ("memory", "hardware"), [("flash", Hardware(flash_bytes=1_200)), ("RAM", Hardware(ram_bytes=1_400))]
)
def test_a_query_whose_plan_would_not_fit_is_refused_and_a_drop_makes_room(memory, hardware):
    mesh = mesh_with(DRY_SEASON, CROWD, hardware=hardware).running(until_s=1)
    texts = [query(f"over_{mm}", where=f"r.mm > {mm} AND s.saturation >= 95") for mm in range(40)]
    refused, refusal = next((sql, d) for sql in texts if not (d := submit(mesh, sql)).admitted)
    _, needed, available = numbers(
        f"memory: node #, .* would need # bytes of {memory} for the query plan, and has #", refusal.reason
    )
    assert refused != texts[0] and needed > available and not refusal.can_override
    mesh.base.drop(mesh.simulation.now_ms, "over_1")
    assert submit(mesh, refused).admitted


def test_flags_need_less_energy_than_the_listing_of_the_same_matches():
    def needed_j(select):
        mesh = mesh_with([(9, 97)], CROWD, period_ms=1_000, hardware=Hardware(battery_j=5_500))
        return numbers("would need # J", submit(mesh.running(until_s=1), query(select=select)).reason)[0]

    assert needed_j("DISTINCT s.node") < needed_j(None) / 2


def test_links_that_the_survey_finds_poorer_than_the_data_sheet_count_against_a_query():
    def needed_j(at_s):
        mesh = mesh_with(DRY_SEASON, CROWD, must_last=False, hardware=Hardware(battery_j=6_000))
        mesh.in_air(loss=0.35).running(FLASH_FLOOD, until_s=at_s)
        return numbers("would need # J", submit(mesh, EVERYTHING).warning)[0]

    assert needed_j(at_s=240) > 1.1 * needed_j(at_s=1)
