"""The base's process, given its events by hand: when its service may answer, and when it may confirm."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from meshjoin.base.results.published import Published
from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.emulator.board import MESHJOIN, Firmware
from meshjoin.emulator.processes.base_process import BaseProcess, BaseSetup
from meshjoin.emulator.processes.service import Service
from tests.support.disk import Disk
from tests.support.mesh import FLASH_FLOOD, deployment_of
from tests.support.served import eventually

DEPLOYMENT = deployment_of("base", "soil", "rain")
KEY = bytes(16)


def base_at(path):
    return closing(BaseWithRadio(DEPLOYMENT, KEY, path, "auto", 0, 1, durable=False))


@pytest.mark.parametrize("is_full", [False, True])
def test_the_service_starts_only_once_the_store_holds_the_changes_that_it_had_lost(
    tmp_path, monkeypatch, is_full
):
    with base_at(tmp_path / "lost.sqlite") as base:
        base.submit(0, FLASH_FLOOD)
    copy = Published(tmp_path / "lost.sqlite", DEPLOYMENT).catalog(0)
    path, shown = tmp_path / "base.sqlite", []
    monkeypatch.setattr(
        BaseProcess, "_start", lambda *_: shown.append(Published(path, DEPLOYMENT).catalog(0))
    )
    firmware = Firmware(MESHJOIN, DEPLOYMENT.settings, KEY, 1, 0)
    process = BaseProcess(BaseSetup(DEPLOYMENT, firmware, "auto", path, tmp_path, Service("unused"), None))
    with Disk().mounted() as disk:
        process.respond("boot", 10_000, (0, 0))
        if is_full:
            disk.fill()
        process.respond("restore", 10_000, *copy)
        assert shown == []
        process.respond("poll", 10_000)
        assert shown == ([] if is_full else [copy])
        disk.make_room()
        process.respond("step", 30_000)
        process.respond("poll", 30_000)
        process.respond("close", 30_000)
    assert shown == [copy]


def test_a_base_whose_disk_fills_as_it_starts_waits_for_room(tmp_path, monkeypatch):
    firmware, path = Firmware(MESHJOIN, DEPLOYMENT.settings, KEY, 1, 0), tmp_path / "base.sqlite"
    process = BaseProcess(BaseSetup(DEPLOYMENT, firmware, "auto", path, tmp_path, None, None))
    with Disk().mounted() as disk:
        disk.fill()
        monkeypatch.setattr(time, "sleep", lambda _: disk.refusals > 2 and disk.make_room())
        process.respond("boot", 10_000, (0, 0))
        monkeypatch.undo()
        process.respond("close", 10_000)
    assert disk.refusals > 2
    Published(path, DEPLOYMENT).recover(KEY, is_thorough=True)


def test_a_change_is_confirmed_only_once_the_emulator_has_noted_it(tmp_path):
    firmware, path = Firmware(MESHJOIN, DEPLOYMENT.settings, KEY, 1, 0), tmp_path / "base.sqlite"
    process = BaseProcess(BaseSetup(DEPLOYMENT, firmware, "auto", path, tmp_path, None, None))
    process.respond("boot", 0, (0, 0))
    with ThreadPoolExecutor() as service:
        answer = service.submit(
            process.call, lambda base, now_ms: base.catalog_api.submit(now_ms, FLASH_FLOOD)
        )
        requests = eventually(lambda: process.respond("poll", 0)[-1] or answer.done())
        assert not answer.done()
        [(ticket, what, _)] = requests
        process.respond("resolve", 0, ticket, None, None)
        assert what == "note_changes" and answer.result().admitted
    process.respond("close", 0)
