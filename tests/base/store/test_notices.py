"""Only a short stop in good order goes without a notice."""

import pytest

from meshjoin.base.store.notices import ROUTINE_RESTART_MS, start_notice


@pytest.mark.parametrize(
    ("away_ms", "is_told"), [(ROUTINE_RESTART_MS, False), (ROUTINE_RESTART_MS + 1, True)]
)
def test_an_old_copy_of_a_stopped_store_is_not_taken_for_a_routine_restart(away_ms, is_told):
    assert bool(start_notice(9_000 + away_ms, written_ms=5_000, stopped_ms=9_000)) == is_told
