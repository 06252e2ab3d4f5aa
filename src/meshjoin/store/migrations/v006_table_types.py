"""Each version of a lookup table states its columns' types, which used to be those of its values."""

import json
import sqlite3

TYPES = {str: "text", dict: "decimal", int: "integer"}  # a decimal is stored as {"decimal": its digits}


def migrate(db: sqlite3.Connection) -> None:
    for version, data in db.execute("SELECT version, data FROM lookups").fetchall():
        table = json.loads(data)
        kinds = [{type(row[at]) for row in table["rows"]} for at in range(len(table["columns"]))]
        types = [next((name for kind, name in TYPES.items() if kind in each), None) for each in kinds]
        typed = {"columns": table["columns"], "types": types, "rows": table["rows"]}
        db.execute("UPDATE lookups SET data = ? WHERE version = ?", [json.dumps(typed), version])
