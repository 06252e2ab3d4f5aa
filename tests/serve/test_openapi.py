"""Schemathesis against real processes: whatever it is sent, the API does what its description says."""

import subprocess
import sys
from pathlib import Path

from tests.support.served import DOWNPOUR, eventually

# Half of all requests name things that exist. Faults spare the base, which would take the server down.
CONFIG = """
[dictionaries]
names = { values = ["flood"] }
numbers = { values = [1, 2] }

[parameters]
"query.follow" = false
"path.name" = { dictionary = "names", probability = 0.5 }
"path.number" = { dictionary = "numbers", probability = 0.5 }

# The usual ones, and 412 for an If-Match that has been made up.
[[operations]]
include-operation-id = "drop_query"
checks.positive_data_acceptance.expected-statuses = ["2xx", "3xx", 401, 403, 404, 409, 412, 429, "5xx"]
"""
HOOKS = """
import schemathesis

@schemathesis.hook
def before_call(context, case, kwargs):
    if isinstance(case.body, dict) and isinstance(case.body.get("nodes"), list):
        case.body["nodes"] = [1 if str(node) in ("0", "0.0", "-0.0") else node for node in case.body["nodes"]]
"""


def test_the_api_keeps_to_its_description(live, tmp_path):
    with live.client() as client:
        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        eventually(lambda: len(client.latest(limit=2)) == 2)
    (tmp_path / "schemathesis.toml").write_text('hooks = "hooks.py"\n' + CONFIG)
    (tmp_path / "hooks.py").write_text(HOOKS)
    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{live.access.url}/openapi.json"]
    options = [
        "--checks=all",
        "--max-examples=25",
        "--seed=1",
        "--exclude-operation-id=set_receiver",  # the base would call whatever address was made up
        "--phases=coverage,fuzzing",
        "--request-timeout=120",
    ]
    token = f"--header=Authorization: Bearer {live.access.operator_token}"
    ran = subprocess.run(
        [*command, *options, token], cwd=tmp_path, capture_output=True, text=True, check=False
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    assert live.is_up()
