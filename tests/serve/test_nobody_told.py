"""`meshjoin status` needs the operator while a receiver or the broker is not being told."""

from contextlib import closing

import pytest
from typer.testing import CliRunner

from meshjoin.cli.main import app
from meshjoin.serve.access import LOOPBACK
from meshjoin.serve.broker import Broker
from meshjoin.serve.mqtt import Publisher
from tests.support.floods import Floods
from tests.support.receivers import Webhook, reserved_port
from tests.support.served import WARMUP_S, VirtualMesh, eventually


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


@pytest.fixture
def hook():
    with closing(Webhook()) as hook:
        yield hook


def meshjoin(mesh, *words, **options):
    env = {"MESHJOIN_RUN": mesh.access.url, "MESHJOIN_TOKEN": mesh.access.operator_token}
    return CliRunner().invoke(app, words, env=env, **options)


def warned(mesh, words):
    return any(words in each for each in mesh.client().status().warnings)


def test_a_receiver_that_fails_is_a_warning_until_it_takes_a_message(mesh, hook):
    hook.status = 500
    mesh.api.set_receiver("pager", "webhook", hook.url)
    mesh.live("x")
    eventually(lambda: warned(mesh, "pager"))
    said = meshjoin(mesh, "status")
    assert said.exit_code == 1 and "the receiver pager is not being told of alarms" in said.stdout
    hook.status = 200
    eventually(lambda: not warned(mesh, "pager"))


def test_the_command_refuses_a_rule_that_there_is_not(mesh, hook):
    said = meshjoin(mesh, "receiver", "set", "pager", "webhook", "--rule", "wett", input=hook.url)
    assert said.exit_code and not mesh.api.receivers()
    assert "there is no rule wett" in said.output
    rules = "--rule", "Wet", "--rule", "mesh.silent_node"
    assert meshjoin(mesh, "receiver", "set", "pager", "webhook", *rules, input=hook.url).exit_code == 0


def test_a_receiver_that_waits_for_a_rule_is_a_warning_while_there_is_none(mesh, hook):
    mesh.api.set_receiver("pager", "webhook", hook.url, rules=["WET", "mesh.silent_node", "wett"])
    eventually(lambda: warned(mesh, "the receiver pager is set for wett, and there is no such rule"))
    mesh.api.set_receiver("pager", "webhook", hook.url, rules=["WET", "mesh.silent_node"])
    eventually(lambda: not warned(mesh, "pager"))


def test_so_is_a_broker_that_is_away(tmp_path):
    held, port = reserved_port()
    with held, closing(VirtualMesh(tmp_path, Broker.parse(f"mqtt://{LOOPBACK}:{port}"))) as mesh:
        eventually(lambda: warned(mesh, "the MQTT broker is not connected"))


def test_or_that_refuses_a_report(tmp_path, monkeypatch):
    refusal = ["Not authorized"]
    monkeypatch.setattr(Publisher, "_connect", lambda _: None)
    monkeypatch.setattr(Publisher, "connected", True)
    monkeypatch.setattr(Publisher, "_send", lambda *_: refusal[0])
    with closing(VirtualMesh(tmp_path, Broker.parse(f"mqtt://{LOOPBACK}:1"))) as mesh:
        mesh.advance(WARMUP_S + 100)
        eventually(lambda: warned(mesh, "Not authorized"))
        refusal[0] = None
        eventually(lambda: not warned(mesh, "MQTT"))
