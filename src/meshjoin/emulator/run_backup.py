"""What a backup of a run's folder needs beyond that of a deployment's.

The folder holds the whole emulated world, so its clock stands still while the nodes' flash is copied. What
comes back is what a kill at that moment would have left. So a commit log on a second disk is not noted: it
would be ahead of the world.
"""

import json
from collections.abc import Sequence
from contextlib import AbstractContextManager
from pathlib import Path

from meshjoin import disk
from meshjoin.backup.file import Writer
from meshjoin.backup.kind import DEPLOYED, Kind
from meshjoin.emulator.migrations import FACTS_NAME, FOLDER_VERSION, LOG_NAME, version_of
from meshjoin.emulator.run_folder import facts_of, is_a_run
from meshjoin.emulator.standstill import standing_still
from meshjoin.emulator.upgrade import scenario_of

SCENARIO_NAME = "scenario"
SCENARIO_FILES = "*.toml", "*.csv", "*.sql", "readings/*", "history/*", "tables/*"
REBUILT_FROM_THE_LOG = "frames.parquet", "saved.parquet", "radio.parquet"


def kind_of(folder: Path, scenario: Path | None = None) -> Kind:
    """`scenario` is a run's scenario folder, if that is not the one that the run names."""
    return EmulatedRun(scenario) if is_a_run(facts_of(folder)) else DEPLOYED


class EmulatedRun(Kind):
    is_run, mark, growing = True, FACTS_NAME, (LOG_NAME,)

    def __init__(self, scenario: Path | None) -> None:
        self._scenario = scenario

    def begin(self, writer: Writer, folder: Path) -> None:
        _add_scenario(writer, _scenario_folder(folder, self._scenario))

    def standing_still(self, folder: Path) -> AbstractContextManager[None]:
        return standing_still(folder)

    def left_out(self, folder: Path) -> Sequence[str]:
        return REBUILT_FROM_THE_LOG if (folder / LOG_NAME).exists() else ()

    def furnish(self, draft: Path, folder: Path, log: Path | None, keeps_users: bool) -> None:
        facts = facts_of(draft) | {"scenario": SCENARIO_NAME}
        disk.put(draft / FACTS_NAME, json.dumps(facts, indent=2).encode())


def _scenario_folder(run: Path, given: Path | None) -> Path:
    """It is held against the run's fingerprint, unless that would first upgrade the folder."""
    facts = facts_of(run)
    folder = given or run / str(facts.get("scenario", ""))
    if not (folder / "scenario.toml").exists():
        raise FileNotFoundError(
            f"the scenario of {run} belongs in its backup: say where it is with --scenario"
        )
    if version_of(facts) == FOLDER_VERSION:
        scenario_of(run, folder)
    return folder


def _add_scenario(writer: Writer, folder: Path) -> None:
    for path in sorted(path for pattern in SCENARIO_FILES for path in folder.glob(pattern) if path.is_file()):
        with path.open("rb") as file:
            writer.add(f"{SCENARIO_NAME}/{path.relative_to(folder).as_posix()}", file)
