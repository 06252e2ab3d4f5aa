"""A view that has followed the news, piece by piece, shows what one that is made afresh does."""

from random import Random

import pytest

from meshjoin.base.results.window import Window
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, summary
from tests.support.offline import END_MS, START_MS, Offline
from tests.support.rolling_joins import FLOODED, rolling

TEXTS = (
    FLASH_FLOOD,
    FLAGS,
    TOTAL,
    rolling("rolling", FLOODED, 120, 60),
    summary(
        "long",
        "SELECT node, sum(mm) FROM rain GROUP BY node",
        "HOPPING (SIZE 2 MINUTES, ADVANCE BY 1 MINUTE)",
    ),
)


def verdicts(base):
    completeness, standing, found = base.windows.completeness, base.standing(), []
    for entry in base.catalog.owing:
        window = Window(entry, START_MS, START_MS + entry.query.size_ms)
        completeness.find_needs(window, standing)
        said = completeness.statement(window, standing, is_last_word=True)
        pairs = [each and [side.tolist() for side in each] for each in window.verdict.unsettled]
        found.append(
            (window.needs, pairs, said.missing, said.gaps, said.excluded, said.partials and said.partials())
        )
    return found


@pytest.mark.parametrize("seed", range(8))
def test_whatever_comes_in_whatever_order(tmp_path, seed):
    random, base = Random(seed), Offline(tmp_path, ("rain soil soil", "soil rain soil"), *TEXTS)
    base.measure(lambda kind, *_: random.choice((0, 90) if kind == "rain" else (500, 970)))
    editions, seen = [base.edition(strategy) for strategy in ("path", "at-base")], set()
    for _ in range(8):
        for _ in range(2):
            if random.random() < 0.5:
                nodes = random.sample(base.sources, random.randint(1, 4))
                base.take_batch(nodes, editions[seed % 2], random.choice((END_MS, END_MS + 60_000)))
            else:
                start_ms = random.randrange(START_MS, END_MS + 60_000, 10_000)
                base.take_log(random.choice(base.sources), start_ms, start_ms + 20_000)
            followed = verdicts(base)
        base.evidence._forget_views()
        assert followed == verdicts(base)
        seen.add(repr(followed))
    assert len(seen) > 3
