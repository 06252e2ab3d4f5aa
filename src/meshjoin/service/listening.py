"""Keeps service.toml true to where one of several bases takes its gateways.

That comes from bases/bases.toml, which a base that runs alone no longer has, and nor does a restored backup.
Its gateways go on dialling the same address.
"""

import json
import logging
import re
import tomllib
from pathlib import Path

from meshjoin import disk
from meshjoin.scenario.rows import read_text
from meshjoin.serve.access import LOOPBACK
from meshjoin.service.config import Config, Gateways

_SECTION = re.compile(r"^[ \t]*\[gateways\].*\n(?:(?![ \t]*\[).*\n)*", re.MULTILINE)

log = logging.getLogger(__name__)


def record_address(path: Path, gateways: Gateways) -> None:
    """The file's other lines stay as they are."""
    stated = Config.load(path).gateways
    address = {"host": stated.host if gateways.host == LOOPBACK else gateways.host, "port": gateways.port}
    if address == {"host": stated.host, "port": stated.port}:
        return
    try:
        before = tomllib.loads(text := read_text(path))
        text = _with_keys(text.rstrip() + "\n", address)
        if tomllib.loads(text) != before | {"gateways": before.get("gateways", {}) | address}:
            raise ValueError("its layout is unusual")
        disk.put(path.resolve(), text.encode(), mode=path.stat().st_mode & 0o777)
    except (OSError, ValueError) as error:
        advice = (
            "%s cannot be updated: %s. Set host = %r and port = %d under [gateways], in case it runs alone."
        )
        log.warning(advice, path, error, *address.values())


def _with_keys(text: str, values: dict[str, object]) -> str:
    if not (found := _SECTION.search(text)):
        return _with_keys(f"{text}\n[gateways]\n", values)
    header, *lines = found[0].splitlines(keepends=True)
    section = "".join(lines)
    for key, value in values.items():
        stated = f"{key} = {json.dumps(value)}"
        section, count = re.subn(rf"(?m)^[ \t]*{key}[ \t]*=[ \t]*[^\s#]+", stated, section)
        section = section if count else f"{stated}\n{section}"
    return text[: found.start()] + header + section + text[found.end() :]
