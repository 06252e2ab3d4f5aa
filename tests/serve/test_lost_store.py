"""What was confirmed through the API is back after the base has lost its store."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace

import pytest

from meshjoin.base.program import Base
from meshjoin.emulator.board import MESHJOIN
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.serve.access import LOOPBACK, Access, reserve_port
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, Unreachable
from meshjoin.station.loop import Service
from tests.base.disk import Disk
from tests.serve.meshes import SPEED, VirtualMesh, dry_basin, eventually, flood

OVER = """CREATE QUERY over AS SELECT count(*) AS n FROM rain r, limits l WHERE r.mm > l.mm AND l.place = 0
WINDOW TUMBLING (SIZE 30 SECONDS)"""


def limits(mm):
    """Longer than one datagram."""
    return "place,mm\n" + "".join(f"{place},{mm}\n" for place in range(200))


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_table_its_query_and_a_pause_are_repeated(live, kind):
    with live.client() as client:
        client.load_table("limits", limits(-1.5))
        client.submit(OVER)
        version = client.load_table("limits", limits(100.5)).version
        client.pause("flood")
        before = client.table("limits")
        with suppress(Unreachable):  # the base may be gone before it answers
            client.inject(kind, [0], 10)

        def is_restored():
            with suppress(ApiError, Unreachable):
                table = client.table("limits")
                states = {query.name: query.state for query in client.queries()}
                is_newest = table.version > version and table.rows == before.rows
                return is_newest and states == {"flood": "paused", "over": "running"}

        eventually(is_restored)


@pytest.mark.slow
def test_nothing_overtakes_the_repeated_changes_while_they_wait_for_room(tmp_path):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh, mesh.client() as client:
        mesh.advance(700)
        client.submit(flood("second"))
        mesh.advance(5)
        disk.fill()
        mesh.strike_base("rollback", for_s=5)
        assert mesh.http("GET", "/api/v1/queries").status_code == 507
        disk.make_room()
        assert client.drop("second").state == "dropped"
        mesh.advance(60)
        assert {query.name: query.state for query in client.queries()} == {
            "flood": "running",
            "second": "dropped",
        }


class SlowToCatchUp(Base):
    """After a restart, an API that did not wait would have seconds in which to answer."""

    def submit(self, now_ms, *arguments):
        time.sleep(2 if now_ms else 0)
        return super().submit(now_ms, *arguments)


@pytest.mark.slow
def test_the_first_answer_after_a_wipe_shows_every_query(tmp_path):
    scenario, software = dry_basin(tmp_path / "scenario"), replace(MESHJOIN, base=f"{__name__}:SlowToCatchUp")
    with reserve_port(LOOPBACK, 0) as port, ThreadPoolExecutor(1) as pool:
        access = Access.new(*port.getsockname())
        service = Service(
            "meshjoin.station.service:serve",
            {"access": access, "origin": None, "broker": None, "finds_start": False},
        )
        live = LiveRun(scenario, tmp_path / "run", Options(SPEED, service=service, software=software))

        def names(client):
            with suppress(Unreachable):
                return {query.name: query.query_id for query in client.queries()} or {"none": 0}

        def operate():
            try:
                with Client(access.url, access.operator_token) as client:
                    eventually(lambda: "flood" in (names(client) or ()))
                    client.submit(flood("second"))
                    before = names(client)
                    with suppress(Unreachable):
                        client.inject("wipe", [0], 10)
                    return eventually(lambda: (now := names(client)) != before and now)
            finally:
                live.stop()

        first_answer = pool.submit(operate)
        live.run()
    assert first_answer.result().keys() == {"flood", "second"}
