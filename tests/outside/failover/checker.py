"""Holds a record against the promises. No node fails in it, so every reading is owed."""

import json
from collections import defaultdict
from itertools import pairwise
from statistics import median

import pyarrow.parquet

from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth
from meshjoin.verify.values import beyond

DEADLINE_S = 60


class Checker:
    def __init__(self, out, scenario):
        """The scenario as it was played, on the deployment's calendar."""
        self._out, self._scenario, self.events = out, scenario, defaultdict(list)
        for event in map(json.loads, (out / "record.jsonl").read_text().splitlines()):
            self.events[event["kind"]].append(event)
        self._start_s = scenario.deployment.settings.start_unix_ms / 1000
        self._until_ms = self.events["owed"][0]["until_ms"]

    def broken(self):
        checks = self._once_and_in_order, self._on_time, self._exact, self._never_behind, self._kept
        return [*(problem for check in checks for problem in check()), *map(str, self.events["error"])]

    def figures(self):
        delays_s, confirmed_s = (
            list(map(self._delay_s, self._firsts)),
            [e["at_s"] for e in self.events["confirmed"]],
        )
        gaps_s = defaultdict(list)
        for fault, then in pairwise([*self.events["fault"], *self.events["owed"]]):
            gaps = (b - a for a, b in pairwise(confirmed_s) if fault["at_s"] < b <= then["at_s"])
            gaps_s[fault["fault"]].append(round(max(gaps, default=0), 1))
        return {
            "windows": len(delays_s),
            "incomplete at first": sum(e["report"]["status"] != "complete" for e in self._firsts),
            "rows": sum(report["rows"] for report in self._reports),
            "median delay, s": round(median(delays_s), 1),
            "longest delay, s": round(max(delays_s), 1),
            "changes confirmed": len(confirmed_s),
            "reads": len(self.events["read"] + self.events["read tables"]),
            "longest gap between changes, s": round(max(b - a for a, b in pairwise(confirmed_s)), 1),
            "by fault": dict(gaps_s),
        }

    @property
    def _reports(self):
        return [event["report"] for event in self.events["streamed"]]

    @property
    def _firsts(self):
        return [event for event in self.events["streamed"] if event["report"]["revision"] == 0]

    def _delay_s(self, event):
        return event["at_s"] - self._start_s - event["report"]["window_end_ms"] / 1000

    def _by_window(self):
        windows = defaultdict(list)
        for report in self._reports:
            windows[report["query"], report["window_start_ms"]].append(report)
        return windows

    def _once_and_in_order(self):
        for before, report in pairwise([{"report": 0}, *self._reports]):
            if report["follows"] != before["report"]:
                yield f"report {report['report']} does not follow {before['report']}"
        for window, reports in self._by_window().items():
            if [report["revision"] for report in reports] != list(range(len(reports))):
                yield f"{window} was repeated"
        for query in self.events["in the end"][0]["queries"]:
            ends_ms = [
                e["report"]["window_end_ms"] for e in self._firsts if e["report"]["query"] == query["name"]
            ]
            owed = range(query["first_window_end_ms"], self._until_ms + 1, query["advance_ms"])
            if ends_ms[: len(owed)] != list(owed):
                yield f"{query['name']} lacks a window, or has one out of turn"

    def _on_time(self):
        for event in self._firsts + [e for e in self.events["watched"] if e["report"]["revision"] == 0]:
            if (delay_s := self._delay_s(event)) > DEADLINE_S:
                yield f"report {event['report']['report']} came after {delay_s:.1f} s"

    def _exact(self):
        truth, settings = Truth(self._scenario, saved=None, threads=2), self._scenario.deployment.settings
        queries, meanings = {query.name: query for query in self._scenario.queries}, {}
        for (name, start_ms), reports in self._by_window().items():
            if (last := reports[-1])["window_end_ms"] > self._until_ms:
                continue
            if name not in meanings:
                meanings[name] = truth.meaning_of(understand(queries[name], settings))
            told = [last] if last["kind"] == "summary" else reports
            rows = [row[: len(meanings[name].types)] for report in told for row in self.rows_of(report)]
            true = truth.window_rows(meanings[name], start_ms)
            if last["status"] != "complete" or beyond(rows, true) or beyond(true, rows):
                yield f"{name} from {start_ms} is {last['status']}: {len(rows)} rows, {len(true)} true ones"

    def rows_of(self, report):
        columns = pyarrow.parquet.read_table(self._out / "rows" / f"{report['report']}.parquet").columns
        return list(zip(*(column.to_pylist() for column in columns), strict=True))

    def _never_behind(self):
        """Whatever any base had shown or confirmed before a request was sent, the answer to that shows."""
        streamed = [
            event | {"seen": {"reports": event["report"]["report"]}} for event in self.events["streamed"]
        ]
        for kind, others in ("read", streamed), ("read tables", self.events["confirmed"]):
            known, told = {}, sorted(self.events[kind] + others, key=lambda event: -event["at_s"])
            for read in sorted(self.events[kind], key=lambda event: event["sent_s"]):
                while told and told[-1]["at_s"] < read["sent_s"]:
                    known |= {key: max(seen, known.get(key, 0)) for key, seen in told.pop()["seen"].items()}
                if any(read["seen"].get(key, 0) < least for key, least in known.items()):
                    yield f"{read} is behind {known}"
        for outage in self.events["no quorum"]:
            for change in self.events["confirmed"]:
                if outage["from_s"] < change["sent_s"] and change["at_s"] < outage["at_s"]:
                    yield f"{change} had no quorum"

    def _kept(self):
        owed = [report for report in self._reports if report["reported_at_ms"] < self._until_ms]
        if [event["report"] for event in self.events["watched"]][: len(owed)] != owed:
            yield "Client.watch has given other reports"
        for end in self.events["in the end"]:
            if end["reports"][: len(self._reports)] != self._reports or end["differing"]:
                yield f"{end['url']} has other reports or rows than were published"
