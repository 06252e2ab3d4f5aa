"""An alarm's windows become verdicts with named fields, and each alarm has a page among them.

They were lists, of three lengths. The shortest had only which places matched, and only the longest had pages.
"""

import json
import sqlite3
import zlib
from typing import Any

Fields = dict[str, Any]


def migrate(db: sqlite3.Connection) -> None:
    events = (
        json.loads(zlib.decompress(e))
        for (e,) in db.execute("SELECT record FROM alarm_events ORDER BY event")
    )
    alarms = {each["alarm"]["alarm"]: each["alarm"] for each in events}
    alarms |= {number: json.loads(record) for number, record in db.execute("SELECT * FROM alarms")}
    former = _state(db, "former alarm rules") or {}
    for name, text, _ in _state(db, "alarm rules") or ():
        rule = {"place": [], "value": None, "worst": "highest", "severity": "warning"} | json.loads(text)
        is_sure = all(json.loads(each).get("place", []) == rule["place"] for each in former.get(name, ()))
        sql = "SELECT query_id, window_end, window_start, report FROM reports WHERE query = ? ORDER BY report"
        reports = {row[:2]: row[2:] for row in db.execute(sql, [name])}
        sql = "SELECT record FROM alarm_windows WHERE rule = ? ORDER BY end_ms, query_id"
        windows = [
            _converted(json.loads(zlib.decompress(record)), rule, is_sure, reports)
            for (record,) in db.execute(sql, [name]).fetchall()
        ]
        paged = {page[0] for window in windows for _, pages in window["pages"] for page in pages}
        for alarm in (each for each in alarms.values() if each["rule"] == name):
            _note_alarm(windows, alarm, alarm["alarm"] in paged)
        for window in windows:
            record = zlib.compress(json.dumps(window).encode())
            db.execute(
                "UPDATE alarm_windows SET record = ? WHERE (rule, end_ms, query_id) = (?, ?, ?)",
                [record, name, window["end_ms"], window["query_id"]],
            )


def _state(db: sqlite3.Connection, key: str) -> Any:
    row = db.execute("SELECT data FROM state WHERE key = ?", [key]).fetchone()
    return row and json.loads(row[0])


def _converted(old: list[Any], rule: Fields, is_sure: bool, reports: dict[tuple[int, int], Any]) -> Fields:
    """`is_sure` if the rule has never had another place."""
    end_ms, query_id, follows_ms, places, traced, doubts, *more = old
    facts, grading, marks, _ = more or ([[rule["severity"], None, False, None]] * len(places), [], None, None)
    marks = marks if isinstance(marks, dict) else {}
    naming = marks.get("place", [each.lower() for each in rule["place"]] if is_sure else [""])
    start_ms, report = reports.get((query_id, marks.get("reaches_ms", end_ms)), (follows_ms, None))
    pages = marks.get("pages", ())
    return {
        "end_ms": end_ms,
        "query_id": query_id,
        "start_ms": start_ms,
        "follows_ms": follows_ms,
        "reaches_ms": marks.get("reaches_ms", 0),
        "report": report,
        "skipping": sorted({*marks.get("lapsed", ()), *(each[0] for each in marks.get("skipped", ()))}),
        "traced": traced,
        "doubts": doubts,
        "matches": [[place, [*match]] for place, match in zip(places, facts, strict=True)],
        "pages": [[place, [page]] for place, page in pages],
        "taken_back": [place for place, _ in pages if place not in places],
        "closed": [],
        "rule": [*(grading[2:] or [rule["value"], rule["worst"]]), *naming],
    }


def _note_alarm(windows: list[Fields], alarm: Fields, has_page: bool) -> None:
    place = [*alarm["place"].values()]
    own = [each for each in windows if alarm["since_ms"] <= each["end_ms"] <= alarm["last_match_ms"]]
    for match in (match for each in own for p, match in each["matches"] if p == place and match[-1] is None):
        match[0] = alarm["severity"]  # which the shortest did not keep, so it may have been so bad
    if own and not has_page:
        first = next((each for each in own if place in (p for p, _ in each["matches"])), own[0])
        first["pages"].append([place, [[alarm["alarm"], alarm["severity"]]]])
        first["taken_back"] += [place] * (place not in (p for p, _ in first["matches"]))
    if alarm["state"] == "withdrawn":
        since = [each for each in windows if alarm["last_match_ms"] < each["end_ms"] <= alarm["ended_ms"]]
        for window in since[-1:]:
            window["closed"].append(place)
