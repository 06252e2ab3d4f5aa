import json
import subprocess
import sys

import pytest

from tests.cli.test_scenario import meshjoin
from tests.serve.meshes import live_mesh


@pytest.mark.slow
def test_a_user_is_added_acts_under_her_own_name_and_is_shut_out_again(tmp_path, monkeypatch):
    with live_mesh(tmp_path) as mesh:
        monkeypatch.setenv("MESHJOIN_RUN", str(mesh.run))
        add = [sys.executable, "-m", "meshjoin.cli.main", "user", "add", "asha", "--password"]
        subprocess.run(add, input=b"the river is rising\n", check=True)
        credentials = {"name": "asha", "password": "the river is rising"}
        assert mesh.http("POST", "/api/v1/session", "", json=credentials).status_code == 201
        assert [meshjoin("user", *each).returncode for each in (("add", "asha"), ("change", "ash"))] == [2, 2]
        monkeypatch.setenv(
            "MESHJOIN_TOKEN", meshjoin("token", "new", "asha", "--label=laptop").stdout.strip()
        )

        def as_asha(action):
            return meshjoin("query", action, "flood", "--run", mesh.access.url)

        assert "read-only" in as_asha("pause").stderr
        meshjoin("user", "change", "asha", "--role=operator")
        assert as_asha("pause").returncode == 0
        [laptop] = [
            t for t in json.loads(meshjoin("token", "list", "--json").stdout) if t["label"] == "laptop"
        ]
        meshjoin("token", "revoke", laptop["id"])
        assert "valid token" in as_asha("resume").stderr

        _, signed_in, paused = (
            line.split()[2:] for line in meshjoin("audit", "--user=asha").stdout.splitlines()
        )
        assert signed_in == ["asha", "127.0.0.1", "signed", "in"]
        assert paused == ["asha", "127.0.0.1", "POST", "/api/v1/queries/flood/pause", "200"]
        assert meshjoin("user", "remove", "asha").returncode == 0
        assert all("asha" in meshjoin(subject, "list").stdout for subject in ("user", "token"))
