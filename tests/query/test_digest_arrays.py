"""The base joins digests as arrays, and a node pair by pair. Both give the same."""

from random import Random

import numpy as np
import pytest

from meshjoin.digest import EXACT, GREATEST, LEAST, SUM, Form
from meshjoin.query import join
from meshjoin.query.digest_arrays import DigestArrays
from meshjoin.query.digest_join import DigestJoin, Function
from meshjoin.query.logical import Fold

FORMS = Form((SUM, SUM, LEAST | GREATEST), True), Form((EXACT, SUM, GREATEST), True)
STATIONS = range(6)


def holds(_, b):
    return b[0] % 3 > 0


def terms_at(scale):
    return [
        (Fold.SUM, lambda a, b: scale * (a[0] * b[1] - 2 * a[1] * b[0] + 1)),
        (Fold.MIN, lambda a, b: a[2] - b[2]),
        (Fold.MAX, lambda a, b: abs(a[2] - b[0])),
    ]


def as_kernel(function):
    return lambda left, i, right, j: function(left.values[i].T, right.values[j].T)


@pytest.mark.parametrize("scale", [1, 2**47], ids=["small", "with sums beyond 64 bits"])
@pytest.mark.parametrize("seed", range(10))
def test_totals_are_those_that_nodes_would_find(seed, scale, monkeypatch):
    monkeypatch.setattr(join, "CHUNK_PAIRS", 50)
    random, terms, nothing = Random(seed), terms_at(scale), [()] * len(STATIONS)

    def readings():
        return [
            (random.randrange(9), *random.choices(range(-9, 99), k=2))
            for _ in range(random.choice((0, 1, 70)))
        ]

    lefts, rights = ({station: form.of(readings()) for station in STATIONS} for form in FORMS)
    on_nodes = DigestJoin(FORMS, Function(holds, nothing), [(f, Function(t, nothing)) for f, t in terms])
    rows = (on_nodes.row(a, lefts[a], b, rights[b]) for a in STATIONS for b in STATIONS)
    at_base = DigestArrays(FORMS, as_kernel(holds), [(f, as_kernel(t)) for f, t in terms], join._expand)
    numbers = np.arange(len(STATIONS) ** 2)
    found = at_base.partials((lefts, rights), np.divmod(numbers, len(STATIONS)), numbers)
    assert found == {number: row for number, row in enumerate(rows) if row} != {}
