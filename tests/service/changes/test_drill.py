"""A few of the drill's losses, with real processes. docs/checks.md has the command for more."""

import pytest

from tests.support.disk_losses import drill


@pytest.mark.slow
@pytest.mark.parametrize(("gateways", "refits"), [(1, False), (3, False), (2, True)])
def test_drawn_losses_of_the_disk_lose_no_saved_change_and_let_no_removed_user_in(tmp_path, gateways, refits):
    drilled = drill(tmp_path, gateways, losses=3, seed=gateways, refits=refits)
    assert not drilled.violations and drilled.tally["saved"]
