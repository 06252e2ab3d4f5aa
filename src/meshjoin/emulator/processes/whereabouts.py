"""Where the nodes' logs are, while they are not in the run folder.

A note is written before a node first boots on another machine, and removed once its log has come home.
So a run that is resumed can tell a log that lies elsewhere from one that is lost.
"""

import json
from collections.abc import Iterable
from pathlib import Path

from meshjoin import disk

SUFFIX = ".away"


def note_away(note: Path, where: str, nodes: Iterable[int]) -> None:
    disk.put(note, f"{json.dumps({'where': where, 'nodes': list(nodes)})}\n".encode())


def require_home(node_folder: Path, flash_bytes: int) -> None:
    """Notes of logs that have since been fetched are removed."""
    notes = {path: json.loads(path.read_text()) for path in sorted(node_folder.glob(f"*{SUFFIX}"))}
    whole = {path.stem for path in node_folder.glob("*.flash") if path.stat().st_size >= flash_bytes}
    if away := [note["where"] for note in notes.values() if not whole.issuperset(map(str, note["nodes"]))]:
        raise FileNotFoundError(
            f"nodes' logs are still in {' and '.join(away)}: copy what is there into {node_folder}, "
            f"or give them up by deleting its *{SUFFIX} files"
        )
    for path in notes:
        path.unlink()
