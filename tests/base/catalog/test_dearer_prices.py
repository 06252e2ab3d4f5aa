"""A query that an earlier release priced lower runs on, and holds up no change that leaves it no dearer."""

import pytest

from meshjoin.base.catalog import budget
from meshjoin.base.fleet_change import propose
from meshjoin.deployment import Lookup
from meshjoin.serve.fleet_edits import Edits
from tests.support.mesh import line_of, summary


@pytest.fixture
def base(monkeypatch):
    base = (mesh := line_of("base", "rain", "rain", "soil").running()).base
    base.catalog_api.load_table(300_000, "levels", Lookup(("most",), ((5,),)))
    select = "SELECT median(mm * saturation) FROM rain, soil, levels WHERE mm > most"
    assert base.catalog_api.submit(300_000, summary("q", select)).admitted
    monkeypatch.setattr(budget, "WINDOW_BYTES", 1)
    yield mesh.base


def test_its_table_can_be_changed_but_not_made_dearer(base):
    assert base.catalog_api.load_table(310_000, "levels", Lookup(("most",), ((4,),))).reason is None
    assert "memory" in base.catalog_api.load_table(320_000, "levels", Lookup(("most",), ((4,), (3,)))).reason


def test_a_node_that_it_reads_can_be_retired(base):
    (edits := Edits(base.deployment, 310_000)).retire(2)
    assert propose(base, 310_000, edits.lookup).objection() is None
