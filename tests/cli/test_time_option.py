"""A time that cannot be read is bad input, whichever command is given it."""

import pytest

from tests.support.commands import meshjoin


@pytest.mark.parametrize(
    "words",
    [
        "export readings rain --from",
        "export results totals --to",
        "mark bad Mill --note jug --from",
        "mark end 3-1 --at",
        "archive set rain --from",
        "alarm try wet --from",
    ],
)
def test_it_exits_with_2_and_asks_no_base(words):
    done = meshjoin(*words.split(), "yesterday", "--run", "http://127.0.0.1:1")
    assert done.returncode == 2 and "yesterday is none of" in done.stderr
