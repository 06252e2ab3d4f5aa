"""Brings a run folder of an earlier version up to the present one. `run.json` says which it has.

Each file here has a function `migrate(step)`, which reads the folder and writes what is to change into a
draft. The draft is renamed once it is whole and synced, and only then are its files moved into place,
`run.json` last. So after a kill a step has either changed nothing, or is finished by the next command.

The store and each node's flash have versions of their own.
"""

import json
import shutil
from collections.abc import Callable, Iterable
from contextlib import closing
from dataclasses import dataclass
from importlib import import_module
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.emulator import log_entries
from meshjoin.emulator.log_entries import Entry
from meshjoin.folder_lock import FolderLock
from meshjoin.versions import steps_beside

STEPS = steps_beside(__file__)
FOLDER_VERSION = max(STEPS)
FACTS_NAME, LOG_NAME = "run.json", "resume.log"
DRAFT_NAME, READY_NAME = "upgrade.draft", "upgrade.ready"


@dataclass
class Step:
    run: Path
    scenario: Path
    draft: Path
    facts: dict[str, Any]  # of run.json, to be changed in place

    @property
    def log(self) -> Path | None:
        """A run that has finished has none."""
        return path if (path := self.run / LOG_NAME).exists() else None

    def write_log(self, entries: Iterable[bytes]) -> None:
        with (path := self.draft / LOG_NAME).open("wb") as file:
            file.writelines(entries)
        log_entries.mark_beside(path).write_bytes(log_entries.MARK.pack(path.stat().st_size))

    def change_entries(self, change: Callable[[Entry], Entry]) -> None:
        if self.log:
            log_entries.whole_bytes(self.log, may_be_empty=True)
            self.write_log(log_entries.encode(change(entry)) for entry in log_entries.entries(self.log))


def version_of(facts: dict[str, Any]) -> int:
    """The first two did not say."""
    return facts.get("version", 2 if "tables" in facts else 1)


def require_known(run: Path, facts: dict[str, Any]) -> None:
    if (version := version_of(facts)) not in range(1, FOLDER_VERSION + 1):
        raise OSError(
            f"{run} is a run folder of version {version}, and this meshjoin reads up to {FOLDER_VERSION}. "
            "Install the one that wrote it, or restore a backup from before the upgrade"
        )


def upgrade_folder(run: Path, facts: dict[str, Any], scenario: Path) -> None:
    """Raises OSError or ScenarioError, as for another scenario than the run's own."""
    require_known(run, facts)
    if version_of(facts) == FOLDER_VERSION:
        return
    with closing(FolderLock(run)):
        while (version := version_of(facts := _settled(run))) < FOLDER_VERSION:
            shutil.rmtree(draft := run / DRAFT_NAME, ignore_errors=True)
            draft.mkdir()
            try:
                step = Step(run, scenario, draft, facts | {"version": version + 1})
                import_module(f"{__name__}.{STEPS[version + 1].stem}").migrate(step)
                (draft / FACTS_NAME).write_text(json.dumps(step.facts, indent=2) + "\n")
                disk.sync(*draft.iterdir(), draft)
                draft.rename(run / READY_NAME)
            finally:
                shutil.rmtree(draft, ignore_errors=True)


def _settled(run: Path) -> dict[str, Any]:
    """The run's facts, once the files of a step that is ready are all in place."""
    if (ready := run / READY_NAME).exists():
        for path in sorted(ready.iterdir(), key=lambda path: path.name == FACTS_NAME):
            disk.sync(run)
            path.replace(run / path.name)
        ready.rmdir()
        disk.sync(run)
    return json.loads((run / FACTS_NAME).read_text())
