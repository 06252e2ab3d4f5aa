"""Admission judges by what the base knows: the real links, the batteries, and the texts that still run."""

from dataclasses import replace

import pytest

from meshjoin.cli.run_display import RunDisplay
from meshjoin.deployment import Hardware
from tests.support.admission import DRY_SEASON, PROBES, RAIN, behind_six_gauges, mesh_with, submit
from tests.support.bursts import in_bursts
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import Mesh, deployment_of, query

SEASON_S = 1_500


def with_one_weak_relay(battery_j):
    """In a season of 25 minutes, idling takes half a joule."""
    batteries_j = dict.fromkeys(range(27), 500) | {1: battery_j}
    deployment = deployment_of(
        "base", "relay", "rain", *["soil " * 12] * 2, seconds=SEASON_S, batteries_j=batteries_j
    )
    settings = replace(deployment.settings, must_last_season=True, season_days=SEASON_S / 86_400)
    return Mesh(replace(deployment, settings=settings)).noisy(2_000).sampling_late(3_000).running()


def decisions(mesh, sql):
    """Of a preview, and then of a submission."""
    preview = mesh.base.catalog_api.begin_preview(mesh.simulation.now_ms, sql)()
    return preview["admitted"], submit(mesh, sql).admitted


def test_a_query_is_judged_by_what_is_left_of_the_battery():
    mesh = with_one_weak_relay(battery_j=3)
    assert decisions(mesh, PROBES) == (True, True)
    mesh.base.drop(mesh.simulation.now_ms, "probes")
    mesh.base.batteries.read_gauge(mesh.simulation.now_ms, 1, level_mj=700)
    assert decisions(mesh, PROBES) == (False, False)
    assert "% of its battery already" in submit(mesh, PROBES).reason


def test_a_query_is_judged_for_what_is_left_of_the_season():
    mesh = with_one_weak_relay(battery_j=1.2)
    assert decisions(mesh, PROBES) == (False, False)
    assert decisions(mesh.run_to(1_200), PROBES) == (True, True)


@pytest.mark.parametrize(("relays", "admitted"), [("relay relay", True), ("relay", False)])
def test_a_relay_that_is_nearly_empty_refuses_a_query_only_if_there_is_no_way_round_it(relays, admitted):
    deployment = deployment_of("base", relays, "rain", "soil " * 6)
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, must_last_season=True))).running(
        RAIN
    )
    mesh.base.batteries.read_gauge(mesh.simulation.now_ms, 1, level_mj=100_000)
    assert decisions(mesh, PROBES) == (admitted, admitted)


def states(mesh):
    return {record.name: record.state for record in mesh.archive.queries()}


@pytest.mark.parametrize("restart", [False, True])
def test_a_query_that_fitted_the_map_is_refused_before_its_first_window_if_it_does_not_fit_the_links(restart):
    mesh = behind_six_gauges(heard=1).running(PROBES, RAIN, until_s=5)
    assert states(mesh) == {"probes": "running", "wet": "running"}
    if restart:
        mesh.fault("crash", 0, for_s=5)
    assert states(mesh.run_to(240)) == {"probes": "refused", "wet": "running"}
    assert mesh.archive.queries()[0].reason.startswith("energy: node 1 ")
    mesh.scenario = replace(mesh.scenario, may_refuse=frozenset({"probes"}))
    mesh.keeps_every_promise()
    assert {report.query for report in mesh.reports()} == {"wet"}


@pytest.mark.parametrize("late", [range(37, 43), range(1, 43)], ids=["some", "all"])
def test_a_query_that_fits_the_links_too_stays_though_nodes_are_switched_on_late(late):
    mesh = behind_six_gauges(heard=6).switched_on_late(*late, at_s=150).running(PROBES, RAIN)
    assert states(mesh) == {"probes": "running", "wet": "running"}


@pytest.mark.parametrize(
    ("kind", "nodes"),
    [("sleep", range(1, 43, 3)), ("sleep", range(1, 6)), ("sleep", [0]), ("partition", range(7, 19))],
    ids=["a third", "five gauges", "the base", "a partition"],
)
def test_a_fault_that_passes_during_the_survey_costs_no_query(kind, nodes):
    mesh = behind_six_gauges(heard=6).running(PROBES, RAIN, until_s=2)
    mesh.fault(kind, *nodes, for_s=11)
    assert states(mesh.run_to(240)) == {"probes": "running", "wet": "running"}


def test_nor_does_one_that_strikes_every_node_alike():
    mesh = behind_six_gauges(heard=6).running(PROBES, RAIN, until_s=3)
    mesh.fault("sleep", *range(1, 43), for_s=8)
    promised(
        states(mesh.run_to(240))["probes"] == "running", "it is taken for air that loses half of all frames"
    )


def test_nor_does_a_fault_during_the_survey_cost_a_query_that_is_submitted_later():
    unharmed, mesh = (behind_six_gauges(heard=6).running(RAIN, until_s=2) for _ in range(2))
    mesh.fault("sleep", *range(1, 6), for_s=11)
    assert submit(unharmed.run_to(240), PROBES).admitted
    decision = submit(mesh.run_to(240), PROBES)
    promised(decision.admitted, decision.reason)


def test_nor_is_its_preview_refused():
    mesh = behind_six_gauges(heard=6).running(RAIN, until_s=3)
    mesh.fault("sleep", *range(1, 43), for_s=8)
    assert decisions(mesh.run_to(240), PROBES) == (True, True)


def test_nor_does_a_fault_that_spoils_only_a_few_links():
    mesh = behind_six_gauges(heard=6).running(RAIN, until_s=2)
    mesh.fault("sleep", 0, for_s=11)
    decision = submit(mesh.run_to(240), PROBES)
    promised(decision.admitted, decision.reason)


def test_nor_does_one_that_strikes_a_few_relays():
    for seed in range(1, 6):
        mesh = behind_six_gauges(heard=6).running(RAIN, until_s=2, seed=seed)
        mesh.fault("sleep", 1, 2, for_s=11)
        promised((decision := submit(mesh.run_to(240), PROBES)).admitted, decision.reason)


@known_issue("survey-fault-refuses-query")
def test_nor_does_one_that_leaves_a_lone_relay_too_few_counts_to_tell_by():
    for seed in range(1, 9):
        mesh = behind_six_gauges(heard=6).running(RAIN, until_s=2, seed=seed)
        mesh.fault("sleep", 1, for_s=11.5)
        promised((decision := submit(mesh.run_to(240), PROBES)).admitted, decision.reason)


@pytest.mark.parametrize("heard", [1, 6])
def test_a_base_that_slept_in_the_survey_remembers_that_and_forgives_no_link_that_it_never_heard(heard):
    unheard = {link: 0 for gauge in range(1 + heard, 7) for link in ((0, gauge), (gauge, 0))}
    mesh = behind_six_gauges(heard=6).with_links(unheard).running(RAIN, until_s=2)
    mesh.fault("sleep", 0, for_s=11)
    mesh.run_to(200).fault("crash", 0, for_s=5)
    assert decisions(mesh.run_to(240), PROBES) == (heard == 6, heard == 6)


def test_links_that_are_missing_stay_so_though_the_survey_was_interrupted():
    mesh = behind_six_gauges(heard=1).running(RAIN, until_s=3)
    mesh.fault("sleep", *range(1, 43), for_s=8)
    assert not submit(mesh.run_to(240), PROBES).admitted


def test_links_that_are_really_weak_are_not_taken_for_an_interrupted_survey():
    pairs = [(gauge, other) for gauge in range(1, 6) for other in range(19) if other != gauge]
    weak = {link: 0.4 for pair in pairs for link in (pair, pair[::-1])}
    mesh = behind_six_gauges(heard=6).with_links(weak).running(RAIN)
    assert decisions(mesh, PROBES) == (False, False)


def test_air_that_loses_far_more_than_the_data_sheet_says_is_believed():
    mesh = Mesh(behind_six_gauges(heard=6).deployment).in_air(loss=0.55)
    assert states(mesh.running(PROBES, RAIN)) == {"probes": "refused", "wet": "running"}


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_base_that_loses_its_store_before_the_survey_still_judges_again(kind):
    mesh = behind_six_gauges(heard=1).running(PROBES, RAIN, until_s=26)
    mesh.fault(kind, 0, for_s=5)
    assert states(mesh.run_to(240)) == {"probes": "refused", "wet": "running"}


@pytest.mark.parametrize("rebooted", [(), range(1, 43)], ids=["alone", "with every node"])
@pytest.mark.parametrize("heard", [1, 6])
def test_a_base_that_has_lost_the_survey_warns_if_its_own_links_cannot_carry_a_query(heard, rebooted):
    unheard = {link: 0 for gauge in range(1 + heard, 7) for link in ((0, gauge), (gauge, 0))}
    mesh = behind_six_gauges(heard=6).with_links(unheard).running(PROBES, until_s=26)
    mesh.fault("wipe", 0, for_s=60)
    if rebooted:
        mesh.fault("crash", *rebooted, for_s=60)
    [record] = mesh.run_to(240).archive.queries()
    assert (record.warning or "").startswith("energy: node 1 ") if heard == 1 else not record.warning


def with_the_survey_lost(heard):
    mesh = behind_six_gauges(heard).running(RAIN)
    mesh.fault("wipe", 0, for_s=10)
    mesh.fault("crash", *range(1, 43), for_s=10)
    return mesh.run_to(420)


def test_a_query_that_fits_is_admitted_though_the_base_and_every_node_have_lost_the_survey():
    decision = submit(with_the_survey_lost(heard=6), PROBES)
    promised(decision.admitted, decision.reason)


def test_but_the_map_does_not_stand_in_for_links_that_are_missing():
    assert not submit(with_the_survey_lost(heard=1), PROBES).admitted


def test_a_query_does_not_run_on_unwarned_in_air_for_which_it_would_be_refused():
    for seed in range(2, 8):  # about one in three shows it
        mesh = Mesh(behind_six_gauges(heard=6).deployment).in_air(loss=0.55, burst_ms=8_000)
        [record] = mesh.running(PROBES, seed=seed).archive.queries()
        if record.state == "running" and not record.warning:
            mesh.base.drop(mesh.simulation.now_ms, "probes")
            promised((decision := submit(mesh, PROBES)).admitted, decision.reason)


def test_air_that_fails_in_bursts_is_priced_unless_they_are_brief():
    """The counts are as the data sheet says, and even the gauges' maximum would hardly last the season."""
    for seed in range(2, 5):
        mesh = Mesh(behind_six_gauges(heard=6).deployment).in_air(loss=0.15, burst_ms=3_000)
        [record] = mesh.running(PROBES, seed=seed).archive.queries()
        assert record.state == "refused" and "failing in bursts" in record.reason
    brief_bursts = Mesh(behind_six_gauges(heard=6).deployment).in_air(loss=0.22, burst_ms=500)
    assert states(brief_bursts.running(PROBES, RAIN, seed=2)) == {"probes": "running", "wet": "running"}


def test_so_is_air_that_loses_most_frames_in_long_bursts():
    """The gauges' maximum alone would empty a battery in three weeks. The counts may refuse it first."""
    for seed in range(2, 5):
        mesh = Mesh(behind_six_gauges(heard=6).deployment).in_air(loss=0.55, burst_ms=8_000)
        [record] = mesh.running(RAIN, seed=seed).archive.queries()
        assert record.state == "refused" and record.reason.startswith("energy")
        assert "failing in bursts" in record.reason or seed == 3


def test_a_mesh_that_runs_no_query_lasts_the_season_in_any_air():
    deployment = behind_six_gauges(heard=6).deployment
    verdict = Mesh(deployment).in_air(loss=0.55, burst_ms=8_000).running().verdict()
    assert verdict.energy.days > 180


def test_the_operator_who_saw_a_query_admitted_is_told_when_it_is_refused(capsys):
    mesh = behind_six_gauges(heard=1).running(PROBES, RAIN, until_s=5)
    display = RunDisplay(mesh.deployment, mesh.folder)
    for time_s in (5, 200, 210):
        display.show_time_and_results(mesh.run_to(time_s).simulation.now_ms)
    said = capsys.readouterr().out
    assert said.count("Admitted probes") == said.count("Refused probes: energy") == 1


def test_a_query_whose_first_window_ends_before_the_survey_runs_on_with_a_warning():
    mesh = behind_six_gauges(heard=1).running(PROBES, until_s=5)
    mesh.fault("crash", 0, for_s=275)
    [record] = mesh.run_to(479).archive.queries()
    assert record.state == "running" and record.warning.startswith("energy: node 1 ")


def test_a_replaced_text_keeps_its_room_in_the_plan_until_its_last_window_ends():
    mesh = mesh_with(DRY_SEASON, "rain soil", must_last=False, hardware=Hardware(flash_bytes=1_200))
    mesh.running(until_s=1)
    texts = [query(f"over_{mm}", where=f"r.mm > {mm} AND s.saturation >= 95") for mm in range(40)]
    hopping = texts[0].replace("TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 4 MINUTES, ADVANCE BY 1 MINUTE)")
    refused = next(sql for sql in [hopping, *texts[1:]] if not submit(mesh, sql).admitted)
    mesh.run_to(300)
    assert mesh.base.catalog_api.replace(
        300_000, texts[1].replace("over_1", "over_0")
    ).admitted  # it shares its plan
    assert decisions(mesh.run_to(480), refused) == (False, False)
    assert decisions(mesh.run_to(605), refused) == (True, True)


@pytest.mark.parametrize("seed", [1, 3])
def test_a_query_whose_own_traffic_reveals_the_bursts_is_judged_by_them(seed):
    mesh = in_bursts().running(seed=seed).run_to(400)
    submit(mesh, PROBES)
    [record] = mesh.run_to(600).archive.queries()
    assert record.state == "refused" and "failing in bursts" in record.reason


def test_the_quiet_that_follows_a_refusal_is_not_taken_for_calm_air():
    mesh = in_bursts().running(PROBES, seed=2).run_to(800)
    assert states(mesh) == {"probes": "refused"}
    assert decisions(mesh, PROBES) == (False, False)


def test_a_query_is_refused_for_bursts_though_its_first_window_comes_soon():
    mesh = in_bursts(warmup_s=120).running(PROBES)
    [record] = mesh.run_to(300).archive.queries()
    assert "failing in bursts" in (record.reason or record.warning)
    assert record.state == "refused"


def test_it_is_refused_so_soon_whichever_frames_the_bursts_take():
    for seed in range(2, 6):
        mesh = in_bursts(warmup_s=120).running(PROBES, seed=seed)
        [record] = mesh.run_to(300).archive.queries()
        promised(record.state == "refused", "it runs on, and lasts half the season")


def test_a_gale_that_has_passed_long_before_the_first_window_costs_no_query():
    mesh = in_bursts(warmup_s=900, burst_until_ms=200_000)
    assert states(mesh.running(PROBES).run_to(930)) == {"probes": "running"}


@pytest.mark.parametrize("seed", [1, 2])
def test_nor_does_a_fault_in_the_survey_though_the_air_has_brief_bursts(seed):
    mesh = in_bursts(warmup_s=300, loss=0.22, burst_ms=500).running(PROBES, seed=seed, until_s=2)
    mesh.fault("sleep", 1, 2, 3, for_s=11)
    [record] = mesh.run_to(330).archive.queries()
    assert record.state == "running" and not record.warning


def test_brief_bursts_do_not_add_up_to_wearing_air():
    mesh = in_bursts(loss=0.22, burst_ms=500).running(seed=4).run_to(400)
    submit(mesh, PROBES)
    [record] = mesh.run_to(720).archive.queries()
    assert record.state == "running" and not record.warning
