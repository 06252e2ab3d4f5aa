"""A scenario's alarms.toml: a table for each query that is an alarm, with the fields of its rule."""

import json
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path

from pydantic import ValidationError

from meshjoin.alarms.model import Rule
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import read_text

ALARMS_NAME = "alarms.toml"


def read_alarm_rules(folder: Path, queries: Collection[str]) -> dict[str, str]:
    """Reads the folder's alarm rules, as `Deployment.alarm_rules` holds them."""
    if not (path := folder / ALARMS_NAME).exists():
        return {}
    try:
        tables = tomllib.loads(read_text(path))
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise ScenarioError.at(path, None, str(error)) from None
    rules, spellings = {}, {name.lower(): name for name in queries}
    for name, fields in tables.items():
        if name.lower() not in spellings:
            raise ScenarioError.at(path, None, f"there is no query {name!r} in queries.sql")
        try:
            rule = Rule.model_validate(fields)
        except ValidationError as error:
            first = error.errors()[0]
            raise ScenarioError.at(
                path, None, f"{'.'.join(map(str, (name, *first['loc'])))}: {first['msg']}"
            ) from None
        if problem := rule.contradiction():
            raise ScenarioError.at(path, None, f"{name}: {problem}")
        rules[spellings[name.lower()]] = rule.model_dump_json(exclude_defaults=True)
    return rules


def write_alarm_rules(folder: Path, rules: Mapping[str, str], queries: Collection[str]) -> None:
    lines = []
    for name in (name for name in rules if name in queries):
        fields = json.loads(rules[name]).items()
        lines += [
            f"[{name}]",
            *(f"{key} = {_toml(value)}" for key, value in fields),
            "",
        ]
    if lines:
        (folder / ALARMS_NAME).write_text("\n".join(lines), encoding="utf-8")


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + " }"
    return json.dumps(value, ensure_ascii=False)
