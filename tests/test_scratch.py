"""A whole run writes 25 GB, so each test's files must go when it ends."""

import subprocess
import sys

TESTS = """
import pytest

from tests.conftest import tmp_path

EXPECTED = pytest.param("expected", marks=pytest.mark.xfail)


@pytest.mark.parametrize("name", ["passed", EXPECTED, "failed", "last"])
def test_that_writes(tmp_path, name):
    (tmp_path / "folder").mkdir()
    (tmp_path / "folder" / name).touch()
    assert name in ("passed", "last")
"""


def test_only_a_test_that_failed_keeps_its_files(tmp_path, pytestconfig):
    (tmp_path / "test_inner.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", tmp_path / "test_inner.py", "--basetemp", tmp_path / "scratch"]
    done = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=False)
    assert "1 failed, 2 passed, 1 xfailed" in done.stdout
    assert [path.name for path in tmp_path.glob("scratch/*[0-9]/folder/*")] == ["failed"]
