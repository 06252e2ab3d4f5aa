"""An independent check of the promises, from outside. See docs/checks.md.

    python -m tests.outside FOLDER --seed 1 --nodes 250

It records into FOLDER and checks the record. If FOLDER already holds one, it only checks.
"""

from pathlib import Path

import typer

from tests.outside.checker import Check, Promise
from tests.outside.record import EVENTS_NAME, Record
from tests.outside.recorder import Trial, record

MOST_SHOWN = 8


def main(
    folder: Path,
    seed: int = 1,
    nodes: int = 250,
    speed: float = 12,
    strategy: str = "auto",
    weather: str = "storm",
) -> None:
    """Record clients while real node processes fail in a storm. Exits 1 if a promise is broken."""
    if not (folder / EVENTS_NAME).exists():
        folder.mkdir(parents=True, exist_ok=True)
        record(Trial(seed, nodes, speed, strategy=strategy, weather=weather), folder)
    check = Check(Record.load(folder))
    for what, count in sorted(check.counts.items()):
        print(f"{count:>10,}  {what}")
    for promise in Promise:
        breaches = check.breaches.get(promise, [])
        print(f"BROKEN {promise}: {len(breaches)}" if breaches else f"kept   {promise}")
        for breach in breaches[:MOST_SHOWN]:
            print(f"           {breach}")
    raise typer.Exit(1 if check.breaches else 0)


if __name__ == "__main__":
    typer.run(main)
