"""Divides the tests between `make test` and `make test-slow`, as docs/testing.md describes."""

import gc
import os
from collections import Counter
from itertools import chain, zip_longest
from pathlib import Path

import pytest
from hypothesis import settings

OUTSIDE = Path(__file__).parent / "outside"

# Or each process that imports NumPy and SciPy starts two threads for every core, which spin for a while.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# The properties say nothing of speed, and on a loaded machine any example may be held up.
settings.register_profile("untimed", deadline=None)
settings.load_profile("untimed")


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items):
    """Around pytest's own hook, which selects by markers."""
    _mark_the_slow(items)
    result = yield
    items[:] = _full_size_first(items)
    return result


def pytest_collection_finish():
    gc.freeze()  # or every full collection would walk through all that the tests have imported


def _mark_the_slow(items):
    cases = Counter()
    for item in items:
        cases[function := item.nodeid.partition("[")[0]] += 1
        quick = item.get_closest_marker("slow_after")
        if item.get_closest_marker("full_size") or (quick and cases[function] > quick.args[0]):
            item.add_marker("slow")
    # Each test of the independent check makes a whole record, and one is enough to show that it runs.
    for item in [item for item in items if item.path.is_relative_to(OUTSIDE)][1:]:
        item.add_marker("slow")


def _full_size_first(items):
    """The largest first. A worker is dealt two tests at the start, so each is paired with a shorter one."""
    sizes = {item: marker.args[0] for item in items if (marker := item.get_closest_marker("full_size"))}
    pairs = zip_longest(sorted(sizes, key=sizes.get, reverse=True), (i for i in items if i not in sizes))
    return [item for item in chain.from_iterable(pairs) if item]
