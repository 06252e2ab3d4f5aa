"""Programs from outside Python that some tests need."""

import os
import shutil

import pytest


def program(name: str) -> str:
    """Its path. Without it the test is skipped, except in CI, where nothing may be."""
    if path := shutil.which(name, path=os.pathsep.join([os.environ["PATH"], "/usr/sbin"])):
        return path
    complain = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
    complain(f"{name} is not installed: apt-get install {name}")
