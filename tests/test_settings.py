"""The suite's own settings: no test can hang for ever, and none is excused once its bug has gone."""

import re
import subprocess
import sys

HANGS = "import time\ndef test_hangs(): time.sleep(600)\n"
REPAIRED = "import pytest\n@pytest.mark.xfail\ndef test_repaired(): pass\n"


def outcome_of(source, folder, config, *options):
    (path := folder / "test_sample.py").write_text(source)
    command = [sys.executable, "-m", "pytest", path, "-c", config.inipath, "-p", "no:cacheprovider", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=300)


def test_a_test_that_hangs_is_ended_and_fails(tmp_path, pytestconfig):
    assert float(pytestconfig.getini("faulthandler_timeout")) > 0
    outcome = outcome_of(HANGS, tmp_path, pytestconfig, "-n", "1", "-o", "faulthandler_timeout=1")
    assert outcome.returncode == 1 and "1 failed" in outcome.stdout


def test_an_expected_failure_that_passes_fails(tmp_path, pytestconfig):
    assert "XPASS(strict)" in outcome_of(REPAIRED, tmp_path, pytestconfig).stdout


def test_no_test_module_imports_another(pytestconfig):
    """But for the tests of restores, among themselves."""
    imports = [
        f"{path.name}: {line}"
        for path in (pytestconfig.rootpath / "tests").rglob("*.py")
        for line in path.read_text().splitlines()
        if re.match(r"\s*(from|import) tests\b.*[. ]test_(?!restore)", line)
    ]
    assert not imports, "what tests share belongs in tests/support/"
