"""Readings: each is saved and rightly stamped, and questions, exports and archives account for all."""

import json
import math
from collections import defaultdict
from itertools import pairwise

import pyarrow.parquet

from tests.outside.deployment.oracle.field import BREAK_LOGS, EDGE_MS
from tests.outside.deployment.oracle.record import clock
from tests.outside.deployment.oracle.truth import bag

SHUT_OUT_MS = 150_000


def check_nodes(record):
    mesh = record.field
    record.counts["saved readings"] = len(mesh.saved)
    down = [(a, b, nodes) for a, b, kind, nodes, _ in mesh.faults if kind in BREAK_LOGS]
    down += [(each["began"], each["at"], each["nodes"]) for each in record.events["signalled"]]
    for table in record.truth.columns:
        unsaved = f"SELECT node, taken FROM taken_{table} ANTI JOIN saved USING (node, taken)"
        unsaved += " WHERE taken BETWEEN ? AND ?"
        for node, ts in record.truth.db.execute(
            unsaved, (mesh.on_ms + 20_000, mesh.end_ms - 30_000)
        ).fetchall():
            if not any(node in nodes and a - EDGE_MS <= ts <= b + EDGE_MS for a, b, nodes in down):
                record.breach("P17", f"node {node}", f"ran at {clock(ts)}, and did not save its reading")
    dated = sorted((node, ts, *dating) for (node, ts), dating in mesh.saved.items() if dating[0] >= 0)
    record.counts["readings that were never dated"] = len(mesh.saved) - len(dated)
    for before, (node, ts, stamp, doubt_ms) in pairwise(dated):
        record.note_most("worst stamp, ms", abs(stamp - ts))
        if abs(stamp - ts) > max(1000, doubt_ms) or (before[0] == node and before[2] >= stamp):
            record.breach("P173", f"node {node}", f"stamped {clock(ts)} as {clock(stamp)}")
    record.counts["peak RAM, bytes"] = max(
        each[0] for node, each in mesh.usage.items() if node not in mesh.gateways
    )
    limits = mesh.settings["node"]
    for node, (ram, flash, _) in mesh.usage.items():
        if node not in mesh.gateways and (ram > limits["ram_bytes"] or flash > limits["flash_bytes"]):
            record.breach("P34", f"node {node}", f"has used {ram} bytes of RAM, and {flash} of flash")


def check_theft(record):
    """Nobody answers the stolen node once its key is useless, and all others have the new one."""
    for change in record.confirmed("fleet")[:1]:
        thief = change["body"]["steps"][0]["node"]
        last_ms = record.field.last_acknowledged.get(thief, 0)
        record.counts["the thief was last answered after, ms"] = last_ms - change["answered"]
        if last_ms > change["answered"] + 2 * SHUT_OUT_MS:  # a neighbour may have got the key late
            record.breach("P168", f"node {thief}", f"was answered at {clock(last_ms)}")
        for end in record.ends:
            keys = end["fleet/keys"]
            record.counts["nodes listed as lacking the key"] = len(keys["lacking"])
            if keys["stolen"] != [thief]:
                record.breach("P170", f"base {end['base']}", f"lists {keys['stolen']} as stolen")


def check_questions(record):
    for event in record.events["answer"]:
        question, (sql, start, end) = event["question"], map(event["body"].get, ("sql", "from_ms", "to_ms"))
        about = f"question {question['id']} {clock(start)}-{clock(end)} at {clock(event['at'])} {sql}"
        record.counts[f"questions that ended {question['state']}"] += 1
        moments = record.settled_before(question["asked_ms"]), question["ended_ms"]  # for marks
        faults = (list(record.truth.faults_in(sql, start, end, [(question, event)], ms)) for ms in moments)
        for _, _, what in min(faults, key=len):
            record.breach("P19", about, what)
        later = [each for last in record.ends for each in last["questions"] if each["id"] == question["id"]]
        if event["rows"] is None or any(each != question for each in later):
            record.breach("P19", about, "has changed since it ended, or cannot be read")
        causes = {
            "hole": record.field.holed(start, end, moments[1]),
            "unreachable": record.field.cut_off(start, moments[1]),
        }
        if wrong := [
            each
            for each in question["missing"]
            if each["node"] not in causes.get(each["cause"], [each["node"]])
        ]:
            record.breach("P15", about, f"gives false causes: {wrong[:3]}")
    if record.ends and len(record.confirmed("asked")) > len(record.events["answer"]):
        record.breach("P19", "the last question", "never ended")


def check_exports(record):
    for export in record.confirmed("export"):
        record.counts[f"exports of {export['kind']}"] += 1
        about = f"export of {export['name']} from {clock(export['from_ms'])}, at {clock(export['sent'])}"
        for what in (_faults_in_readings if export["kind"] == "readings" else _faults_in_results)(
            record, export
        ):
            record.breach("P87", about, what)


def check_archives(record):
    for path in record.folder.glob("?/archive/*/*.parquet"):
        file, table = pyarrow.parquet.read_table(path), path.parent.name
        column, about = record.truth.columns[table], str(path.relative_to(record.folder))
        home = defaultdict(list)
        for group in json.loads(file.schema.metadata[b"meshjoin.coverage"]):
            home |= dict.fromkeys(group["nodes"], group["home"])
            for span in group["lost"]:
                if unharmed := set(group["nodes"]) - record.field.holed(*span) - set(record.truth.retired()):
                    record.breach(
                        "P191",
                        about,
                        f"calls {clock(span[0])}-{clock(span[1])} lost for {sorted(unharmed)[:5]}",
                    )
        saved = record.truth.db.execute(f"SELECT node, ts, {column} FROM all_{table}").fetchall()
        expected = bag(row for row in saved if any(a <= row[1] < b for a, b in home[row[0]]))
        rows = file.to_pylist()
        record.counts["rows of archives"] += len(rows)
        if (got := bag((row["node"], row["ts"], row[column]) for row in rows)) != expected:
            record.breach(
                "P191", about, f"lacks {list(expected - got)[:3]}, and has {list(got - expected)[:3]}"
            )
    for end in record.ends[:1]:
        record.counts.update(
            {f"home of {each['table']}, %": round(100 * (each["home"] or 0)) for each in end["archives"]}
        )


def _faults_in_readings(record, export):
    table, start, end, rows = map(export.get, ("name", "from_ms", "to_ms", "rows"))
    column, truth = record.truth.columns[table], record.truth

    def saved(marked_at):
        return bag(truth.db.execute(truth.readings(table, start, end, marked_at)).fetchall())

    raw = bag(
        (row["node"], row["ts"], row[f"{column}_raw"] if row.get("mark") else row[column])
        for row in rows
        if row["status"] in ("measured", "marked bad")
    )
    unknown = defaultdict(list, {node: [(ms, math.inf)] for node, ms in truth.retired().items()})
    for row in (row for row in rows if row["status"] == "unknown"):
        unknown[row["node"]].append((row["ts"], row["until_ts"]))
    whole = saved(0)
    lacking = [row for row in whole - raw if not any(a <= row[1] < b for a, b in unknown[row[0]])]
    if lacking or raw - whole:
        yield f"silently lacks {lacking[:3]}, and has {list(raw - whole)[:3]}"
    measured = bag((row["node"], row["ts"], row[column]) for row in rows if row["status"] == "measured")
    marking = [
        each
        for each in record.events["mark"]
        if each["sent"] < export["at"] and export["sent"] < each["answered"]
    ]
    if not marking and (false := measured - saved(export["sent"])):
        yield f"does not honour the marks: {list(false)[:3]}"


def _faults_in_results(record, export):
    shown = defaultdict(list)
    for row in (row for row in export["rows"] if row["report"]):
        shown[row["report"]] += [row] * bool(row["window_rows"])
    for reports in (each for key, each in record.windows.items() if key[0] == export["name"]):
        own = [each for each in reports if each["report"] in shown]
        before = [
            each["report"]
            for each in reports
            if record.heard_ms.get(each["report"], math.inf) < export["sent"]
        ]
        is_in_span = export["from_ms"] < reports[0]["window_end_ms"] <= export["to_ms"]
        if len(own) > is_in_span or (is_in_span and before and not (own and own[0]["report"] >= before[-1])):
            yield f"has {[each['report'] for each in own]} for the window of {before}"
        elif own and (expected := record.rows_as_of(own[0])) is not None:
            columns = record.pages[own[0]["report"]]["columns"]
            if bag([row.get(column) for column in columns] for row in shown[own[0]["report"]]) != bag(
                expected
            ):
                yield f"has other rows than report {own[0]['report']}"
