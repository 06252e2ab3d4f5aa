"""A request that names a fragment ends, whatever its answer."""

import pytest

from tests.support.combinations import problems


@pytest.mark.slow
def test_a_gauge_whose_threshold_is_empty_is_not_asked_for_ever_for_bounds_that_allow_anything():
    assert not problems(70_820)
