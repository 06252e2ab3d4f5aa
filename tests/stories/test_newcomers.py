"""A gauge has logged for a while when it is added. What its log loses of that afterwards is a gap."""

from dataclasses import replace

import pytest

from meshjoin.base.results.published import Published
from meshjoin.deployment import Hardware
from meshjoin.emulator.board import MESHJOIN
from meshjoin.net.dissemination import plan_area_bytes
from meshjoin.node.log import record_bytes
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

NEW, FLASH_BYTES = 3, 2_400  # the log lasts 1,500 s
SELECTS = {
    "total": "SELECT node, count(*) FROM rain GROUP BY 1",
    "join": f"SELECT r.node, count(*), sum(mm * saturation) {NEAR} GROUP BY 1",
}


@pytest.mark.parametrize("select", SELECTS.values(), ids=SELECTS)
@pytest.mark.parametrize("loss", ["wrap", "damage", None])
def test_what_it_loses_before_it_is_asked_is_stated(select, loss):
    flash_bytes = FLASH_BYTES if loss == "wrap" else 4 * FLASH_BYTES
    mesh = columns_of("base", "soil rain rain", seconds=2_880, hardware=Hardware(flash_bytes=flash_bytes))
    mesh.switched_on_late(NEW, at_s=650).with_software(
        replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast")
    )
    mesh.running(summary("q", select, "TUMBLING (SIZE 10 MINUTES)"), strategy="path").measure(**STORM)
    mesh.run_to(800).fault("crash", NEW, for_s=20)
    mesh.run_to(900).fault("partition", NEW, for_s=1_330)
    new = mesh.deployment.stations[NEW]
    change(mesh.run_to(1_000), lambda fleet: fleet.add(NEW, new.kind, (new.x, new.y)))
    if loss == "damage":
        size = record_bytes(mesh.deployment.settings.tables["rain"])
        mesh.simulation.world.motes[NEW].device._chip.write(
            plan_area_bytes(flash_bytes) + 5 * size, b"Z" * size
        )
    archive = Published(mesh.simulation.store_path, mesh.run_to(3_000).base.deployment)
    *_, report = (each for each in archive.reports(limit=100) if each.window_start == 600_000)
    assert (report.missing, report.causes) == (([NEW], ["hole"]) if loss else ([], []))
    assert all(gap.end_ms < 1_000_000 for gap in report.gaps) and bool(report.gaps) == bool(loss)
