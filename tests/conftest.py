import gc
import os

MOST_OPEN_FILES = 400


def pytest_runtest_setup():
    """Stores that tests have dropped stay open until they are collected, which in a large heap is seldom.
    A run in this process needs descriptors below 1,024, for `select`."""
    if len(os.listdir("/dev/fd")) > MOST_OPEN_FILES:
        gc.collect()
