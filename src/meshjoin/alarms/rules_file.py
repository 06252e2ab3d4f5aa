"""alarms.toml: the rules that a deployment starts with."""

import re
import tomllib
from pathlib import Path

from pydantic import ValidationError

from meshjoin.alarms import health
from meshjoin.alarms.model import NAME_PATTERN, Rule
from meshjoin.scenario.model import RULES_NAME, ScenarioError
from meshjoin.scenario.rows import read_text


def read_rules(folder: Path) -> dict[str, Rule]:
    """There are none without the file. Raises ScenarioError."""
    if not (path := folder / RULES_NAME).exists():
        return {}
    try:
        document = tomllib.loads(read_text(path))
    except tomllib.TOMLDecodeError as error:
        raise ScenarioError.at(path, None, str(error)) from None
    if not isinstance(declared := document.pop("rules", {}), dict) or document:
        raise ScenarioError.at(path, None, "it may hold only sections such as [rules.flash_flood]")
    return {name: _rule(path, name, fields) for name, fields in declared.items()}


def _rule(path: Path, name: str, fields: object) -> Rule:
    if name in health.RULES or not re.fullmatch(NAME_PATTERN, name):
        raise ScenarioError.at(path, None, f"{name!r} cannot be the name of a rule")
    try:
        return Rule.model_validate(fields)
    except ValidationError as error:
        first = error.errors()[0]
        where = ".".join(map(str, ("rules", name, *first["loc"])))
        raise ScenarioError.at(path, None, f"{where}: {first['msg']}") from None
