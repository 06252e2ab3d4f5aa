from contextlib import closing
from dataclasses import replace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.serve.alarm_client import AlarmClient
from tests.serve.console.browser import named
from tests.serve.meshes import ORIGIN, WARMUP_S, VirtualMesh, eventually

IN_INDIA = replace(ORIGIN, zone="Asia/Kolkata")  # where it starts at 03:30


@pytest.fixture
def basin(tmp_path):
    """Named, and dry. Its query is an alarm."""
    with (
        closing(VirtualMesh(tmp_path, change=lambda s: replace(named(s), origin=IN_INDIA))) as mesh,
        mesh.client() as client,
    ):
        mesh.alarms = AlarmClient(client)
        mesh.gauges = [station for station in mesh.deployment.stations if station.kind == "rain"]
        mesh.advance(WARMUP_S + 59 + 60)
        mesh.alarms.put_rule("flood", Rule(query="flood", place=["gauge"], value="mm", unit="mm"))
        yield mesh


@pytest.fixture
def storm(basin):
    """From 03:35, for ten minutes, at three gauges. Gives their names, the wettest first."""
    for gauge, mm in zip(basin.gauges, (12, 30, 20), strict=False):
        basin.rain_on(gauge, mm, for_s=600)
    basin.advance(145)
    eventually(lambda: [alarm.value for alarm in basin.alarms.alarms(kind="query")] == [30, 20, 12])
    return [basin.gauges[index].static["name"] for index in (1, 2, 0)]
