"""Holds a record against the promises of docs/promise-list.md, by their numbers.

It believes the emulator about which readings were saved and who was down. It believes the base about the time
of a change, if that lies between the request and its answer. A record that is still being made can be judged.
"""

from tests.outside.deployment.oracle import alarms, readings, service, windows
from tests.outside.deployment.oracle.record import Record, read_events


def judge(folder, events=None):
    record = Record(folder, events or read_events(folder))
    for module in service, windows, readings, alarms:
        for check in (each for name, each in vars(module).items() if name.startswith("check_")):
            check(record)
    return record
