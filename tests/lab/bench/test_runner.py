from dataclasses import dataclass

import pytest

from meshjoin.cli.bench import SuiteName
from meshjoin.lab.bench import runner
from meshjoin.lab.bench.case import worst_hour_delays_s
from meshjoin.lab.bench.retries import HOPS, Line
from meshjoin.lab.bench.runner import REPORT_NAME, SUITES, Bench
from meshjoin.lab.bench.suite import Options, Suite
from meshjoin.verify.record import Report


def test_the_command_offers_every_suite():
    assert list(SuiteName) == list(SUITES)


def test_a_quick_suite_leaves_its_tables_and_plots(tmp_path):
    bench = Bench(["retries", "speed"], Options(quick=True))
    assert len(list(bench.run())) == len(bench.jobs)
    bench.write(tmp_path)
    report = (tmp_path / REPORT_NAME).read_text()
    assert not bench.problems and "| 15% |" in report and "peak memory" in report
    assert (tmp_path / "retries.png").read_bytes().startswith(b"\x89PNG")


@dataclass(frozen=True)
class Doomed:
    effort: float = 1

    def run(self):
        raise ValueError("no such weather")


def test_a_job_that_two_suites_need_runs_once_and_its_death_is_reported_for_both(monkeypatch, tmp_path):
    suite = Suite(lambda options: {"only": Doomed()}, lambda outcomes: [])
    monkeypatch.setattr(runner, "SUITES", {"one": suite, "other": suite})
    bench = Bench(["one", "other"], Options())
    assert list(bench.run()) == [Doomed()]
    assert bench.problems == [(name, "only", 1, "ValueError: no such weather") for name in ("one", "other")]


def test_both_retry_schemes_cost_what_the_arithmetic_says():
    by_hop, by_ends = (Line(scheme, 0.15, 150, seed=1).run() for scheme in ("hop by hop", "end to end"))
    assert by_hop.each(by_hop.frames) == pytest.approx(HOPS * 1.85 / 0.85**2, rel=0.05)
    both_ways = 0.85 ** (2 * HOPS)
    assert by_ends.each(by_ends.frames) == pytest.approx((1 - both_ways) / 0.15 / both_ways, rel=0.2)


def test_the_worst_hour_is_found_among_calm_ones():
    delay_ms = {
        end_ms: 50_000 if 2 <= end_ms / 3_600_000 <= 3 else 1_000
        for end_ms in range(0, 5 * 3_600_000, 60_000)
    }
    reports = [Report(0, "q", 0, end_ms, end_ms + ms, 0, "complete", []) for end_ms, ms in delay_ms.items()]
    assert worst_hour_delays_s(reports) == (50, 50)
