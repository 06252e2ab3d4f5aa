"""Each benchmark of speed times something, and would notice a wrong answer."""

import pytest

from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.results.published import Published
from meshjoin.lab.bench.runner import STUDIES
from meshjoin.lab.bench.suite import Options
from meshjoin.serve import downloads
from tests.support.commands import meshjoin

NAMES = [name for name in STUDIES if name.endswith("-speed")]


def problems_of(name):
    [job] = STUDIES[name].suite.jobs(Options(nodes=20, quick=True)).values()
    return job.run().problems


def test_the_command_times_the_base_and_finds_every_answer_right(tmp_path):
    ran = meshjoin("bench", *NAMES, "--quick", "--nodes=20", "--workers=1", "--out", tmp_path / "out.md")
    report = (tmp_path / "out.md").read_text()
    assert ran.returncode == 0, report + ran.stderr
    rows = [line.split(" | ") for line in report.splitlines() if line.startswith("| small")]
    assert {"a whole round", "submit", "geojson", "/status, among 8 clients"} <= {row[2] for row in rows}
    assert all(float(row[4].replace(",", "")) > 0 and row[-1] == "right |" for row in rows)


@pytest.mark.parametrize("name", NAMES)
def test_each_has_a_small_mesh_and_a_large_one(name):
    assert [job.case.recipe.nodes for job in STUDIES[name].suite.jobs(Options()).values()] == [60, 900]


def test_a_download_that_lacks_a_row_is_found_out(monkeypatch):
    media_type, write = downloads.WRITERS["csv"]
    lossy = downloads.Writer(media_type, lambda *args: write(*args[:-1], args[-1].slice(1)))
    monkeypatch.setitem(downloads.WRITERS, "csv", lossy)
    problems = problems_of("download-speed")
    assert problems and all("as csv does not hold" in problem for problem in problems)


def test_a_list_of_reports_that_lacks_the_newest_is_found_out(monkeypatch):
    latest = Published.latest_reports
    monkeypatch.setattr(Published, "latest_reports", lambda *args, **how: latest(*args, **how)[:-1])
    assert "/latest?limit=20 does not agree with the run's folder" in problems_of("api-speed")


def test_a_preview_that_differs_from_the_submission_is_found_out(monkeypatch):
    begin = CatalogApi.begin_preview

    def refusing(*args):
        finish = begin(*args)
        return lambda: finish() | {"admitted": False}

    monkeypatch.setattr(CatalogApi, "begin_preview", refusing)
    assert problems_of("admission-speed") == ("a preview and its submission were judged differently",)
