"""An independent check of the promises, from outside. See docs/checks.md.

    python -m tests.outside FOLDER --seed 1 --nodes 250

It records into FOLDER and checks the record. If FOLDER already holds one, it only checks.
"""

from pathlib import Path

import typer

from tests.outside.recorder import Trial
from tests.outside.verdict import judge


def main(
    folder: Path,
    seed: int = 1,
    nodes: int = 250,
    speed: float = 12,
    strategy: str = "auto",
    weather: str = "storm",
    lost_copies: int = 0,
) -> None:
    """Record clients while real node processes fail in a storm. Exits 1 if a promise is broken."""
    verdict = judge(
        Trial(seed, nodes, speed, strategy=strategy, weather=weather, lost_copies=lost_copies), folder
    )
    print(verdict.text)
    raise typer.Exit(0 if verdict.ok else 1)


if __name__ == "__main__":
    typer.run(main)
