import pytest

from meshjoin.lab.bench.runner import STUDIES
from meshjoin.lab.bench.suite import Options
from tests.support.commands import meshjoin


@pytest.mark.slow
def test_it_times_each_part_of_a_run_and_verifies_that(tmp_path):
    ran = meshjoin("bench", "scale", "--quick", "--workers=1", "--out", tmp_path / "out.md")
    report = (tmp_path / "out.md").read_text()
    assert ran.returncode == 0, report + ran.stderr
    rows = {row[2]: row for line in report.splitlines() if (row := line.split(" | "))[0] == "| 40"}
    assert {"simulate", "one turn of the base's loop", "one plan", "the last admission", "verify"} <= set(
        rows
    )
    assert {"the base's processor in 30 s, after the warm-up", "one start of the base"} <= set(rows)
    assert all(float(row[5].replace(",", "")) > 0 and row[-1] == "right |" for row in rows.values())
    assert float(rows["simulate"][6].split()[0]) > 0


def test_its_largest_mesh_is_the_target():
    recipes = [job.case.recipe for job in STUDIES["scale"].suite.jobs(Options()).values()]
    assert [(each.nodes, 1 + each.gateways) for each in recipes] == [(900, 4), (3_000, 12), (10_000, 40)]
