import subprocess
import sys
from dataclasses import dataclass

import pytest

from meshjoin.lab.bench import strategies
from meshjoin.lab.bench.cases import CASES, sized
from meshjoin.lab.bench.retries import HOPS, Line
from meshjoin.lab.bench.runner import Bench
from meshjoin.lab.bench.suite import Options, Suite, Table
from meshjoin.planner.strategy import Strategy


@pytest.mark.slow
def test_the_command_writes_the_chosen_strategies_beside_the_bound(tmp_path):
    command = [sys.executable, "-m", "meshjoin.cli.main", "bench", "flags", "retries", "--quick"]
    command += ["--strategy", "auto", "--strategy", "at-base", "--workers", "2", "--out", tmp_path / "out.md"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    report = (tmp_path / "out.md").read_text()
    assert "| case | lower bound | auto | at-base | matches" in report and "\n| flags (" in report
    assert "| 15% |" in report and "Unfinished" not in report


def test_every_strategy_is_compared_on_the_same_scenario():
    jobs = strategies.jobs(Options(("sums",), seeds=range(4, 6)))
    assert {key[1:] for key in jobs} == {(who, n) for who in [*Strategy, strategies.BOUND] for n in (4, 5)}
    assert {job.recipe for key, job in jobs.items() if key[1] in list(Strategy) and key[2] == 5} == {
        jobs["sums", strategies.BOUND, 5].case.recipe
    }


@pytest.mark.parametrize("name", CASES)
def test_every_case_can_be_shrunk(name):
    assert len(sized(name, 1, Options(nodes=20, minutes=3)).scenario().deployment.stations) == 21


@dataclass(frozen=True)
class Fated:
    dies: bool
    effort: float = 1
    problems: tuple[str, ...] = ()

    def run(self):
        if self.dies:
            raise ValueError("no such weather")
        return self


def test_a_job_that_dies_is_reported_and_the_others_are_still_shown():
    jobs = {"doomed": Fated(True), "sound": Fated(False)}
    bench = Bench([Suite(lambda _: jobs, lambda done: [Table("", ["job"], [list(done)])])], Options())
    assert bench.markdown().startswith("Unfinished: 2 of 2")
    assert len(list(bench.run())) == 2
    assert bench.problems == [("doomed", 1, "ValueError: no such weather")]
    assert "\n| sound |\n" in bench.markdown()


def test_both_retry_schemes_cost_what_the_arithmetic_says():
    by_hop, by_ends = (Line(scheme, 0.15, 150, seed=1).run() for scheme in ("hop by hop", "end to end"))
    assert by_hop.each(by_hop.frames) == pytest.approx(HOPS * 1.85 / 0.85**2, rel=0.05)
    both_ways = 0.85 ** (2 * HOPS)
    assert by_ends.each(by_ends.frames) == pytest.approx((1 - both_ways) / 0.15 / both_ways, rel=0.2)
