"""Nothing hangs on the version of Python or of the code any more.

The log is MessagePack instead of `marshal`. The fingerprint goes by values instead of `repr`. And the folder
keeps the scenario's tables as the run read them.
"""

import marshal
from collections.abc import Iterator
from contextlib import suppress

from meshjoin.emulator.log_entries import encode, payloads, whole_bytes
from meshjoin.emulator.migrations import Step
from meshjoin.emulator.migrations.earlier_scenarios import Rules, fingerprint_2, read_by
from meshjoin.scenario.fingerprint import another_scenario, fingerprint
from meshjoin.scenario.kept import KEPT_NAME, as_kept, kept_tables
from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.rows import warn

KEEPS_ITS_TABLES = (
    "this run began when tables were read by other rules, and keeps them as it read them. "
    "`meshjoin table load` reads a file by the present rules"
)


def migrate(step: Step) -> None:
    noted = step.facts.get("fingerprint")
    if step.log and whole_bytes(step.log, may_be_empty=True):
        noted = marshal.loads(next(payloads(step.log)))["scenario"]
    scenario = next((each for each in _readings(step) if each and noted in (None, fingerprint_2(each))), None)
    if not scenario:
        raise another_scenario(step.run)
    (step.draft / KEPT_NAME).write_bytes(as_kept(scenario))
    if scenario.deployment.lookups and not _is_read_alike(scenario):
        warn(step.scenario / "tables", None, KEEPS_ITS_TABLES)
    step.facts["dates_from_1970"] = True  # for the verifier. A run that is resumed writes its facts afresh
    now = fingerprint(scenario)
    if "fingerprint" in step.facts:
        step.facts["fingerprint"] = now
    if step.log:
        entries = map(marshal.loads, payloads(step.log))
        step.write_log(encode(each | {"scenario": now} if "scenario" in each else each) for each in entries)


def _is_read_alike(scenario: Scenario) -> bool:
    with suppress(ScenarioError):
        return read_scenario(scenario.folder).deployment.lookups == scenario.deployment.lookups
    return False


def _readings(step: Step) -> Iterator[Scenario | None]:
    if tables := kept_tables(step.run, step.scenario):
        yield read_scenario(step.scenario, tables)
    yield read_by(Rules.VERSION_2, step.scenario)
    yield read_by(Rules.EARLY_VERSION_2, step.scenario)
