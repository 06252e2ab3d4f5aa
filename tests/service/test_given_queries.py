"""The queries in a deployment's own queries.sql have no client to be told of a refusal."""

from contextlib import closing

from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from tests.support.commands import meshjoin
from tests.support.deployments import ports, showers


def test_the_base_says_which_it_refuses_and_why(tmp_path, monkeypatch, caplog):
    meshjoin("init", folder := tmp_path / "base", "--scenario", showers(tmp_path / "s", 1).folder, *ports())
    with (folder / "deployment" / "queries.sql").open("a") as texts:
        texts.write("\nCREATE QUERY typo AS SELECT mn FROM rain WINDOW TUMBLING (SIZE 30 SECONDS);\n")
    monkeypatch.setattr("meshjoin.service.loop.DIALLING_MS", 1)
    with closing(Loop(Folder.open(folder))) as loop:
        loop.start()
    (said,) = (message for message in caplog.messages if "queries.sql" in message)
    assert "typo" in said and "refused" in said and "mn" in said
