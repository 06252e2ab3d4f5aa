"""Makes a record, unless the folder holds one, and says which promises it shows to be kept."""

from pathlib import Path
from typing import NamedTuple

from tests.outside.checker import Check
from tests.outside.record import EVENTS_NAME, Record
from tests.outside.recorder import Trial, record

MOST_SHOWN = 8


class Verdict(NamedTuple):
    ok: bool
    text: str


def judge(trial: Trial, folder: Path) -> Verdict:
    if not (folder / EVENTS_NAME).exists():
        folder.mkdir(parents=True, exist_ok=True)
        record(trial, folder)
    return verdict_of(Check(Record.load(folder)))


def verdict_of(check: Check) -> Verdict:
    lines = [f"{count:>10,}  {what}" for what, count in sorted(check.counts.items())]
    for promise in check.promises:
        breaches = check.breaches.get(promise, [])
        lines.append(f"BROKEN {promise}: {len(breaches)}" if breaches else f"kept   {promise}")
        lines += [f"           {breach}" for breach in breaches[:MOST_SHOWN]]
    return Verdict(not check.breaches, "\n".join(lines))
