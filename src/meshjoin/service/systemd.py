"""The unit that keeps a deployment's base running, and what the base tells systemd."""

import getpass
import json
import os
import re
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

from meshjoin import disk

WATCHDOG_S = 120  # several times the longest round that has been seen, at 400 queries
FEED_EVERY_S = 1.0
ETCD_UNIT_NAME, PORT_UNIT_NAME = "meshjoin-etcd.service", "meshjoin-port.service"
_WORD = r'"(?:[^"\\]|\\.)*"'
_COMMAND = re.compile(
    rf'{_WORD} "-P" "-m" "meshjoin\.cli\.main" (?:"serve"(?: "--hold-port")?|"standby" "etcd") {_WORD}'
)
_ONLINE = "Wants=network-online.target time-sync.target\nAfter=network-online.target time-sync.target"
_MOUNTS = re.compile("^RequiresMountsFor=.*", re.MULTILINE)


def unit_for(folder: Path, name: str, commit_log: Path | None = None) -> str:
    """For this user and this interpreter. Only the base is signalled: it ends its own processes.

    A start has no limit, since it may have to rebuild a season's store."""
    watched = f"Type=notify\nTimeoutStartSec=infinity\nWatchdogSec={WATCHDOG_S}"
    return _unit(f"base for {_quoted(name)}", ["serve"], watched, folder, commit_log)


def etcd_unit_for(folder: Path) -> str:
    return _unit("member of etcd", ["standby", "etcd"], "Type=exec", folder, None)


def port_unit_for(folder: Path) -> str:
    """It waits for no network, and no user can log in or be run by cron until it has the port."""
    first = "Before=systemd-user-sessions.service cron.service meshjoin.service"
    return _unit("holder of the API's port", ["serve", "--hold-port"], "Type=notify", folder, None, first)


def _unit(
    what: str, command: list[str], kind: str, folder: Path, commit_log: Path | None, order: str = _ONLINE
) -> str:
    words = [sys.executable, "-P", "-m", "meshjoin.cli.main", *command, folder.resolve()]
    return f"""\
[Unit]
Description=meshjoin {what}
{order}
{_mounts(folder, commit_log)}
StartLimitIntervalSec=0

[Service]
{kind}
User={getpass.getuser()}
ExecStart={" ".join(map(_quoted, words)).replace("$", "$$")}
Restart=always
RestartSec=1
KillMode=mixed
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy=multi-user.target
"""


def renew(unit: Path, made: str) -> None:
    """One that exists is only given that text's interpreter and folder. Its owner's other edits stay."""
    if not unit.exists():
        return disk.put(unit, made.encode())
    (command,), (mounts,), before = _COMMAND.findall(made), _MOUNTS.findall(made), unit.read_text()
    if (after := _COMMAND.sub(lambda _: command, before)) != before:
        _rewrite(unit, _MOUNTS.sub(lambda _: mounts, after, count=1))
    return None


def require_mounts(unit: Path, commit_log: Path) -> bool:
    """Has the unit wait for that log's disk. Its owner's other edits stay. Returns whether it has changed."""
    before = unit.read_text() if unit.exists() else ""
    after = _MOUNTS.sub(lambda _: _mounts(unit.parent, commit_log), before, count=1)
    if after != before:
        _rewrite(unit, after)
    return after != before


class Watchdog:
    """Fed by the base's loop, as the other threads would go on answering for one that has hung."""

    def __init__(self) -> None:
        self._address, self._feed_at_s = re.sub("^@", "\0", os.environ.get("NOTIFY_SOCKET", "")), 0.0

    def feed(self) -> None:
        if self._address and (now_s := time.monotonic()) >= self._feed_at_s:
            self._feed_at_s = now_s + FEED_EVERY_S
            with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
                line.sendto(b"READY=1\nWATCHDOG=1", socket.MSG_DONTWAIT, self._address)


def _rewrite(unit: Path, text: str) -> None:
    """It may have been made private, for a password."""
    disk.put(unit, text.encode(), mode=unit.stat().st_mode & 0o777)


def _mounts(*paths: Path | None) -> str:
    return "RequiresMountsFor=" + " ".join(_quoted(path.resolve()) for path in paths if path)


def _quoted(word: object) -> str:
    return json.dumps(str(word), ensure_ascii=False).replace("%", "%%")
