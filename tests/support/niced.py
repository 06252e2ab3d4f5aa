"""Long work in virtual time, which yields the processor to tests that run in real time."""

import faulthandler
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

NICENESS = 10


def niced(config, function, *args):
    """In a process of its own, since none may take its priority back. It also gives back its memory."""
    limit_s = float(config.getini("faulthandler_timeout"))
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _begin, (limit_s,)) as pool:
        return pool.submit(function, *args).result()


def _begin(limit_s):
    """If it hangs, it says where and ends, as a test does."""
    os.nice(NICENESS)
    faulthandler.dump_traceback_later(limit_s, exit=True)
