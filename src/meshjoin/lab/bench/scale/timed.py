"""A base that times its loop. In real time it plans and answers beside that, so those are timed apart."""

import gc
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.emulator.board import Software
from meshjoin.emulator.parallel.simulation import new_simulation
from meshjoin.scenario.read import read_scenario

LOOP, PLAN, ANSWER, SUBMIT = "one turn of the base's loop", "one plan", "one answer", "one admission"
COLLECTION = "one collection of garbage"  # most of which is the simulated mesh's
ROUND, START = "the base's processor in 30 s, after the warm-up", "one start of the base"
ROUND_MS = 30_000

_rounds_s = defaultdict[int, float](float)  # by number
_seconds = defaultdict[str, list[float]](list)  # of all the base's lives
_began_s: list[float] = []  # each call that is being timed
_inner_s = [0.0]  # for each call that is being timed: what those inside it have taken


def simulate(folder: Path, run: Path) -> dict[str, list[float]]:
    scenario, software = read_scenario(folder), Software(base=f"{__name__}:timed_base")
    gc.callbacks.append(_time_collection)
    try:
        new_simulation(scenario, run, "auto", scenario.seed, None, software).run_to_end()
    finally:
        gc.callbacks.remove(_time_collection)
    first = scenario.deployment.settings.warmup_ms // ROUND_MS
    return _seconds | {ROUND: [used_s for number, used_s in _rounds_s.items() if number >= first]}


def timed_base(*args: Any, **options: Any) -> BaseWithRadio:
    _begin()
    base = BaseWithRadio(*args, **options)
    _end(START)
    for what, part, name in (
        *((LOOP, base, name) for name in ("on_timer", "on_frame", "on_sent", "on_wire")),
        (SUBMIT, base, "submit"),
        (PLAN, base.controller._runner, "start"),
        (ANSWER, base._workers, "start"),
    ):
        timed = partial(_timed, what, getattr(part, name))
        setattr(part, name, partial(_in_its_round, timed) if what == LOOP else timed)
    return base


def _in_its_round(function: Callable[..., object], now_ms: int, *args: object) -> None:
    """With the plans and answers, but for the part of them that other processes do."""
    began_s, collections = time.thread_time(), len(_seconds[COLLECTION])
    function(now_ms, *args)
    used_s = time.thread_time() - began_s - sum(_seconds[COLLECTION][collections:])
    _rounds_s[now_ms // ROUND_MS] += max(used_s, 0)


def _timed(what: str, function: Callable[..., object], *args: object) -> object:
    _begin()
    try:
        return function(*args)
    finally:
        _end(what)


def _time_collection(phase: str, _: object) -> None:
    if threading.current_thread() is threading.main_thread():
        _begin() if phase == "start" else _end(COLLECTION)


def _begin() -> None:
    _inner_s.append(0.0)
    _began_s.append(time.perf_counter())


def _end(what: str) -> None:
    took_s = time.perf_counter() - _began_s.pop()
    _seconds[what].append(took_s - _inner_s.pop())
    _inner_s[-1] += took_s
