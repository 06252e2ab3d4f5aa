"""Opens a run folder that any release has left: its records, and to resume it, its flash too.

Its store is upgraded as it is recovered, since it may first have to be rebuilt: see `store.recovery`.
"""

from contextlib import closing
from pathlib import Path

from meshjoin.emulator.flash_migrations import upgrade_flash
from meshjoin.emulator.migrations import FOLDER_VERSION, upgrade_folder, version_of
from meshjoin.emulator.processes.run_log import noted_fingerprint
from meshjoin.emulator.run_folder import NODES_NAME, facts_of, is_a_run
from meshjoin.folder_lock import FolderLock
from meshjoin.scenario.fingerprint import require_scenario
from meshjoin.scenario.kept import read_as_kept
from meshjoin.scenario.model import Scenario

FINGERPRINTED_AS_NOW = 3  # a folder's version. For an earlier one, its migration checks the scenario


def scenario_of(run: Path, folder: Path) -> Scenario:
    """The scenario as the run read it. Upgrades the run's folder. Raises OSError if the run has noted
    another."""
    if is_a_run(facts := facts_of(run)):
        if version_of(facts) in range(FINGERPRINTED_AS_NOW, FOLDER_VERSION):
            _checked(run, folder)
        upgrade_folder(run, facts, folder)
    return _checked(run, folder)


def _checked(run: Path, folder: Path) -> Scenario:
    scenario = read_as_kept(folder, run)
    if noted := noted_fingerprint(run) or facts_of(run).get("fingerprint"):
        require_scenario(run, noted, scenario)
    return scenario


def scenario_to_resume(run: Path, folder: Path) -> Scenario:
    scenario = scenario_of(run, folder)
    settings = scenario.deployment.settings
    with closing(FolderLock(run)):
        for station in scenario.deployment.stations:
            if (path := run / NODES_NAME / f"{station.node}.flash").exists():
                upgrade_flash(path, settings.hardware.flash_bytes, settings.tables.get(station.kind))
    return scenario
