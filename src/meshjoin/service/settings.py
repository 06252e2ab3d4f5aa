"""The settings that an owner edits in a base's folder are in its store too, for standbys and restores.

A note in the folder says how they stood when the two last agreed. So it is known which of them has changed.
"""

import json
import logging
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import read_text
from meshjoin.service.config import CONFIG_NAME, Config
from meshjoin.store.errors import StoreError
from meshjoin.store.store import Store

NOTE_NAME, DESCRIPTION = "settings.agreed", "deployment/scenario.toml"
RESTORED_NAME = "settings.restored"  # as a backup had them, until the first start
SETTING = "setting "  # how their keys of the state begin. Each has a list of one value

Settings = dict[str, Any]

log = logging.getLogger(__name__)


def settings_in(folder: Path, config: Config) -> Settings:
    dates = {"commissioned": config.commissioned.isoformat(), "keep_days": config.keep_days}
    return {DESCRIPTION: read_text(folder / DESCRIPTION), **dates}


def note_as_restored(folder: Path) -> None:
    """An edit that a backup has is as old as that, so it must overrule no later one. Raises OSError."""
    with suppress(ScenarioError):  # the start says what is wrong
        settings = settings_in(folder, Config.load(folder / CONFIG_NAME))
        disk.put(folder / RESTORED_NAME, json.dumps(settings).encode())


def store_edits(folder: Path, running: Settings, store: Store, is_alone: bool) -> list[str]:
    """Of those that this base has started with. Returns the keys of the ones that have been edited here."""
    agreed, restored, edited = _agreed(folder), _noted(folder / RESTORED_NAME), []
    with suppress(StoreError, OSError):  # with no room, a later start does it
        for name, value in running.items():
            stored = store.state(SETTING + name)
            is_edited = agreed[name] != value if name in agreed else is_alone and stored is not None
            if stored != [value] and (stored is None or is_edited):
                store.put_state(SETTING + name, [value])
                edited += [SETTING + name] * (restored[name] != value if restored else is_edited)
                disk.put(folder / NOTE_NAME, json.dumps(_agreed(folder) | {name: value}).encode())
        (folder / RESTORED_NAME).unlink(missing_ok=True)
    return edited


def follow_store(folder: Path, running: Settings, store: Store) -> bool:
    """Gives the folder what has been edited elsewhere. If it has done so, the base must begin again."""
    agreed, has_changed = _agreed(folder), False
    stored = {name: each[0] for name in running if (each := store.state(SETTING + name))}
    noted = agreed | {name: value for name, value in stored.items() if value == running[name]}
    try:
        for name in (name for name, value in stored.items() if value != running[name]):
            own = settings_in(folder, Config.load(folder / CONFIG_NAME))[name]
            if agreed.get(name, own) == own:
                _write(folder, name, stored[name])
                log.warning("%s has been edited at another base, or since the backup, and is put in.", name)
                noted[name], has_changed = stored[name], True
        if noted != agreed:
            disk.put(folder / NOTE_NAME, json.dumps(noted).encode())
    except (OSError, ScenarioError) as error:
        log.warning("The folder's settings cannot be brought up to date: %s", error)
    return has_changed


def _agreed(folder: Path) -> Settings:
    return _noted(folder / NOTE_NAME)


def _noted(path: Path) -> Settings:
    with suppress(OSError, ValueError):
        return json.loads(path.read_bytes())
    return {}


def _write(folder: Path, name: str, value: Any) -> None:
    """In service.toml, the other lines stay as they are."""
    path, text = (folder / (name if name == DESCRIPTION else CONFIG_NAME)).resolve(), value
    if name != DESCRIPTION:
        line = f"{name} = {value}" if value else f"# {name} ="
        text, count = re.subn(rf"(?m)^[ \t]*[\"']?{name}[\"']?[ \t]*=[^#\n]*", f"{line}  ", read_text(path))
        text = text if count else f"{line}\n{text}"
    disk.put(path, text.encode(), mode=path.stat().st_mode & 0o777)
