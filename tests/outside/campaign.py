"""The whole independent check in one command: several heavy records, each held against each promise.

    python -m tests.outside.campaign FOLDER

It exits 1 if any promise is broken. Records that FOLDER already holds are only checked.
"""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import typer

from tests.outside.recorder import Trial
from tests.outside.verdict import judge

HEAVY = Trial(seed=0, nodes=150, speed=12, queries=24, operators=6, summaries=True)
TRIALS = (
    replace(HEAVY, seed=42, nodes=300),
    replace(HEAVY, seed=43, base_back_s=(7, 130, 600)),
    replace(HEAVY, seed=44, wipe_base=True, base_back_s=(45,)),
    replace(HEAVY, seed=45, strategy="path", weather="front", base_back_s=(20, 300)),
    replace(HEAVY, seed=46, tables=True, lost_copies=36),
    replace(HEAVY, seed=46, tables=True, base_back_s=(130,)),
)


def main(folder: Path, jobs: int = 4, add_to_seeds: int = 0) -> None:
    trials = [replace(trial, seed=trial.seed + add_to_seeds) for trial in TRIALS]
    with ProcessPoolExecutor(jobs) as pool:
        verdicts = [  # two trials may share a seed, and each needs a record of its own
            pool.submit(judge, trial, folder / f"{number}-seed-{trial.seed}")
            for number, trial in enumerate(trials, 1)
        ]
        for trial, verdict in zip(trials, verdicts, strict=True):
            print(trial, verdict.exception() or verdict.result().text, sep="\n", end="\n\n", flush=True)
    raise typer.Exit(0 if all(not each.exception() and each.result().ok for each in verdicts) else 1)


if __name__ == "__main__":
    typer.run(main)
