"""Cuts a scenario down to the minutes around its widest destruction, for a drill that cannot take an hour.

Wires that are ever cut are cut from the warm-up's end on. Node 0's faults are left out.
"""

from argparse import ArgumentParser
from dataclasses import replace
from pathlib import Path

from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario

DRAIN_MS = 60_000


def abridged(scenario, warmup_ms, destroyed_ms, duration_ms):
    widest = max((fault for fault in scenario.faults if fault.end_ms is None), key=lambda f: len(f.nodes))
    sooner_ms, faults = widest.start_ms - destroyed_ms, []
    for fault in scenario.faults:
        if fault.kind == "backhaul":
            faults.append(replace(fault, start_ms=warmup_ms + 1_000, end_ms=None))
        elif warmup_ms < fault.start_ms - sooner_ms < duration_ms and 0 not in fault.nodes:
            end_ms = fault.end_ms and fault.end_ms - sooner_ms
            faults.append(replace(fault, start_ms=fault.start_ms - sooner_ms, end_ms=end_ms))
    times = {"warmup_ms": warmup_ms, "duration_ms": duration_ms, "drain_ms": DRAIN_MS}
    deployment = replace(scenario.deployment, settings=replace(scenario.deployment.settings, **times))
    return replace(scenario, deployment=deployment, faults=tuple(faults))


if __name__ == "__main__":
    parser = ArgumentParser(description=__doc__)
    for name, kind in (
        ("scenario", Path),
        ("out", Path),
        ("warmup_s", int),
        ("destroyed_s", int),
        ("end_s", int),
    ):
        parser.add_argument(name, type=kind)
    given = parser.parse_args()
    times_ms = (1000 * each for each in (given.warmup_s, given.destroyed_s, given.end_s))
    write_scenario(replace(abridged(read_scenario(given.scenario), *times_ms), folder=given.out))
