"""A deployment's folder: all that a base must be told, and its keys.

It has a scenario's format, without whatever only an emulator may know. `meshjoin init` writes it, and a
standby on another machine is given a copy.
"""

import secrets
import shutil
import tomllib
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Self
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from pydantic import (
    AfterValidator,
    AwareDatetime,
    BaseModel,
    ConfigDict,
    Field,
    ValidationError,
    model_validator,
)

from meshjoin.deployment import ENDLESS_MS, Deployment, Settings
from meshjoin.scenario.manifest import mesh_text, read_manifest
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.scenario.read import read_deployment
from meshjoin.scenario.rows import read_text
from meshjoin.scenario.write import require_vacant, write_deployment
from meshjoin.serve.access import LOOPBACK, Access
from meshjoin.station.gateway.address import parse_address
from meshjoin.station.gateway.session import KEY_BYTES

MANIFEST_NAME = "deployment.toml"
MESH_KEY_NAME, GATEWAY_KEY_NAME = "mesh.key", "gateway.key"
STORE_NAME, STORE_URL_NAME = "base.sqlite", "store.url"
KEEP_DAYS = 400  # so that a season can be compared with the one before
EXTRAS = ("alarms.toml", "map")  # that a scenario may have for the service
MESH_KEY_BYTES = 16
DEFAULT_API_PORT = 8400
NOWHERE = Origin(0, 0, datetime(1970, 1, 1, tzinfo=UTC), "UTC", has_place=False)


def known_zone(name: str) -> str:
    """Raises ValueError."""
    try:
        return ZoneInfo(name).key
    except (ZoneInfoNotFoundError, OSError):
        raise ValueError(f"{name!r} is no time zone: give one such as Europe/London or UTC") from None


class Site(BaseModel):
    """The [base] section of deployment.toml. An emulated mesh has no `start`: it begins with its emulator."""

    model_config = ConfigDict(extra="forbid", frozen=True)

    gateway: Annotated[str, AfterValidator(lambda text: str(parse_address(text)))]
    zone: Annotated[str, AfterValidator(known_zone)]
    emulated: bool = False
    start: AwareDatetime | None = None
    latitude: float | None = Field(default=None, gt=-90, lt=90)
    longitude: float | None = Field(default=None, ge=-180, le=180)
    keep_days: float = Field(default=KEEP_DAYS, ge=1, le=36_500)

    @model_validator(mode="after")
    def _is_whole(self) -> Self:
        if self.emulated == (self.start is not None):
            raise ValueError("it needs either a start, or emulated = true")
        if (self.latitude is None) != (self.longitude is None):
            raise ValueError("latitude and longitude go together")
        return self

    @property
    def keep_ms(self) -> int:
        return round(self.keep_days * 86_400_000)

    @property
    def origin(self) -> Origin:
        start, has_place = self.start or NOWHERE.start, self.latitude is not None
        return Origin(self.latitude or 0, self.longitude or 0, start, self.zone, has_place)


@dataclass(frozen=True)
class Folder:
    path: Path
    deployment: Deployment
    site: Site
    mesh_key: bytes
    gateway_key: bytes

    @property
    def identity(self) -> str:
        """The same in every copy. A store makes no sense with another mesh, or from another start."""
        start = self.site.start.astimezone(UTC).isoformat() if self.site.start else "emulated"
        return f"{Access.load(self.path).run_id} {start}"

    @classmethod
    def read(cls, path: Path) -> Self:
        """Raises ScenarioError, or OSError."""
        if not (manifest_path := path / MANIFEST_NAME).is_file():
            raise ScenarioError.at(path, None, f"has no {MANIFEST_NAME}: make one with `meshjoin init`")
        manifest = read_manifest(manifest_path, {"duration_s": ENDLESS_MS / 1000, "drain_s": 0}, ["base"])
        try:
            site = Site.model_validate(tomllib.loads(read_text(manifest_path)).get("base", {}))
        except ValidationError as error:
            first = error.errors()[0]
            key, problem = ".".join(map(str, ("base", *first["loc"]))), first["msg"]
            raise ScenarioError.at(manifest_path, None, f"{key}: {problem}") from None
        keys = _read_key(path / MESH_KEY_NAME, MESH_KEY_BYTES), _read_key(path / GATEWAY_KEY_NAME, KEY_BYTES)
        return cls(path, read_deployment(path, manifest), site, *keys)

    @classmethod
    def create(cls, path: Path, deployment: Deployment, site: Site) -> Self:
        """With new keys and tokens. The folder must be new or empty."""
        require_vacant(path)
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_deployment(path, deployment)
        for name, size_bytes in ((MESH_KEY_NAME, MESH_KEY_BYTES), (GATEWAY_KEY_NAME, KEY_BYTES)):
            (path / name).touch(mode=0o600)
            (path / name).write_text(secrets.token_hex(size_bytes) + "\n")
        Access.new(LOOPBACK, DEFAULT_API_PORT).save(path)
        base = site.model_dump(mode="json", exclude_defaults=True)
        (path / MANIFEST_NAME).write_text(mesh_text(deployment, {}, {"base": base}), encoding="utf-8")
        return cls.read(path)

    def differs_from(self, other: Deployment) -> str | None:
        """What would keep this base from understanding that mesh, if anything."""
        ours = self.deployment
        if _endless(other.settings, ours.settings.name) != ours.settings:
            return "its settings"
        there = {station.node: station for station in other.stations}  # it may have spare ones besides
        return "its stations" if any(there.get(each.node) != each for each in ours.stations) else None


def store_of(folder: Path) -> str | Path:
    """The one that was last served."""
    path = folder / STORE_URL_NAME
    return read_text(path).strip() if path.exists() else folder / STORE_NAME


def remember_store(folder: Path, location: str) -> None:
    """A base that was started without `--store` would otherwise take the mesh over with an empty one."""
    location = location if "://" in location else str(Path(location).resolve())
    if location != store_of(folder):
        (draft := folder / f"{STORE_URL_NAME}.new").touch(mode=0o600)  # it may hold a password
        draft.write_text(location + "\n", encoding="utf-8")
        draft.replace(folder / STORE_URL_NAME)


def copy_extras(scenario_folder: Path, folder: Path) -> None:
    for name in EXTRAS:
        if (source := scenario_folder / name).is_dir():
            shutil.copytree(source, folder / name, dirs_exist_ok=True)
        elif source.exists():
            shutil.copyfile(source, folder / name)


def _endless(settings: Settings, name: str) -> Settings:
    return replace(settings, name=name, duration_ms=ENDLESS_MS, drain_ms=0)


def _read_key(path: Path, size_bytes: int) -> bytes:
    try:
        key = bytes.fromhex(read_text(path))
    except ValueError:
        key = b""
    if len(key) != size_bytes:
        raise ScenarioError.at(path, 1, f"must hold {2 * size_bytes} hexadecimal digits")
    return key
