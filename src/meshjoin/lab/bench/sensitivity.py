"""One setting at a time: loss, bursty loss, idle power and the deadline, in half an hour of a storm."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from typing import Any, NamedTuple

from meshjoin.deployment import Hardware, Radio
from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.exhibits import Chart, Exhibit, Panel, Table
from meshjoin.lab.bench.suite import Options
from meshjoin.lab.bench.weather import sized
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Air

STORM = Recipe(duration_s=2700)
STRATEGIES = ("auto", "filter-only")


class Setting(NamedTuple):
    values: tuple[float, ...]
    changes: Callable[[Any], dict[str, Any]]  # to the recipe


SETTINGS = {
    "loss on each link": Setting((0.0, 0.15, 0.25, 0.35), lambda loss: {"radio": Radio(loss=loss)}),
    "mean bad spell, ms": Setting((0, 200, 1000), lambda ms: {"air": Air(burst_ms=ms)}),
    "idle power, mW": Setting((0.03, 0.33, 1.0), lambda mw: {"hardware": Hardware(idle_mw=mw)}),
    "deadline, s": Setting((20, 30, 60, 120), lambda seconds: {"deadline_s": seconds}),
}

Key = tuple[str, float, str]  # setting, value, strategy


def jobs(options: Options) -> dict[Key, Case]:
    return {
        (name, value, strategy): Case(replace(sized(STORM, options), **setting.changes(value)), strategy)
        for name, setting in SETTINGS.items()
        for value in setting.values
        for strategy in STRATEGIES
    }


def exhibits(outcomes: Mapping[Key, Figures]) -> Iterator[Exhibit]:
    yield Chart(
        "sensitivity",
        [
            Panel(name, "days", values, {s: [outcomes[name, v, s].days for v in values] for s in STRATEGIES})
            for name, (values, _) in SETTINGS.items()
        ],
    )
    yield Table(
        "Sensitivity, and the price of a shorter deadline",
        ["setting", "value", "days", "radio J", "complete at first", "p99 s", "promises",
         "filter-only days", "its promises"],
        [
            [name, value, auto.days, auto.radio_j, f"{auto.complete_share:.1%}", auto.delay_p99_s,
             auto.promises, rival.days, rival.promises]
            for name, setting in SETTINGS.items()
            for value in setting.values
            for auto, rival in [[outcomes[name, value, strategy] for strategy in STRATEGIES]]
        ],
    )  # fmt: skip
