"""Admission's prices beside what a mesh really spends. A query runs with a warning that names its price."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware, Lookup, Radio
from tests.support.admission import numbers, snapshots
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, Mesh, deployment_of, query, summary

WEAK_BATTERY_J = 1_000  # that lasts any story, and no season
FIELD = ("base", "relay", *["rain rain " + "soil " * 6] * 4)
PROBES = summary("probes", "SELECT node, ts, saturation FROM soil")
MEDIAN = summary(
    "median", "SELECT median(saturation) FROM soil", "HOPPING (SIZE 45 SECONDS, ADVANCE BY 15 SECONDS)"
)


def by_probe(count, minutes):
    select = "SELECT node, count(*), avg(saturation), min(saturation), max(saturation) FROM soil"
    window = f"TUMBLING (SIZE {minutes} MINUTES)"
    return [
        summary(f"over_{n}", f"{select} WHERE saturation > {n} GROUP BY node", window) for n in range(count)
    ]


def mesh_of(*columns, history=((9, 97),) * 20, ram_bytes=Hardware.ram_bytes, **options):
    hardware = Hardware(ram_bytes=ram_bytes, battery_j=WEAK_BATTERY_J)
    deployment = deployment_of(*columns, hardware=hardware, **options)
    tables = deployment.settings.tables if history else {}
    past = {name: snapshots(deployment, table, history) for name, table in tables.items()}
    return Mesh(replace(deployment, history=past)).noisy(25)


def assert_priced_in_full(mesh, *queries):
    """In a storm of five minutes, the relay beside the base draws no more than the warning says."""
    mesh.running(*queries).measure(**STORM)
    before_mj = mesh.run_to(330).radio_mj(1)
    drawn_mw = (mesh.run_to(630).radio_mj(1) - before_mj) / 300 + Hardware.idle_mw
    needed_j, days = numbers("would need # J to last # days", mesh.archive.queries()[-1].warning)
    assert drawn_mw * days * 86.4 <= needed_j


def test_summaries_that_are_sent_only_every_few_rounds_are_priced_in_full():
    assert_priced_in_full(mesh_of(*FIELD), *by_probe(6, minutes=5))


@pytest.mark.parametrize("sql", [PROBES, FLASH_FLOOD, MEDIAN], ids=["listing", "join", "without times"])
def test_readings_that_are_off_the_sampling_grid_are_priced_in_full(sql):
    assert_priced_in_full(mesh_of(*FIELD).sampling_late(2_000), sql)


def test_a_cluster_that_bursts_whenever_it_rains_is_priced_in_full():
    gauges = summary("gauges", "SELECT node, ts, mm FROM rain WHERE mm > 8")
    assert_priced_in_full(mesh_of("base", "relay", "soil", "rain " * 12, burst=20).bursting(0, 800), gauges)


def test_with_no_history_a_join_that_always_matches_is_priced_in_full():
    assert_priced_in_full(mesh_of(*FIELD, history=()).sampling_late(2_000), FLASH_FLOOD)


@pytest.mark.parametrize(
    ("sql", "ram_bytes"),
    [(FLASH_FLOOD, 1_536), (FLAGS, 1_536), (TOTAL, 2_048)],
    ids=["join", "flags", "total"],
)
def test_nodes_too_small_to_join_or_to_remember_a_round_are_priced_in_full(sql, ram_bytes):
    assert_priced_in_full(mesh_of(*FIELD, ram_bytes=ram_bytes).sampling_late(2_000), sql)


def admitted_of(mesh, *queries, seed=1):
    """Runs those that fit the air. The batteries are no obstacle."""
    settings = mesh.deployment.settings
    hardware = replace(settings.hardware, battery_j=1e9)
    mesh.deployment = replace(
        mesh.deployment, settings=replace(settings, must_last_season=True, hardware=hardware)
    )
    mesh.running(*queries, seed=seed).measure(**STORM)
    return [record.name for record in mesh.archive.queries() if record.admitted]


def late_windows(mesh):
    reports = mesh.run_to(mesh.deployment.settings.finish_ms / 1000).reports()
    assert reports
    return [report for report in reports if report.revision == 0 and report.missing]


@pytest.mark.parametrize("period_ms", [150, 200])
def test_readings_off_the_grid_that_the_air_could_not_carry_are_refused(period_ms):
    mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, seconds=120)
    mesh.sampling_every(period_ms, "soil").sampling_late(period_ms // 4)
    assert "dry" in admitted_of(mesh, summary("dry", "SELECT node, ts, mm FROM rain WHERE mm > 50"), PROBES)
    promised(not (late := late_windows(mesh)), late)


def test_a_listing_that_is_only_just_admitted_is_on_time_whichever_frames_are_lost():
    for seed in range(2, 12):
        mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, seconds=120)
        mesh.sampling_every(200, "soil").sampling_late(50)
        admitted_of(mesh, summary("dry", "SELECT node, ts, mm FROM rain WHERE mm > 50"), PROBES, seed=seed)
        promised(not (late := late_windows(mesh)), late)


@pytest.mark.parametrize("seed", range(2, 12))
def test_so_is_one_that_leaves_little_of_each_round_and_that_is_admitted(seed):
    dry = summary("dry", "SELECT node, ts, mm FROM rain WHERE mm > 50")
    mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, seconds=120)
    mesh.sampling_every(240, "soil").sampling_late(60)
    assert sorted(admitted_of(mesh, dry, PROBES, seed=seed)) == ["dry", "probes"]
    assert not late_windows(mesh)


def test_summaries_that_the_air_could_not_carry_in_the_round_when_all_fall_due_are_refused():
    mesh = mesh_of("base", "rain " + "soil " * 19, radio=Radio(bitrate=2_400), seconds=1_000)
    assert "over_0" in admitted_of(mesh, *by_probe(24, minutes=10))
    assert not late_windows(mesh)


def test_the_summaries_that_are_admitted_on_a_long_road_leave_the_flood_warning_on_time():
    road = ("base", *["relay relay"] * 3, *["rain " + "soil " * 14] * 5)
    mesh = mesh_of(*road, history=[(0, 80)] * 20, seconds=1_000)
    admitted_of(mesh, query(where="r.mm > 50 AND s.saturation >= 95"), *by_probe(12, minutes=10))
    promised(not (late := late_windows(mesh)), late)


def test_a_burst_off_the_grid_that_is_admitted_is_on_time():
    mesh = mesh_of("base", *["relay"] * 4, "soil", "rain " * 12, burst=45, seconds=120)
    mesh.bursting(250, 340).sampling_late(25)
    assert admitted_of(mesh, summary("gauges", "SELECT node, ts, mm FROM rain WHERE mm > 8"))
    late = [report for report in mesh.run_to(430).reports() if report.revision == 0 and report.missing]
    promised(not late, late)


@known_issue("many-clusters-fill-the-air")
def test_so_are_the_bursts_of_four_clusters_at_once():
    mesh = mesh_of("base", "soil", *["rain " * 12, "relay", "relay"] * 4, burst=23, seconds=180)
    mesh.bursting(250, 420).sampling_late(1_250 // 23)
    is_admitted = admitted_of(mesh, summary("gauges", "SELECT node, ts, mm FROM rain WHERE mm > 8"))
    promised(not (is_admitted and late_windows(mesh)), "it is admitted, and late")


def test_a_replacement_that_is_admitted_is_on_time_while_the_old_text_still_runs():
    mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, "rain " * 15, seconds=300)
    mesh.sampling_every(400, "soil").sampling_every(400, "rain").sampling_late(100)
    window = "HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)"
    assert admitted_of(mesh, summary("q", "SELECT node, median(saturation) FROM soil GROUP BY 1", window))
    gauges = summary("q", "SELECT node, median(mm) FROM rain GROUP BY 1")
    assert mesh.base.catalog_api.replace(240_000, gauges).admitted
    promised(not (late := late_windows(mesh)), late)


@pytest.mark.parametrize(("burst", "is_admitted"), [(25, True), (50, False)])
def test_a_long_burst_off_the_grid_is_refused_unless_the_air_can_carry_it(burst, is_admitted):
    mesh = mesh_of("base", *["relay"] * 4, "soil", "rain " * 12, burst=burst, seconds=360)
    mesh.bursting(250, 560).sampling_late(1_250 // burst)
    gauges = summary("gauges", "SELECT node, ts, mm FROM rain WHERE mm > 8")
    assert bool(admitted_of(mesh, gauges)) == is_admitted
    assert not is_admitted or not late_windows(mesh)


def test_a_replacement_that_fits_only_alone_is_told_to_drop_the_old_text_first():
    mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, "rain " * 15, seconds=300)
    mesh.sampling_every(280, "soil").sampling_every(280, "rain")
    assert admitted_of(mesh, summary("q", "SELECT node, median(saturation) FROM soil GROUP BY 1"))
    catalog_api, gauges = mesh.base.catalog_api, summary("q", "SELECT node, median(mm) FROM rain GROUP BY 1")
    assert catalog_api.replace(
        240_000, summary("q", "SELECT node, mad(saturation) FROM soil GROUP BY 1")
    ).admitted
    for reason in (
        catalog_api.begin_preview(240_000, gauges)()["reason"],
        catalog_api.replace(240_000, gauges).reason,
    ):
        assert reason.endswith("only while the old text of q runs: drop that first")
    catalog_api.drop(240_000, "q")
    assert catalog_api.submit(240_000, gauges).admitted


@pytest.mark.parametrize("teams", [1, 5])
def test_a_new_table_is_judged_beside_the_old_texts_of_all_its_readers(teams):
    def watching(first):
        return Lookup(("probe", "team"), tuple((first + n, n % teams) for n in range(15)))

    mesh = mesh_of("base", *["relay"] * 4, "rain " + "soil " * 15, "soil " * 15, seconds=300)
    admitted_of(mesh.sampling_every(260, "soil"))
    catalog_api = mesh.base.catalog_api
    select = "SELECT s.node, median(saturation) FROM soil s JOIN watch w ON w.probe = s.node WHERE w.team ="
    assert catalog_api.load_table(200_000, "watch", watching(6)).version
    for team in range(teams):
        assert catalog_api.submit(200_000, summary(f"team_{team}", f"{select} {team} GROUP BY 1")).admitted
    assert "air time" in str(catalog_api.load_table(240_000, "watch", watching(21)).reason)
    assert catalog_api.load_table(240_000, "watch", watching(7)).version, "the same probes, but for one"


@known_issue("refused-though-it-would-fit")
def test_a_summary_that_the_air_would_carry_in_time_is_admitted():
    """Unless a mesh must last the season, an objection is only a warning."""
    judged, forced = (
        mesh_of("base", "rain " + "soil " * 19, radio=Radio(bitrate=2_400), seconds=1_000) for _ in range(2)
    )
    queries = by_probe(12, minutes=10)
    forced.running(*queries).measure(**STORM)
    assert not late_windows(forced) and len({report.query for report in forced.reports()}) == len(queries)
    admitted = admitted_of(judged, *queries)
    promised(len(admitted) == len(queries), judged.archive.queries()[-1].reason)
