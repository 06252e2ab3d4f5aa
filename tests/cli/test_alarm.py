from contextlib import closing

import pytest

from tests.alarms.receivers import Webhook
from tests.cli.test_scenario import meshjoin
from tests.serve.meshes import DOWNPOUR, eventually, live_mesh


@pytest.mark.slow
def test_an_operator_defines_an_alarm_is_told_of_it_and_acknowledges_it(tmp_path, monkeypatch):
    with closing(Webhook()) as webhook, live_mesh(tmp_path) as mesh, mesh.client() as client:
        monkeypatch.setenv("MESHJOIN_RUN", str(mesh.run))
        monkeypatch.setenv("MESHJOIN_CHANNEL_URL", webhook.url)
        misspelt = meshjoin("alarm", "define", "flood", "--place=guage")
        assert (misspelt.returncode, "did you mean gauge" in misspelt.stderr) == (1, True)
        assert meshjoin("alarm", "define", "flood", "--place=gauge", "--value=mm").returncode == 0
        assert meshjoin("channel", "set", "duty").returncode == 0
        assert meshjoin("channel", "test", "duty").stdout.startswith("Delivered")

        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        worst = eventually(lambda: webhook.messages[1:])[0]["alarms"][0]
        _, line, *_ = meshjoin("alarm", "list").stdout.splitlines()
        assert all(part in line for part in (worst["place"]["name"], "25 mm", "2026-03-01T22:", "active"))
        assert meshjoin("alarm", "acknowledge", "--rule=flood", "--note=crew sent").returncode == 0
        history = meshjoin("alarm", "show", str(worst["id"])).stdout
        assert "acknowledged, by administrator, crew sent" in history and "to duty, delivered" in history

        webhook.answer = lambda: 503
        assert meshjoin("channel", "test", "duty").returncode == 1
        assert "FAILING: it answered 503" in meshjoin("channel", "list").stdout
        assert meshjoin("alarm", "delete", "flood").returncode == 0
        assert "withdrawn" in meshjoin("alarm", "list", "--all").stdout
