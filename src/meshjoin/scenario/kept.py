"""A run's own copy of its scenario's stations and lookup tables, as they were read when it began.

The rules by which cells become values change between releases. Read afresh, the same files could change rows
that have been published, or be refused. So while the files are as they were, a run goes by its copy.
"""

import json
from collections.abc import Mapping
from contextlib import suppress
from hashlib import blake2s
from pathlib import Path

from meshjoin import disk
from meshjoin.deployment import Lookup, Station
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.read import Tables, read_scenario

KEPT_NAME = "scenario_tables.json"


def keep_tables(run: Path, scenario: Scenario) -> None:
    """Notes the scenario's tables in the run's folder, unless it has them. Call it once the scenario is known
    to be the run's own."""
    if not kept_tables(run, scenario.folder):
        disk.put(run / KEPT_NAME, as_kept(scenario))


def read_as_kept(folder: Path, run: Path) -> Scenario:
    return read_scenario(folder, kept_tables(run, folder))


def as_kept(scenario: Scenario) -> bytes:
    deployment = scenario.deployment
    names = tuple(deployment.stations[0].static)
    static = Lookup(names, tuple(tuple(each.static.values()) for each in deployment.stations))
    kept = {
        "files": _digest_of_files(scenario.folder),
        "stations": [(each.node, each.kind, each.x, each.y) for each in deployment.stations],
        "static": static.as_json(),
        "lookups": {name: lookup.as_json() for name, lookup in deployment.lookups.items()},
    }
    return json.dumps(kept).encode()


def kept_tables(run: Path, folder: Path) -> Tables | None:
    """None if they must be read afresh. Either way, the fingerprint has the last word."""
    with suppress(OSError, ValueError, LookupError, TypeError, ArithmeticError):
        kept = json.loads((run / KEPT_NAME).read_bytes())
        if kept["files"] == _digest_of_files(folder):
            static = Lookup.of_json(kept["static"])
            stations = tuple(
                Station(node, kind, x, y, dict(zip(static.columns, row, strict=True)))
                for (node, kind, x, y), row in zip(kept["stations"], static.rows, strict=True)
            )
            return stations, {name: Lookup.of_json(each) for name, each in kept["lookups"].items()}
    return None


def table_files(folder: Path) -> list[Path]:
    return sorted([*folder.glob("tables/[!.]*.csv"), *folder.glob("tables/[!.]*.geojson")])


def _digest_of_files(folder: Path) -> Mapping[str, str]:
    paths = folder / "nodes.csv", *table_files(folder)
    return {path.relative_to(folder).as_posix(): blake2s(path.read_bytes()).hexdigest() for path in paths}
