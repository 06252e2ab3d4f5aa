"""Turns a deployment into the first of several bases, and makes the other machines' folders.

Those hold no store and no member's data, so a copy of one may be kept for a machine that loses its disk.
"""

import re
import shutil
from collections.abc import Sequence
from contextlib import closing
from ipaddress import IPv4Address
from pathlib import Path

from cryptography import x509

from meshjoin import disk
from meshjoin.folder_lock import FolderLock
from meshjoin.scenario.kept import KEPT_NAME
from meshjoin.scenario.rows import read_text
from meshjoin.serve.access import ACCESS_NAME, LOOPBACK
from meshjoin.service import folder as names
from meshjoin.service.config import Config
from meshjoin.service.credentials import make_certificate
from meshjoin.service.folder import Folder
from meshjoin.service.restored import take_up_backup
from meshjoin.service.shared_records import share_records
from meshjoin.standby.log import Head
from meshjoin.standby.member import Member
from meshjoin.standby.roster import BASES_NAME, CERTIFICATE_NAME, KEY_NAME, ROSTER_NAME, Machine, Roster
from meshjoin.store import migrations

MACHINES = "abc"
_SAME_EVERYWHERE = "deployment", "gateways", names.KEY_NAME, KEPT_NAME, ACCESS_NAME
_HOST = re.compile(r"[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?")


def on_three_machines(config: Config, hosts: Sequence[str], bases: int, first_port: int) -> list[Machine]:
    """Raises ValueError."""
    hosts = [host.lower() for host in hosts]
    if len(hosts) != len(set(hosts)) or len(hosts) != len(MACHINES) or not all(map(_HOST.fullmatch, hosts)):
        raise ValueError("give the names or IPv4 addresses of three different machines, with no ports")
    https, api_port = config.https, config.api.port
    return [
        Machine(
            name=name,
            host=host,
            listen="0.0.0.0",
            etcd_port=first_port,
            peer_port=first_port + 1,
            copy_port=first_port + 2,
            gateway_port=config.gateways.port,
            api_port=api_port,
            api_url=f"https://{host}:{https.port if https else first_port + 3}",
            has_base=index < bases,
        )
        for index, (name, host) in enumerate(zip(MACHINES, hosts, strict=True))
    ]


def on_one_machine(config: Config, bases: int, ports: Sequence[int]) -> list[Machine]:
    """It takes 13 ports."""
    free = iter([config.api.port, config.gateways.port, *ports])
    return [
        Machine(
            name=name,
            host=LOOPBACK,
            listen=LOOPBACK,
            api_port=(api_port := next(free)),
            api_url=f"http://{LOOPBACK}:{api_port}",
            gateway_port=next(free),
            etcd_port=next(free),
            peer_port=next(free),
            copy_port=next(free),
            has_base=index < bases,
        )
        for index, name in enumerate(MACHINES)
    ]


def found(folder: Folder, machines: Sequence[Machine]) -> None:
    """The folder becomes the first machine's. The others' are made in its `bases`. All or nothing."""
    home, draft = folder.path / BASES_NAME, folder.path.absolute() / f"{BASES_NAME}{disk.DRAFT_SUFFIX}"
    if folder.roster:
        raise FileExistsError(
            f"{folder.path} is one of several bases already. To begin anew, move {home} away"
        )
    if folder.config.clock != "wall":
        raise OSError(f"{folder.path} has an emulated clock, which would race ahead during a failover")
    with closing(FolderLock(folder.path)), closing(folder.open_store()) as store:
        shutil.rmtree(draft, ignore_errors=True)
        draft.mkdir(mode=0o700)
        try:
            hosts = dict.fromkeys([LOOPBACK, *(each.host for each in machines)])
            certificate = make_certificate(draft / KEY_NAME, [_general_name(host) for host in hosts])
            disk.put(draft / CERTIFICATE_NAME, certificate.encode())
            roster = Roster(home=draft, name=machines[0].name, machines=tuple(machines))
            take_up_backup(store, folder)  # which needs files that the other machines lack
            share_records(folder, store)
            store.note_lost(f"this deployment now has {len(roster.bases)} bases")
            cluster = Member(roster).found(Head(*store.position, migrations.SCHEMA_VERSION))
            roster = roster.model_copy(update={"cluster": cluster})
            disk.put(draft / ROSTER_NAME, roster.as_toml().encode())
            for each in roster.others:
                make_folder(folder, roster, each.name, draft / each.name)
        except BaseException:
            shutil.rmtree(draft)
            raise
        draft.rename(home)
        disk.sync(folder.path)


def make_folder(folder: Folder, roster: Roster, name: str, path: Path) -> None:
    """For that machine, from any other's."""
    if path.exists() and any(path.iterdir()):
        raise FileExistsError(f"{path} already exists: choose a new folder, or an empty one")
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    (home := path / BASES_NAME).mkdir(mode=0o700)
    for each in _SAME_EVERYWHERE:
        (shutil.copytree if (folder.path / each).is_dir() else shutil.copy)(folder.path / each, path / each)
    for each in KEY_NAME, CERTIFICATE_NAME:
        shutil.copy(roster.home / each, home)
    disk.put(home / ROSTER_NAME, roster.model_copy(update={"name": name}).as_toml().encode())
    disk.sync(*path.rglob("*"))
    disk.put(path / names.CONFIG_NAME, read_text(folder.path / names.CONFIG_NAME).encode())


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(IPv4Address(host))
    except ValueError:
        return x509.DNSName(host)
