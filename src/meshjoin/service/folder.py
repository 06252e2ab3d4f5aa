"""A deployment's folder: all that `meshjoin serve` needs, as `meshjoin init` makes it.

`service.toml` is written last, so a folder that has one is whole. Stored readings mean nothing without the
list of nodes, the tables, the map and the calendar that they were taken with. So the store keeps a mark of
those, and no base starts on a folder in which they have been edited.
"""

import hmac
import math
import secrets
import shutil
import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from datetime import datetime
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any, Self

from meshjoin import disk
from meshjoin.deployment import BASE, FOR_EVER_MS, WIDE_BITS, Deployment
from meshjoin.scenario.kept import keep_tables, read_as_kept, table_files
from meshjoin.scenario.model import Air, Origin, Scenario, ScenarioError, Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import LOOPBACK, Access
from meshjoin.service.config import CONFIG_NAME as CONFIG_NAME
from meshjoin.service.config import Config
from meshjoin.service.credentials import Credentials, make_certificate
from meshjoin.service.settings import settings_in
from meshjoin.service.systemd import PORT_UNIT_NAME, port_unit_for, unit_for
from meshjoin.standby.roster import Roster
from meshjoin.store.errors import StoreError
from meshjoin.store.paths import STORE_NAME, are_both_lost
from meshjoin.store.store import Store
from meshjoin.wire.ciphers import KEY_BYTES

UNIT_NAME, KEY_NAME = "meshjoin.service", "mesh.key"
_MARKS, _LATER_MARKS, WARMED_UP = "deployment", "deployment, further", "warmed up"  # keys of the state
_SEASON = "season"  # another: the last new `commissioned` that has come


class Folder:
    def __init__(self, path: Path, config: Config) -> None:
        self.path, self.roster = path, Roster.of(path)
        self.config = config.on(self.roster) if self.roster else config
        self.store_path, self.tls_path = path / STORE_NAME, path / "gateways" / "tls.pem"
        self.credentials_path = path / "gateways" / f"{BASE}.json"
        self._described = described = read_as_kept(path / "deployment", path)
        self.settings = settings_in(path, config)
        self.queries = described.queries
        """That a base submits, unless its store has heard of them."""
        self.origin: Origin | None = described.origin and replace(described.origin, start=config.start)
        self.deployment = self.switched_on_at(_unix_ms(config.commissioned) - _unix_ms(config.start))

    @classmethod
    def open(cls, path: Path) -> Self:
        if not (path / CONFIG_NAME).is_file():
            raise FileNotFoundError(f"{path} has no {CONFIG_NAME}: make a deployment with `meshjoin init`")
        return cls(path, Config.load(path / CONFIG_NAME))

    @classmethod
    def create(cls, path: Path, scenario: Scenario, config: Config) -> Self:
        """Takes from the scenario only what a real base could know. On failure, nothing is left."""
        if path.exists() and (not path.is_dir() or any(path.iterdir())):
            raise FileExistsError(f"{path} already exists: choose a new folder, or an empty one")
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        try:
            write_scenario(_as_known(scenario, path / "deployment"))
            folder = cls(path, config)
            folder._furnish()
        except BaseException:
            for entry in path.iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            raise
        return folder

    @property
    def key(self) -> bytes:
        path = self.path / KEY_NAME
        try:
            key = bytes.fromhex(path.read_text())
        except ValueError:
            key = b""
        if len(key) != KEY_BYTES:
            raise OSError(f"{path} is damaged: it should hold the mesh's key, in {2 * KEY_BYTES} hex digits")
        return key

    @property
    def master(self) -> bytes:
        """Of the mesh's keys. It does not follow from `key`, which the nodes of earlier releases held."""
        return hmac.digest(self.tls_path.read_bytes(), b"master key", "sha256")[:KEY_BYTES]

    def credentials_of(self, gateway: int) -> Credentials:
        """Its file. Until it has one, they follow from the base's TLS key, so that every base agrees."""
        if (path := self.credentials_path.with_stem(str(gateway))).exists() or gateway == BASE:
            return Credentials.load(path)
        token = hmac.digest(self.tls_path.read_bytes(), b"gateway %d" % gateway, "sha256")[:16].hex()
        return self.credentials_of(BASE).model_copy(update={"node": gateway, "token": token})

    def equip_gateways(self, deployment: Deployment) -> dict[int, Credentials]:
        """Those that are in use. Each is given its file, if there is room."""
        known = {n: self.credentials_of(n) for n in deployment.registry.nodes_at(deployment.present_gateways)}
        for node, credentials in known.items():
            if not (path := self.credentials_path.with_stem(str(node))).exists():
                disk.if_there_is_room(partial(credentials.save, path))
        return known

    def switched_on_at(self, at_ms: int) -> Deployment:
        """With that date for the survey, and no end."""
        deployment = self._described.deployment
        settings = replace(
            deployment.settings,
            start_unix_ms=_unix_ms(self.config.start),
            switched_on_ms=at_ms,
            warmup_ms=at_ms + deployment.settings.warmup_ms,
            duration_ms=FOR_EVER_MS,
        )
        return replace(deployment, settings=settings)

    def open_store(self, may_create: bool = False) -> Store:
        """Opens the store, if it was filled for this very deployment. An empty one is marked as such."""
        if are_both_lost(self.store_path) and not may_create:
            raise FileNotFoundError(
                f"{self.path} has lost both its store and its commit log. Restore a backup, or name a log "
                "that has survived with --commit-log. Or give --start-empty, to go on with no reports or "
                "users, and with the queries and lookup tables that it had at first"
            )
        store = Store(self.store_path, True, 0, self.key)
        try:
            if store.state(_MARKS) is None:
                store.put_state(_MARKS, self._marks())
            self.require_unedited(store.state)
        except BaseException:
            store.close()
            raise
        return store

    def keep_warm_up(self, store: Store) -> None:
        """Windows are owed from its end. So once that has passed, a new season does not move it."""
        settings, stored_ms = self.deployment.settings, store.state(WARMED_UP)
        if stored_ms is None and (stored_ms := store.read(_earliest_ms)) is not None:
            stored_ms = stored_ms if stored_ms < settings.switched_on_ms else settings.warmup_ms
            with suppress(StoreError):
                store.put_state(WARMED_UP, stored_ms)
        if stored_ms == settings.warmup_ms:
            return
        if stored_ms is not None and stored_ms <= store.written_ms:
            self.deployment = warmed_up_at(self.deployment, stored_ms)
        else:
            with suppress(StoreError):
                store.put_state(WARMED_UP, settings.warmup_ms)

    def keep_season(self, store: Store, now_ms: int, has_run: bool) -> float:
        """After `keep_warm_up`. The running season stays until a new one's date has come. Returns its end.

        If the deployment `has_run`, and its store has forgotten since when, that is taken to be `start`."""
        settings = self.deployment.settings
        if has_run and settings.first_warmup_ms is None and now_ms < settings.switched_on_ms:
            self.deployment = warmed_up_at(self.deployment, settings.age_ms(settings.warmup_ms))
            settings = self.deployment.settings
            with suppress(StoreError):
                store.put_state(WARMED_UP, settings.first_warmup_ms)
        if settings.first_warmup_ms is None:
            return math.inf
        if settings.switched_on_ms <= now_ms:
            if store.state(_SEASON) != settings.switched_on_ms:
                with suppress(StoreError):
                    store.put_state(_SEASON, settings.switched_on_ms)
            return math.inf
        running = self.switched_on_at(store.state(_SEASON) or settings.first_switched_on_ms)
        self.deployment = warmed_up_at(running, settings.first_warmup_ms)
        return settings.switched_on_ms

    def mark_the_rest(self, store: Store) -> None:
        """As a base starts, since earlier releases did not, and an origin may be given at any time."""
        if store.state(_LATER_MARKS) != (marks := self._later_marks()):
            with suppress(StoreError):
                store.put_state(_LATER_MARKS, marks)

    def require_unedited(self, state_of: Callable[[str], Any]) -> None:
        """Raises ScenarioError if the folder's description has been edited since the store with that state
        was marked."""
        marks, later = self._marks(), self._later_marks()
        stored, marks = (state_of(_MARKS) or marks) | later | (state_of(_LATER_MARKS) or {}), marks | later
        if edited := sorted(name for name in marks | stored if marks.get(name) != stored.get(name)):
            problem = f"{edited[0]} has changed, and what is stored would be misread. Put it back"
            raise ScenarioError.at(self.path, None, problem)

    def _marks(self) -> dict[str, str]:
        described, settings = self.path / "deployment", self.deployment.settings
        files = [described / "nodes.csv", *table_files(described)]
        marks = {str(file.relative_to(self.path)): sha256(file.read_bytes()).hexdigest() for file in files}
        tables = [
            (name, table.period_ms, [(each.name, each.scale, each.nullable) for each in table.columns])
            for name, table in settings.tables.items()
        ]
        for name, table in settings.tables.items():
            for column in (each for each in table.columns if each.bits == WIDE_BITS):
                marks[f"whether {name}.{column.name} is wide, by scenario.toml or by its history,"] = "wide"
        return marks | {
            "a table in deployment/scenario.toml": repr(tables),
            f"start in {CONFIG_NAME}": str(settings.start_unix_ms),
        }

    def _later_marks(self) -> dict[str, str]:
        marks = {
            f"the precision of {name}.{column.name} in deployment/scenario.toml": str(column.precision)
            for name, table in self.deployment.settings.tables.items()
            for column in table.columns
        }
        if origin := self.origin:
            marks["the origin in deployment/scenario.toml"] = f"{origin.latitude:.9f}, {origin.longitude:.9f}"
        return marks

    def _furnish(self) -> None:
        disk.put(self.path / KEY_NAME, f"{secrets.token_hex(KEY_BYTES)}\n".encode(), mode=0o600)
        keep_tables(self.path, self._described)
        self.tls_path.parent.mkdir(mode=0o700)
        Credentials.new(BASE, make_certificate(self.tls_path)).save(self.credentials_path)
        self.equip_gateways(self.deployment)
        Access.new(LOOPBACK, self.config.api.port).save(self.path)
        disk.put(self.path / UNIT_NAME, unit_for(self.path, self.deployment.settings.name).encode())
        disk.put(self.path / PORT_UNIT_NAME, port_unit_for(self.path).encode())
        with closing(self.open_store(may_create=True)):
            disk.sync(*(self.path / "deployment").rglob("*"), self.path / "deployment")
        disk.put(self.path / CONFIG_NAME, self.config.as_toml().encode())


def warmed_up_at(deployment: Deployment, first_ms: int | None) -> Deployment:
    settings = deployment.settings
    if first_ms is None or first_ms == (settings.first_warmup_ms or settings.warmup_ms):
        return deployment
    return replace(deployment, settings=replace(settings, first_warmup_ms=first_ms))


def _as_known(scenario: Scenario, folder: Path) -> Scenario:
    """With no readings, faults or true links, and only the queries that run from start to finish."""
    return replace(
        scenario,
        folder=folder,
        queries=tuple(each for each in scenario.queries if not each.submit_ms and each.drop_ms is None),
        may_refuse=frozenset(),
        faults=(),
        links=None,
        readings={node: Trace(each.ts[:0], each.values[:0]) for node, each in scenario.readings.items()},
        air=Air(drift_ppm=scenario.air.drift_ppm),
    )


def _earliest_ms(db: sqlite3.Connection) -> int | None:
    """An earlier release kept no note of the warm-up. Its first window shows when that was over."""
    return db.execute("SELECT min(window_start) FROM reports").fetchone()[0]


def _unix_ms(time: datetime) -> int:
    return round(time.timestamp() * 1000)
