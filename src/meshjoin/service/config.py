"""service.toml: a deployment's dates, and where its base listens."""

import json
import tomllib
from pathlib import Path
from typing import Annotated, Literal, Self
from urllib.parse import urlsplit

from pydantic import AwareDatetime, BaseModel, ConfigDict, Field, ValidationError, model_validator

from meshjoin.deployment import DAY_MS
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import read_text
from meshjoin.serve.access import LOOPBACK
from meshjoin.standby.roster import BASES_NAME, KEY_NAME, Roster

CONFIG_NAME = "service.toml"
API_PORT, GATEWAY_PORT, HTTPS_PORT = 8470, 8471, 8443
SUGGESTED_KEEP_DAYS = 400  # so the same season of last year is still there
LEAST_KEEP_DAYS = 2  # since a window may last a day

Port = Annotated[int, Field(ge=1, le=65_535)]


class _Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True)


class Api(_Section):
    port: Port = API_PORT


class Https(_Section):
    certificate: str
    key: str
    host: str = "0.0.0.0"
    port: Port = HTTPS_PORT


class Gateways(_Section):
    host: str = LOOPBACK
    port: Port = GATEWAY_PORT
    serial: tuple[str, ...] = ()


class Config(_Section):
    version: Literal[1] = 1  # of the folder
    start: AwareDatetime
    commissioned: AwareDatetime
    clock: Literal["wall", "emulated"] = "wall"
    keep_days: Annotated[int, Field(ge=LEAST_KEEP_DAYS, le=36_500, strict=True)] | None = None
    api: Api = Api()
    https: Https | None = None
    gateways: Gateways = Gateways()

    @model_validator(mode="after")
    def _is_in_order(self) -> Self:
        if self.commissioned < self.start:
            raise ValueError("commissioned must not be before start")
        return self

    @property
    def keep_ms(self) -> int | None:
        return self.keep_days and self.keep_days * DAY_MS

    @classmethod
    def load(cls, path: Path) -> Self:
        try:
            return cls.model_validate(tomllib.loads(read_text(path)))
        except tomllib.TOMLDecodeError as error:
            raise ScenarioError.at(path, None, str(error)) from None
        except ValidationError as error:
            first = error.errors()[0]
            where = "".join(f"{key}: " for key in [".".join(map(str, first["loc"]))] if key)
            raise ScenarioError.at(path, None, where + first["msg"].lower()) from None

    def on(self, roster: Roster) -> Self:
        """For one of several bases, which listens where the others expect it."""
        own, url, https = roster.own, urlsplit(roster.own.api_url), self.https
        gateways = Gateways(host=own.listen, port=own.gateway_port, serial=self.gateways.serial)
        if url.scheme == "https" and url.port:
            both = f"{BASES_NAME}/{KEY_NAME}"
            https = https or Https(certificate=both, key=both, host=own.listen, port=url.port)
            if https.port != url.port:
                raise OSError(
                    f"the other bases look for this one at {own.api_url}: give [https] port = {url.port}"
                )
        elif own != roster.machines[0]:  # on whose machine it runs
            https, gateways = None, Gateways(host=own.listen, port=own.gateway_port)
        return self.model_copy(update={"api": Api(port=own.api_port), "https": https, "gateways": gateways})

    def as_toml(self) -> str:
        keeping = (
            f"keep_days = {self.keep_days}" if self.keep_days else f"# keep_days = {SUGGESTED_KEEP_DAYS}"
        )
        return f"""\
version = {self.version}
start = {self.start.isoformat()}  # when ts is 0. Windows count from here, and it can never change
commissioned = {self.commissioned.isoformat()}  # the survey begins, batteries are new, and a season starts
clock = "{self.clock}"
{keeping}  # older reports, readings and audit lines are removed. Without this line, none ever is

[api]  # plain HTTP, on the loopback address alone
port = {self.api.port}

# [https]  # for other machines
# certificate = "chain.pem"
# key = "key.pem"
# host = "0.0.0.0"
# port = {HTTPS_PORT}

[gateways]
host = {json.dumps(self.gateways.host)}  # "0.0.0.0" lets gateways on other machines dial in
port = {self.gateways.port}
serial = {json.dumps(self.gateways.serial)}  # such as ["/dev/ttyUSB0"]
"""
