"""What to write instead, for the habits that people bring from other stream engines and spatial databases.

It is consulted only when DuckDB has refused a query, so it can never refuse one that works.
"""

import re

from meshjoin.query.sandbox.tree import Node, Refusal, column_name, function_name, walk

_SPATIAL = (
    "the spatial functions are ST_DWithin(a.pos, b.pos, metres), ST_Distance(a.pos, b.pos), "
    "ST_Within(a.pos, t.geometry) and ST_Contains(t.geometry, a.pos); a position's coordinates are x and y"
)
_WINDOW = (
    "a query sees one window at a time, and each report says its window_start and window_end, "
    "so leave {name} out; in a tumbling window of 60 s, its start is also ts // 60000 * 60000"
)
_BUCKET = (
    "ts is a number of milliseconds, so {name} cannot take it; for an answer every minute, leave it out "
    "and end with WINDOW TUMBLING (SIZE 1 MINUTE); for minutes within a window, write ts // 60000 * 60000"
)
_ADVICE = {
    r"st_\w+": _SPATIAL,
    r"(window|tumble|hop)_(start|end)": _WINDOW,
    r"time_bucket|date_trunc|date_bin": _BUCKET,
}
_ABOUT_A_POSITION = r"Cannot extract field .[xy].|Could not find key .[xy]."


def advise(query: Node, complaint: str) -> Refusal | None:
    """A refusal with advice, if DuckDB's complaint is about a name in the query for which there is some."""
    for node in walk(query):
        name = function_name(node) or column_name(node)
        is_named = name and re.search(rf"(?i)\b{re.escape(name)}\b", complaint)
        is_misused = function_name(node).startswith("st_") and re.search(_ABOUT_A_POSITION, complaint)
        for pattern, advice in _ADVICE.items() if is_named or is_misused else ():
            if re.fullmatch(pattern, name) and (function_name(node) or advice is _WINDOW):
                return Refusal(node, advice.format(name=name))
    return None
