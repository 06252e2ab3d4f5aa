import subprocess
import sys

from tests.support import durations

REPORT = """<testsuites><testsuite>
<testcase name="test_trial[small]" time="2"/><testcase name="test_trial[large]" time="100"/>
<testcase name="test_trial[huge]" time="0"><skipped type="pytest.skip"/></testcase>
<testcase name="test_open_bug" time="4"><skipped type="pytest.xfail"/></testcase>
<testcase name="test_sped_up" time="0.1"/>
</testsuite></testsuites>"""


def test_a_report_changes_only_what_it_measured(tmp_path):
    (report := tmp_path / "tests.xml").write_text(REPORT)
    before = {"test_sped_up": 9, "test_elsewhere": 3, "test_trial[huge]": 900, "test_trial[large]": 50}
    known = durations.updated(before, durations.measured_in(report))
    cases = "trial[small]", "trial[large]", "trial[huge]", "trial[new]", "open_bug", "sped_up", "elsewhere"
    assert [durations.seconds_of(f"test_{case}", known) for case in cases] == [2, 100, 900, 51, 4, 0, 3]


def test_the_longest_start_first_and_none_waits_behind_another():
    seconds = {"slow": 5, "a": 0, "long": 20, "b": 0, "longest": 300, "c": 0}
    assert durations.longest_first(list(seconds), seconds.get) == [
        "longest",
        "a",
        "long",
        "b",
        "slow",
        "c",
    ]


def test_nothing_is_left_out_for_lack_of_quick_tests():
    seconds = {"long": 20, "longer": 30, "longest": 40, "quick": 0}
    assert durations.longest_first(list(seconds), seconds.get) == ["longest", "quick", "longer", "long"]


def test_the_quick_tests_have_a_run_with_real_processes_and_no_saved_trial(pytestconfig):
    command = [sys.executable, "-m", "pytest", "--co", "-q", "-m", "not slow", "-p", "no:cacheprovider"]
    command += ["tests/cli/test_run.py", "tests/lab/test_swarm.py"]
    chosen = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)
    assert "test_both_drivers_leave_a_run_that_verifies" in chosen and "in_a_saved_trial" not in chosen
