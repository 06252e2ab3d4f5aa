"""Whether a scenario is still the one that a run was made with.

Rows are worked out again from the store and the scenario, so another scenario would change published rows.
A fingerprint must therefore outlast an upgrade. It goes by values and the names of fields, and passes over a
field that has its default, so a new setting changes none. It also passes over a field with `repr=False`,
which marks one that is worked out from others. To rename a field or change a default takes a migration.
"""

import json
from collections.abc import Mapping
from dataclasses import MISSING, Field, fields, is_dataclass, replace
from datetime import datetime
from decimal import Decimal
from hashlib import blake2s
from pathlib import Path

import numpy as np

from meshjoin.deployment import History
from meshjoin.scenario.model import Scenario


def require_scenario(run: Path, noted: str | None, scenario: Scenario) -> None:
    if noted != fingerprint(scenario):
        raise another_scenario(run)


def another_scenario(run: Path) -> FileExistsError:
    return FileExistsError(f"the run in {run} is of another scenario, or of this one before it was edited")


def fingerprint(scenario: Scenario) -> str:
    """Of all that a scenario holds, but for where it lies and what cannot bear on a run that has begun."""
    deployment = scenario.deployment
    history = {name: _as_arrays(past) for name, past in sorted(deployment.history.items())}
    deployment = replace(deployment, settings=replace(deployment.settings, name=""), history=history)
    scenario = replace(scenario, deployment=deployment, readings=dict(sorted(scenario.readings.items())))
    parts = _fields_of(scenario, but=("folder", "seed", "may_refuse"))
    return blake2s(json.dumps(parts, sort_keys=True).encode()).hexdigest()


def _as_arrays(past: History) -> History:
    node, ts, *columns = map(np.asarray, (past.node, past.ts, *past.columns))
    return replace(past, node=node, ts=ts, columns=tuple(columns))  # type: ignore[arg-type]


def _fields_of(record: object, but: tuple[str, ...] = ()) -> dict[str, object]:
    counted = (field for field in fields(record) if field.repr and field.name not in but)  # type: ignore[arg-type]
    values = ((field, _plain(getattr(record, field.name))) for field in counted)
    return {field.name: value for field, value in values if value != _default_of(field)}


def _default_of(field: Field) -> object:
    default = field.default if field.default_factory is MISSING else field.default_factory()
    return default if default is MISSING else _plain(default)


def _plain(value: object) -> object:
    """For JSON. A mapping's order counts, as that of tables or columns does."""
    match value:
        case None | str() | int():
            return value
        case float():
            return int(value) if value.is_integer() else value
        case Decimal():
            return {"decimal": str(value)}
        case datetime():
            return value.timestamp()
        case np.ndarray():
            return [value.shape, blake2s(value.astype("<i8").tobytes()).hexdigest()]
        case Mapping():
            return [_plain(item) for item in value.items()]
        case tuple() | list():
            return [_plain(item) for item in value]
        case set() | frozenset():
            return _plain(sorted(value))
    if is_dataclass(value):
        return _fields_of(value)
    raise TypeError(f"a {type(value).__name__} has no fingerprint")
