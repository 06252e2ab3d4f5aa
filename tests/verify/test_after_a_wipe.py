"""What the verifier cannot see of a wiped base's readers."""

import pytest

from meshjoin.base.results.retelling import Retelling
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD
from tests.support.wiped_readers import in_a_storm, reader_at


@known_issue("verify-trusts-a-wiped-base")
@pytest.mark.parametrize("broken", ["ask", "_next_stand_ins"])
def test_a_base_that_forgets_a_reader_or_makes_it_no_stand_ins_is_faulted(broken, monkeypatch):
    monkeypatch.setattr(Retelling, broken, lambda *_, **__: ())
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD), 340)
    mesh.run_to(500).fault("wipe", 0, for_s=10)
    mesh.run_to(520)
    assert not reader.catch_up().has_each_window_once()
    promised(not mesh.verdict().ok, "a reader lacks windows, and the run passes")
