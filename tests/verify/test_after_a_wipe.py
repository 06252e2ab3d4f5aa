"""The verifier holds a wiped base to what its readers lack."""

from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.base.results.retelling import Retelling
from meshjoin.verify.verdict import verify
from tests.support.mesh import FLASH_FLOOD, TOTAL
from tests.support.wiped_readers import in_a_storm, reader_at


@pytest.mark.parametrize("broken", ["ask", "_next_stand_ins"])
def test_a_base_that_forgets_a_reader_or_makes_it_no_stand_ins_is_faulted(broken, monkeypatch):
    monkeypatch.setattr(Retelling, broken, lambda *_, **__: ())
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD), 340)
    mesh.run_to(500).fault("wipe", 0, for_s=10)
    mesh.run_to(520)
    assert not reader.catch_up().has_each_window_once()
    assert "never made again" in str(mesh.verdict().violations)


def test_so_is_one_that_forgets_after_a_second_wipe_a_stand_in_that_lacked_a_source(monkeypatch):
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD, seconds=1_500), 290)
    mesh.run_to(500).fault("wipe", 0, for_s=10)
    mesh.run_to(700).fault("sleep", 3, for_s=300)
    mesh.run_to(760)
    assert reader.catch_up().got[1].causes == ["unreachable"]
    monkeypatch.setattr(Retelling, "_want", lambda *_: None)
    mesh.fault("wipe", 0, for_s=10)
    mesh.run_to(1_200)
    reader.catch_up()
    assert "window to 300 s: never made again" in str(mesh.verdict().violations)


@pytest.mark.parametrize("name", ["flash_flood", "total"])
def test_the_rows_of_stand_ins_are_judged(name):
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD, TOTAL), 340)
    mesh.run_to(500).fault("wipe", 0, for_s=10)
    mesh.run_to(520)
    reader.catch_up()
    mesh.keeps_every_promise()
    world = mesh.simulation.world
    measured = replace(mesh.scenario, readings={node: world.motes[node].sensor.trace for node in (2, 3)})
    rows = pq.read_table(path := mesh.folder / f"stand-ins/rows/{name}.parquet")
    for wrong, complaint in (rows.slice(1), "lacking"), (pa.concat_tables([rows, rows]), "false or repeated"):
        pq.write_table(wrong, path)
        assert complaint in str(verify(measured, mesh.folder, world.outages).violations)
