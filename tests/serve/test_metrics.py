from meshjoin.serve import backend
from tests.support.served import WARMUP_S, eventually, scrape


def test_counters_agree_with_the_reports_even_after_a_restart(revised, flooded, client):
    flooded.stop_service()
    flooded.start_service()
    figures, reports = scrape(flooded), list(client.reports())
    assert figures["rows_total", "flood"] == sum(report.rows for report in reports)
    assert figures["reports_total", "flood", "true", "complete"] == sum(
        report.revision > 0 and not report.missing for report in reports
    )
    assert figures["window_end_seconds", "flood"] == max(report.window_end_ms for report in reports) / 1000
    assert 0 < figures["report_delay_seconds", "1"] <= 60
    assert figures[("store_bytes",)] >= flooded.store_path.stat().st_size
    assert figures[("disk_free_bytes",)] > 0


def test_a_lost_gauge_can_be_alerted_on(flooded, client):
    assert scrape(flooded)["nodes", "unreachable"] == 0
    flooded.cut_off(next(client.rows(1))["gauge"], for_s=1_000)
    flooded.advance(200)
    eventually(lambda: scrape(flooded)["nodes", "unreachable"] >= 1)
    assert scrape(flooded)["window_missing_nodes", "flood"] >= 1


def test_a_scrape_shows_every_report_that_was_published_before_it(flooded, client, monkeypatch):
    """However seldom the service looks at the store, and however long it keeps its answers."""
    flooded.stop_service()
    monkeypatch.setattr(backend, "STATUS_KEPT_S", 3_600)
    monkeypatch.setattr(backend, "FOLLOW_EVERY_S", 3_600)
    flooded.start_service()
    before_s = scrape(flooded)["window_end_seconds", "flood"]
    flooded.advance(120)
    assert scrape(flooded)["window_end_seconds", "flood"] == before_s + 120


def test_repeated_frames_are_shown_apart_from_rejected_ones(flooded, client):
    """The air is lossy, so some acknowledgements have been lost. Nobody is attacking."""
    figures = scrape(flooded)
    assert figures[("repeated_frames_total",)] == client.status().repeated_frames > 0
    assert figures[("rejected_frames_total",)] == 0


def test_the_counts_of_frames_outlive_the_base(flooded):
    before = scrape(flooded)[("repeated_frames_total",)]
    flooded.strike_base("crash", for_s=1)
    assert scrape(flooded)[("repeated_frames_total",)] >= before > 0


def test_a_match_between_two_scrapes_raises_a_counter_that_the_first_of_them_showed(mesh, client):
    """The rain is over by the second scrape, and its window was the query's first with a row."""
    before = scrape(mesh)
    mesh.advance(WARMUP_S + 30)
    mesh.rain(for_s=40)
    mesh.advance(160)
    after, rows = scrape(mesh), sum(report.rows for report in client.reports())
    assert after["window_rows", "flood"] == 0
    assert after["rows_total", "flood"] - before["rows_total", "flood"] == rows > 0
    assert {key for key in after if key[0] == "reports_total"} <= before.keys()
