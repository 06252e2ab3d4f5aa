"""Holds a drill's record against the promises of a run, and those of the store, the users and the alarms."""

import csv
import math
from collections import Counter, defaultdict
from enum import StrEnum
from itertools import pairwise

import duckdb

from tests.outside.checker import Check, Promise
from tests.outside.drill.clients import RULES
from tests.outside.oddities import REACH_M
from tests.outside.record import Event, Record

TAKEOVER_S = 30
NEWS_MS = 55_000  # how long before the last window's deadline an event must lie, to be owed to the receiver


class Served(StrEnum):
    TAKEOVER = "a base answers again within 30 s"
    ACCOUNTS = "users, tokens and their audit are kept"
    NO_ALARM_LOST = "no alarm is lost"
    NO_ALARM_FALSE = "no alarm is false"
    NEVER_ON_SILENCE = "no alarm clears on silence"
    ALARMS_KEPT = "alarms' events and acknowledgements are kept"
    DELIVERED = "each event is delivered, in one message"
    EXPORTS = "an export claims no more than is true"


class DrillCheck(Check):
    promises = (*Promise, *Served)

    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self._desk, self._folder = record.events["desk"][0], record.scenario.parent
        with (record.scenario / "nodes.csv").open() as file:
            self._stations = {int(row["node"]): row for row in csv.DictReader(file)}
        for error in record.events["error"]:
            self._demand(False, Promise.REFUSALS, f"{error['path']} got {error['status']}")
        self._check_gaps()
        self._check_accounts()
        for name in RULES:
            self._check_rule(name)
        self._check_events()
        self._check_messages()
        self._check_exports()

    def _check_gaps(self) -> None:
        """In real time, as the clients met it."""
        events, up, since_s = self._record.events, set[str](), None
        self.gaps_s: list[float] = []
        for pulse in sorted(events["pulse"], key=lambda pulse: pulse["since_s"]):
            if pulse["is_up"] and not up and since_s:
                now_s = pulse["since_s"]
                over_s = [each["until_s"] for each in events["downtime"] if each["from_s"] < now_s]
                waited_s = now_s - max([since_s, *over_s])
                self._demand(waited_s <= TAKEOVER_S, Served.TAKEOVER, f"none answered for {waited_s:.1f} s")
                self.gaps_s.append(round(now_s - since_s, 1))
            up, since_s = up ^ {pulse["base"]}, pulse["since_s"]
        self._demand(up, Served.TAKEOVER, "none answered at the end")
        streamed_s = [event["at_s"] for event in events["report"] if event["client"] == "steady"]
        silence_s = max(later - earlier for earlier, later in pairwise(streamed_s))
        self.counts[f"gaps in which no base answered, of {self.gaps_s} s"] = len(self.gaps_s)
        self.counts["real seconds at most between two streamed reports"] = math.ceil(silence_s)
        delays_ms = (
            r["reported_at_ms"] - r["window_end_ms"] for r in self._record.reports if not r["revision"]
        )
        self.counts["seconds at most from a window's end to its report"] = math.ceil(max(delays_ms) / 1000)

    def _check_accounts(self) -> None:
        users, opens = set(self._desk["users"]), self._desk["opens"]
        asked = {(e["method"], e["path"]) for e in self._desk["audit"] if e["user"] == "administrator"}
        for account in self._record.events["account"]:
            user, change = account["user"], account["change"]
            if change == "added":
                kept = user in users and ("PUT", f"/api/v1/users/{user}") in asked
            else:
                kept = account["opens"] == opens[user] == {"issued": 200, "revoked": 401}[change]
            self._demand(kept, Served.ACCOUNTS, f"{user}: {change}, and that is not so")
            self.counts["confirmed changes to users and tokens"] += 1

    def _check_rule(self, name: str) -> None:
        """The rows are known to be true by now, so they stand for the truth."""
        rule, windows = RULES[name], defaultdict(list)
        for report in (report for report in self._record.reports if report["query"] == name):
            windows[report["window_start_ms"]].append(report)
        starts_ms, alarms = sorted(windows), defaultdict(list)
        matching = {start_ms: self._places_in(revisions) for start_ms, revisions in windows.items()}
        for alarm in (alarm for alarm in self._desk["alarms"] if alarm["rule"] == name):
            alarms[place := alarm["place"]["key"][rule["place"][0]]].append(alarm)
            run = [ms for ms in starts_ms if ms >= alarm["since_ms"]][: rule["raise_after"]]
            true = len(run) == rule["raise_after"] and all(place in matching[ms] for ms in run)
            self._demand(true, Served.NO_ALARM_FALSE, f"alarm {alarm['id']} of {name} at {place}")
            if alarm["state"] == "cleared":
                quiet = [ms for ms in starts_ms if ms <= alarm["last_window_ms"]][-rule["clear_after"] :]
                for ms in quiet:
                    self._check_clearing(alarm, place, windows[ms], matching[ms])
        for at in range(len(starts_ms) - rule["raise_after"] + 1):
            run = starts_ms[at : at + rule["raise_after"]]
            for place in set.intersection(*(matching[ms] for ms in run)):
                spans = [(a["since_ms"], a["last_window_ms"] or math.inf) for a in alarms[place]]
                covered = any(first <= run[0] and run[-1] <= last for first, last in spans)
                self._demand(covered, Served.NO_ALARM_LOST, f"{name} at {place}, from {run[0]}")
        for place, episodes in alarms.items():
            single = sum(alarm["ended_ms"] is None for alarm in episodes) <= 1
            self._demand(single, Served.NO_ALARM_FALSE, f"{name} has two open alarms at {place}")

    def _places_in(self, revisions: list[Event]) -> set[int]:
        """A summary's `HAVING` can only become true with more readings, so any row of it counts."""
        return {row[0] for report in revisions for row in self._record.rows.get(report["report"], [])}

    def _check_clearing(self, alarm: Event, place: int, revisions: list[Event], matching: set[int]) -> None:
        *_, report = (report for report in revisions if report["reported_at_ms"] <= alarm["ended_ms"])
        silent = {*(missing["node"] for missing in report["missing"]), *report["no_reading"]}
        awaited = sorted(node for node in silent if node == place or self._are_partners(node, place))
        proper = not awaited and place not in matching
        self._demand(proper, Served.NEVER_ON_SILENCE, f"alarm {alarm['id']} at {place}, without {awaited}")

    def _are_partners(self, *nodes: int) -> bool:
        one, other = (self._stations[node] for node in nodes)
        metres = math.dist(*((int(each["x"]), int(each["y"])) for each in (one, other)))
        return {one["kind"], other["kind"]} == {"rain", "soil"} and metres <= REACH_M

    def _check_events(self) -> None:
        events, streamed = self._desk["events"], [event["told"] for event in self._record.events["alarm"]]
        owed = [event for event in events if event["at_ms"] <= self._record.end["now_ms"] - NEWS_MS]
        same = streamed == events[: len(streamed)] and len(streamed) >= len(owed)
        self._demand(
            same, Served.ALARMS_KEPT, f"{len(streamed)} were streamed, unlike the {len(events)} kept"
        )
        raised = Counter(event["alarm"]["id"] for event in events if event["type"] == "raised")
        self._demand(max(raised.values(), default=1) == 1, Served.ALARMS_KEPT, "an id was raised twice")
        by = {alarm["id"]: alarm["acknowledged_by"] for alarm in self._desk["alarms"]}
        for ack in self._record.events["ack"]:
            kept = ack["status"] == 200 and all(by.get(alarm) == "operator" for alarm in ack["alarms"])
            self._demand(kept, Served.ALARMS_KEPT, f"{ack} is not kept")
        self.counts.update(f"alarms {e['type']}, of {e['alarm']['kind']} rules" for e in events)

    def _check_messages(self) -> None:
        first, accepted, told = {}, set(), defaultdict(list)
        read_back_s = self._record.end["at_s"]  # a later message may tell of events that were never read
        for got in (got for got in self._record.events["webhook"] if got["at_s"] < read_back_s):
            message = got["message"]
            same = first.setdefault(message["id"], message) == message
            self._demand(same, Served.DELIVERED, f"message {message['id']} has changed")
            if got["is_accepted"] and message["id"] not in accepted:
                accepted.add(message["id"])
                for alarm in message["alarms"]:
                    told[alarm["id"]] += [news for news in alarm["news"] if news != "reminder"]
        happened = defaultdict(list)
        for event in self._desk["events"]:
            happened[event["alarm"]["id"]].append(event)
        for alarm in told.keys() | happened.keys():
            types = [event["type"] for event in happened[alarm]]
            owed = sum(event["at_ms"] <= self._record.end["now_ms"] - NEWS_MS for event in happened[alarm])
            proper = told[alarm] == types[: len(told[alarm])] and len(told[alarm]) >= owed
            self._demand(
                proper, Served.DELIVERED, f"alarm {alarm} had {types}, and was told as {told[alarm]}"
            )
        self.counts.update(
            {"messages": len(first), "attempts at messages": len(self._record.events["webhook"])}
        )

    def _check_exports(self) -> None:
        db, exports = duckdb.connect(), self._folder / "exports"
        db.register("saved", self._record.saved)
        for table, column in (("rain", "mm"), ("soil", "saturation")):
            db.execute(
                f"CREATE OR REPLACE TABLE truth AS SELECT node, ts, {column} AS value "
                f"FROM '{self._record.scenario}/readings/{table}.parquet' SEMI JOIN saved USING (node, ts);"
                f"CREATE OR REPLACE TABLE held AS SELECT node, ts, {column} AS value "
                f"FROM '{exports}/readings-{table}.parquet'"
            )
            false = db.execute("FROM held EXCEPT ALL FROM truth").fetchall()
            self._demand(not false, Served.EXPORTS, f"{len(false)} false readings of {table}: {false[:3]}")
            belied = db.execute(
                f"SELECT t.node, ts, value, state FROM (FROM truth EXCEPT FROM held) t "
                f"JOIN '{exports}/coverage-{table}.parquet' c ON c.node = t.node AND ts >= span_start "
                f"AND ts < span_end WHERE state IN ('measured', 'down') "
                f"OR state = 'bounded' AND (value < {column}_low OR value > {column}_high)"
            ).fetchall()
            self._demand(not belied, Served.EXPORTS, f"{len(belied)} belie {table}'s spans: {belied[:3]}")
            self.counts["readings exported"] += db.execute("SELECT count(*) FROM held").fetchall()[0][0]
        for name in RULES:
            rows = db.execute(
                f"SELECT window_start, window_status, count(*) FILTER (window_rows > 0) "
                f"FROM '{exports}/results-{name}.parquet' GROUP BY ALL"
            ).fetchall()
            lasts = {r["window_start_ms"]: r for r in self._record.reports if r["query"] == name}
            due = {
                (ms, last["status"], last["total_rows"])
                for ms, last in lasts.items()
                if last["total_rows"] or last["missing"] or last["no_reading"]
            }
            self._demand(set(rows) == due, Served.EXPORTS, f"{name} differs in {sorted(set(rows) ^ due)[:3]}")
