import re
import shutil
from typing import get_args

import pytest

from meshjoin.lab.review import joules
from meshjoin.lab.review.page import TEMPLATE
from meshjoin.lab.review.played import as_played
from meshjoin.lab.review.wiretap import Wiretap, frame_log, kind_of
from meshjoin.verify.verdict import verify
from meshjoin.wire.messages import Message
from tests.support.commands import meshjoin
from tests.support.run_folders import copy_of_run


def test_both_accounts_of_the_joules_add_up_to_the_total(run):
    played = as_played(run, None)
    energy = verify(played, run).energy
    kinds = joules.by_kind(played, run, Wiretap(run, played.deployment.settings).read(frame_log(run)))
    assert sum(sum(parts.values()) for parts in kinds.values()) == pytest.approx(energy.radio_j)
    assert sum(ring.radio_j for ring in joules.by_hops(played, energy)) == pytest.approx(energy.radio_j)
    assert next(iter(kinds)) == "wave"


def test_the_page_stands_alone_and_judges_the_run_as_it_was_played(run, tmp_path):
    assert meshjoin("report", run, "--out", tmp_path / "page.html").returncode == 0
    page = (tmp_path / "page.html").read_text()
    assert (page.count('class="holds"'), page.count("<svg"), "<creek>" in page) == (10, 5, False)
    assert not re.findall(r'(?:src|href)="(?!#|data:)', page)


def test_a_broken_promise_is_on_the_page_and_in_the_exit_code(run, tmp_path):
    """Without the record of the storm, the run's rows are false."""
    moved = copy_of_run(run, tmp_path / "moved", ignore=shutil.ignore_patterns("readings"))
    assert "--scenario" in meshjoin("report", moved).stderr
    reported = meshjoin("report", moved, "--scenario", run.parent / "scenario")
    assert (reported.returncode, "Broken: exact" in reported.stdout) == (1, True)
    assert 'class="broken"' in (moved / "report.html").read_text()


def test_the_page_explains_the_kinds_of_message_that_there_are_and_no_others():
    explained = set(re.findall(r"<i>(.*?)</i>", TEMPLATE.read_text()))
    assert explained == {kind_of(tuple.__new__(kind)) for kind in get_args(Message)}


def test_a_run_with_several_gateways_has_its_page(tmp_path):
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    size = "--nodes", 12, "--gateways", 2, "--queries", 1, "--warmup-s", 240, "--duration-s", 300
    assert meshjoin("scenario", "new", scenario, "--preset", "small", *size).returncode == 0
    assert meshjoin("simulate", scenario, "--out", run).returncode == 0
    assert meshjoin("report", run).returncode == 0
    assert ">gateways<" in (run / "report.html").read_text()
