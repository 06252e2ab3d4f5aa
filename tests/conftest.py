import gc
import os
import shutil

import pytest

from meshjoin.lab.spread import use_one_thread_for_arrays
from tests.support import durations

MOST_OPEN_FILES = 400

use_one_thread_for_arrays()


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    """Marks the slow tests before `-m` chooses, and orders those that it has chosen."""
    known = durations.load()
    seconds = {item: durations.seconds_of(item.name, known) for item in items}
    for item in items:
        if seconds[item] >= durations.QUICK_S and not item.get_closest_marker("never_slow"):
            item.add_marker("slow")
    yield
    if hasattr(config, "workerinput"):
        items[:] = durations.longest_first(items, seconds.get)


def pytest_runtest_setup():
    """Stores that tests have dropped stay open until they are collected, which in a large heap is seldom.
    A run in this process needs descriptors below 1,024, for `select`."""
    if len(os.listdir("/dev/fd")) > MOST_OPEN_FILES:
        gc.collect()


@pytest.fixture
def tmp_path(tmp_path, request):
    """Is emptied unless the test fails. It stays, so that no later test has the same path."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)
