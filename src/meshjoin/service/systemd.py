"""The unit that keeps a deployment's base running."""

import getpass
import json
import sys
from pathlib import Path


def unit_for(folder: Path, name: str) -> str:
    """For this user and this interpreter. Only the base is signalled: it ends its own processes."""
    command = " ".join(
        map(_quoted, [sys.executable, "-P", "-m", "meshjoin.cli.main", "serve", folder.resolve()])
    )
    return f"""\
[Unit]
Description=meshjoin base for {_quoted(name)}
Wants=network-online.target time-sync.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
User={getpass.getuser()}
ExecStart={command}
Restart=always
RestartSec=1
KillMode=mixed
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy=multi-user.target
"""


def _quoted(word: object) -> str:
    return json.dumps(str(word), ensure_ascii=False).replace("%", "%%").replace("$", "$$")
