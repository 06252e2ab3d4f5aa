"""A served base whose alarms are given made-up reports, so that windows can be learnt in any order."""

from collections import defaultdict
from itertools import count

import pyarrow as pa

from meshjoin.alarms.receivers import Receivers
from meshjoin.base.alarms import clearing
from meshjoin.base.alarms.evidence import Gathering
from meshjoin.base.alarms.examination import Case
from meshjoin.base.results.answers import PROVISIONAL, packed
from meshjoin.serve.callouts import dispatcher
from meshjoin.store.store import Report
from tests.support.served import WARMUP_S, VirtualMesh, eventually

WET = """CREATE QUERY wet AS SELECT node, max(mm) AS peak, sum(mm) AS total,
CASE WHEN max(mm) > 50 THEN 'extreme' END AS level
FROM rain WHERE mm > 8 GROUP BY node WINDOW TUMBLING (SIZE 1 HOUR)"""
WINDOW_MS = 3_600_000
LEVELS = {"a": "advisory", "w": "warning", "s": "severe", "x": "extreme"}
PEAKS = {"a": 10, "w": 20, "s": 40, "x": 80}
QUIET, UNKNOWN = ".", "?"


class Floods(VirtualMesh):
    """Its own mesh ends no window of `wet` in the first two hours."""

    def __init__(self, folder, monkeypatch, **options):
        monkeypatch.setattr(dispatcher, "POLL_S", 0.01)
        monkeypatch.setattr(dispatcher, "LONGEST_RETRY_S", 0.05)
        monkeypatch.setattr(
            Gathering, "of", lambda _, place, life, *__: (Case({}, life, {}), {})
        )  # no row is quiet
        monkeypatch.setattr(clearing, "STEP_MS", 0)
        super().__init__(folder, **options)
        self.api, self.windows, self._revisions = self.client(), [], defaultdict(count)
        self.advance(WARMUP_S)
        self.rule(sql=WET, at_once=False, override_energy=True)
        self.gauges = [each.node for each in self.deployment.stations if each.kind == "rain"]

    def rule(self, **fields):
        usual = {"place": ["node"], "value": "peak", "severity_column": "level", "at_once": False}
        rule = self.api.set_alarm("wet", **usual | fields)
        self.call(lambda base, now_ms: base.alarms.step(now_ms))
        return rule

    def live(self, letters):
        """New windows, with a letter for the first gauge in each."""
        for letter in letters:
            self.report(len(self.windows), letter)

    def report(self, window, letters):
        """With a letter for each of the first gauges."""
        self.windows[window : window + 1] = [letters]
        self.call(lambda base, now_ms: self._report(base, now_ms, window, letters))

    def events(self):
        return [each for each in self.api.alarm_events() if each.alarm.rule == "wet"]

    def story(self):
        told = (each for each in self.events() if each.change not in ("known", "unknown"))
        return [f"{each.change} {each.alarm.severity}" for each in told]

    def deliver(self):
        eventually(lambda: not any(each.waiting for each in self.api.receivers()))

    def restart(self):
        def from_the_store(base, now_ms):
            base.rebuild(now_ms)
            base.alarms.receivers = Receivers(base.store, base._key)

        self.stop_service()
        self.call(from_the_store)
        self.start_service()

    def _report(self, base, now_ms, window, letters):
        entry = base.catalog.entry(base.catalog.latest("wet").id)
        said = dict(zip(self.gauges, letters, strict=False))
        wet = [
            {"node": node, "peak": PEAKS[it], "total": 3 * PEAKS[it], "level": LEVELS[it], PROVISIONAL: False}
            for node, it in said.items()
            if it in LEVELS
        ]
        rows = pa.Table.from_pylist(wet, entry.answerer.schema.append(pa.field(PROVISIONAL, pa.bool_())))
        missing, start_ms = [node for node in said if said[node] == UNKNOWN], (window + 1) * WINDOW_MS
        with base.store.transaction(now_ms):
            report = Report(
                base.store.next_report, entry.record.id, "wet", start_ms, start_ms + WINDOW_MS, now_ms,
                next(self._revisions[window]),
                missing, ["unreachable"] * len(missing), len(rows), len(rows), 0, 0, final=False,
                follows=base.store.last_report, follows_in_query=base.store.last_reports().get("wet", 0),
                provisional_rows=0,
            )  # fmt: skip
            base.store.add_report(report, packed(rows))
            base.alarms.note_report(entry, entry, lambda: rows, report)
        base.alarms.step(now_ms)
