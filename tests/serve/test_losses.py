"""Which windows a client finds that it lacks, from what it has had and what an epoch says."""

from types import SimpleNamespace

import pytest

from meshjoin.serve import losses
from meshjoin.serve.losses import Holdings


def holding(*reports):
    """Each is a number, a window's end, a revision and the causes for which it is incomplete."""
    held = Holdings()
    for number, end_ms, revision, *causes in reports:
        missing = [SimpleNamespace(cause=cause) for cause in causes]
        fields = {"report": number, "window_end_ms": end_ms, "revision": revision, "missing": missing}
        held.note(SimpleNamespace(query="Q", failure=None, **fields))
    return held


def lacked(held, follows, until_ms):
    epoch = SimpleNamespace(follows=follows, resumes_ms_by_query={"Q": until_ms, "new": 0})
    return [each[1:] for each in held.loss_in(epoch).lacked]


@pytest.mark.parametrize(
    ("reports", "follows", "until_ms", "spans"),
    [
        ([(1, 30, 0), (2, 60, 0)], 0, 60, []),
        ([(1, 30, 0)], 0, 90, [(30, 90)]),
        ([], 0, 90, [(None, 90)]),
        ([(1, 30, 0, "hole"), (2, 60, 0, "late"), (3, 90, 0)], 0, 90, [(59, 90)]),
        ([(1, 30, 0, "late"), (2, 60, 0), (3, 30, 1)], 0, 60, []),
        ([(7, 60, 0), (8, 30, 1, "late")], 0, 60, [(29, 60)]),
        ([(1, 30, 0, "late"), (2, 60, 0, "late"), (3, 30, 1, "late")], 1, 30, []),  # a rollback
        ([(1, 30, 0), (101, 60, 0, "late")], 3, 90, [(59, 90)]),  # a better copy
    ],
)
def test_it_lacks_what_it_has_not_had_and_what_will_not_be_revised(reports, follows, until_ms, spans):
    assert lacked(held := holding(*reports), follows, until_ms) == spans
    assert lacked(held, follows, until_ms) == [], "a second loss does not name them again"


def test_a_dead_node_does_not_fill_its_memory_nor_make_it_forget_a_window(monkeypatch):
    monkeypatch.setattr(losses, "MOST_OPEN", 3)
    held = holding(*((number, 30 * number, 0, "unreachable") for number in range(1, 11)))
    assert len(held._queries["q"].open) == 3
    assert (lacked(held, 8, 240), lacked(held, 0, 300)) == ([], [(29, 300)])
