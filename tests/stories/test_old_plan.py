"""A source with an old plan answers a request for digests, but not with those that are wanted."""

import pytest

from tests.support.combinations import problems

pytestmark = pytest.mark.slow


def test_it_is_brought_the_new_plan_though_a_dispatch_cannot_tell_the_two_apart():
    assert not problems(70_476)


@pytest.mark.parametrize("seed", [70_720, 70_750])
def test_it_is_not_asked_without_a_pause_while_it_fetches_the_new_plan(seed):
    assert not problems(seed)
