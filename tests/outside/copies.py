"""Loses the base's store and its commit log in turn, while the clients and the saboteur go on.

The contract calls that at most a crash, so it excuses nothing: only the kills that go with it are outages.
"""

import time
from functools import partial
from itertools import cycle, islice, product
from pathlib import Path
from random import Random

from tests.outside.api import Api
from tests.outside.record import Pen
from tests.outside.saboteur import Saboteur
from tests.support.copies import COPIES, CORRUPTIONS, DELETIONS, REPLACEMENTS, keep_a_copy

KINDS = {"deleted": DELETIONS, "replaced by an old copy": REPLACEMENTS, "corrupted": CORRUPTIONS}
MOMENTS = "as the base runs", "just before a kill", "as the base dies"
LONGEST_REBUILD_S = 0.4  # with the time to notice. A kill comes at any moment in that
REBUILT = "has been rebuilt", "has been brought up to date"


def lose_copies(
    api: Api,
    pen: Pen,
    folder: Path,
    saboteur: Saboteur,
    random: Random,
    losses: int,
    span_ms: tuple[int, int],
) -> None:
    """Each waits until the run has said that it rebuilt the one before, or has committed since."""
    store_path, (from_ms, until_ms) = folder / "run" / "base.sqlite", span_ms
    turns = list(product(KINDS, COPIES))
    olds = {copy: [keep_a_copy(find(store_path), folder / f"{copy}.first")] for copy, find in COPIES.items()}
    ways = {each: cycle(random.sample(list(KINDS[each[0]]), len(KINDS[each[0]]))) for each in turns}
    for number, (kind, copy) in enumerate(islice(cycle(turns), losses)):
        path, moment, way = (
            COPIES[copy](store_path),
            MOMENTS[(number + number // len(turns)) % len(MOMENTS)],
            next(ways[kind, copy]),
        )
        at_ms, before = api.wait_until(from_ms + (until_ms - from_ms) * number / losses), rebuilds(folder)
        lose = partial(KINDS[kind][way], path, random.choice(olds[copy]), number)
        if moment == "as the base dies":
            saboteur.kill_the_base(once_frozen=lose)
        else:
            lose()
        if moment == "just before a kill":
            time.sleep(random.random() * LONGEST_REBUILD_S)
            saboteur.kill_the_base()
        lost_ms = api.later_ms()
        for _ in api.attempts("a rebuild"):
            newest = api.get("/latest", limit=1)
            if rebuilds(folder) > before or any(each["reported_at_ms"] > lost_ms for each in newest):
                break
        rebuilt = rebuilds(folder) > before
        pen.note("loss", copy=copy, kind=kind, way=way, moment=moment, at_ms=at_ms, rebuilt=rebuilt)
        olds[copy][1:] = [keep_a_copy(path, folder / f"{copy}.latest")]


def rebuilds(folder: Path) -> int:
    """The display repeats some, as notices."""
    said = [line for line in (folder / "run.log").read_text().splitlines() if "Notice" not in line]
    return sum(any(words in line for words in REBUILT) for line in said)
