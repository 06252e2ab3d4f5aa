"""The alarms of a running base: their parts, and the thread that drives them."""

import logging
import threading
from collections.abc import Callable

from meshjoin.alarms.annunciator import Annunciator
from meshjoin.alarms.cap import Cap
from meshjoin.alarms.dispatcher import Dispatcher
from meshjoin.alarms.health import LOOK_EVERY_MS
from meshjoin.alarms.model import Alarm, Kind
from meshjoin.alarms.outbox import Outbox
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.records import Records
from meshjoin.alarms.replay import with_values_at
from meshjoin.alarms.rules_file import read_rules
from meshjoin.base.errors import StoreError
from meshjoin.base.results.archive import Archive
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.scenario.model import Origin
from meshjoin.serve.host import Host
from meshjoin.serve.logs import log

STEP_S = 0.2


class Alarms:
    def __init__(self, host: Host, archive: Archive, origin: Origin | None, run_id: str) -> None:
        """Raises ScenarioError if the folder's alarms.toml is wrong."""
        database, first_number = host.call(lambda base, _: (base.store.database, base.store.first_number))
        settings, gazetteer = host.deployment.settings, Gazetteer(archive.fleet, origin)
        self._host, self._undeclared = host, read_rules(host.folder)
        self.records = records = Records(database)
        self.annunciator = Annunciator(records, archive, gazetteer, settings, first_number)
        self.outbox = Outbox(records, origin, run_id, first_number)
        is_exercise = host.emulator is not None
        self.cap = Cap(records, origin, run_id, settings.name, is_exercise) if origin else None
        self.last_event = records.last_event()
        """So that streams with no news need not each read the store."""
        self._dispatcher = Dispatcher(self.outbox, database.check_lease, log)
        self._troubles: dict[str, str] = {}
        self._archive, self._gazetteer = archive, gazetteer

    def open_at(self, at_ms: int, rule: str | None, kind: Kind | None) -> list[Alarm]:
        """Worst first, with the values that they then had."""
        alarms, rules = self.records.open_at(at_ms, rule, kind), self.annunciator.rules()
        return with_values_at(at_ms, alarms, rules, self._archive, self._gazetteer)

    def run(self, stop: threading.Event, has_ended: Callable[[], bool]) -> None:
        """Once a run has ended its clock stands still, so no news is kept back for a digest."""
        while not stop.is_set():
            is_behind = self._survive("reports", self._follow_reports)
            self._survive("health", self._look)
            self._survive("outbox", lambda: self.outbox.write_due(self._host.now_ms, has_ended()))
            self._survive("deliveries", lambda: self._dispatcher.step(self._host.now_ms))
            stop.wait(0 if is_behind else STEP_S)

    def _follow_reports(self) -> bool:
        if self._undeclared:
            self.annunciator.declare(self._undeclared)
            self._undeclared = {}
        had_reports = self.annunciator.catch_up()
        self.last_event = self.records.last_event()
        return had_reports

    def _look(self) -> None:
        if self._host.now_ms // LOOK_EVERY_MS > self.annunciator.looked_ms // LOOK_EVERY_MS:
            status = self._host.call(lambda base, now_ms: base.desk.status(now_ms))
            failing = [name for name, failure in self.outbox.failures().items() if failure]
            self.annunciator.look(status["now_ms"], status["nodes"], failing)

    def _survive(self, part: str, step: Callable[[], object]) -> object:
        """A full disk, or an SQL engine that cannot run, only delays a step."""
        try:
            outcome = step()
        except (StoreError, OSError, QueryFailed) as error:
            if self._troubles.get(part) != str(error):
                log("alarms delayed", logging.ERROR, part=part, reason=str(error))
            self._troubles[part] = str(error)
            return None
        self._troubles.pop(part, None)
        return outcome
