from dataclasses import dataclass, field, fields, replace
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import numpy as np

from meshjoin.deployment import Column, Deployment, Hardware, History, Lookup, Radio, Settings, Station, Table
from meshjoin.scenario.fingerprint import fingerprint
from meshjoin.scenario.kept import keep_tables, read_as_kept
from meshjoin.scenario.model import Air, Fault, Origin, Scenario, ScheduledQuery, Trace
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario

# Every default is spelt out, so that a change of one shows.
HARDWARE, RADIO = Hardware(32_768, 524_288, 21_600, 0.33), Radio(250, 0.15, 20_000, 40, 20, 50, 1, 67, 24)
TABLES = {"rain": Table("rain", 10_000, 1, (Column("mm", 5, 1, False),))}
SETTINGS = Settings("pinned", TABLES, 240_000, 600_000, 120_000, 60_000, 180, True, HARDWARE, RADIO)
STATIONS = Station(0, "base", 0, 0, {"slope": None}), Station(1, "rain", 9, 0, {"slope": Decimal("1.500")})
PINNED = Scenario(
    Path("anywhere"),
    Deployment(SETTINGS, STATIONS, {"rain": History([1], [0], ([5],))}, {"t": Lookup(("a",), (("b",),))}),
    1,
    frozenset(),
    (ScheduledQuery("q", "CREATE QUERY q AS SELECT 1;", 0, None),),
    (Fault(1_000, 2_000, "crash", (1,), 600_000),),
    {(0, 1): 0.5},
    {1: Trace(np.array([1_000]), np.array([[7]], np.int16))},
    Origin(54.5, -3, datetime(2024, 3, 1, tzinfo=UTC)),
    Air(None, 0, 0, None),
)


def test_a_fingerprint_is_the_one_that_earlier_releases_noted():
    """If this fails, no stored run would resume. Write a migration of the run folder before you change it."""
    assert fingerprint(PINNED) == "05f401a06809d91fb0bd6814c6403da6b5794f6497f1e5bbc2c289e7c405e36b"


def test_a_new_setting_counts_only_once_it_is_set():
    @dataclass(frozen=True)
    class Later(Settings):
        gateways: int = 1
        worked_out: int = field(default=0, repr=False)

    def with_settings(**more):
        settings = Later(**{each.name: getattr(SETTINGS, each.name) for each in fields(SETTINGS)}, **more)
        return replace(PINNED, deployment=replace(PINNED.deployment, settings=settings))

    assert fingerprint(with_settings(worked_out=5)) == fingerprint(PINNED)
    assert fingerprint(with_settings(gateways=2)) != fingerprint(PINNED)


def test_a_run_goes_by_its_tables_as_they_were_read_until_a_file_changes(tmp_path):
    write_scenario(replace(PINNED, folder=(folder := tmp_path / "scenario")))
    now = read_scenario(folder)
    then = replace(now, deployment=replace(now.deployment, lookups={"t": Lookup(("a",), (("B",),))}))
    keep_tables(tmp_path, then)
    assert fingerprint(read_as_kept(folder, tmp_path)) == fingerprint(then) != fingerprint(now)
    (folder / "tables" / "t.csv").write_text("a\nc\n")
    assert read_as_kept(folder, tmp_path).deployment.lookups["t"].rows == (("c",),)
