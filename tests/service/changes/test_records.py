"""Questions and the audit log outlive the disk, and an answer says if they would not."""

import json
from unittest.mock import patch

import pytest

from meshjoin.base.past.questions import Asked
from meshjoin.gateway import messages as g
from meshjoin.serve.logs import AUDIT_NAME, Audit
from meshjoin.service.changes.saved import ON_ONE_DISK
from tests.support.site_changes import answer_to, hear, load
from tests.support.site_losses import by_a_restore, by_a_snapshot, by_an_empty_start
from tests.support.sites import Gateway, life_of, new_site

LOSSES = pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot, by_an_empty_start])


@pytest.fixture
def gateway():
    return Gateway()


@pytest.fixture
def site(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        hear(life)
    return site


def ask(life, sql="SELECT count(*) AS n FROM rain", to_ms=60_000):
    return life.base.past.ask(life.now_ms, Asked(sql, 0, to_ms), override_energy=True)


def audit(life, **fields):
    log = Audit(life.store_path.parent, lambda line: life.base.store.add_audit(life.now_ms, line))
    assert log.record("asked", **fields)


def filed(site):
    return [json.loads(line)["path"] for line in (site / AUDIT_NAME).read_text().splitlines()]


@LOSSES
def test_a_question_is_answered_again_under_its_number_unless_it_was_cancelled(site, gateway, prepare):
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        wanted, unwanted = ask(life), ask(life, to_ms=30_000)
        life.base.past.cancel(life.now_ms, unwanted.id)
        assert answer_to(life, "POST", f"questions/{unwanted.id}/cancel") is None
    lose()
    with life_of(site, 400, gateway) as life:
        found = [(each.id, each.asked, each.state) for each in life.base.past.recent()]
        assert found == [(wanted.id, wanted.asked, "waiting"), (unwanted.id, unwanted.asked, "cancelled")]


def test_but_never_by_other_tables_than_it_was_asked_with(site, gateway):
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        load(life, 8)
        question = ask(life, "SELECT count(*) AS n FROM rain, limits WHERE mm > most")
        life.at(102)
    lose()
    with life_of(site, 400) as life:
        load(life.at(410), 9)
        life.meet(gateway)
        assert "ask it again" in life.base.past.get(question.id).failure


@pytest.mark.parametrize("path", ["questions", "alarms/acknowledge"])
def test_a_question_or_an_act_says_that_it_is_unsaved_until_a_gateway_has_it(site, gateway, path):
    with life_of(site, 100, gateway) as life:
        assert answer_to(life, "POST", path) is None
        life.cut(gateway)
        ask(life)
        assert answer_to(life, "POST", path) == ON_ONE_DISK
        life.meet(gateway)
        assert answer_to(life, "POST", path) is None


@LOSSES
def test_audit_lines_come_back_into_the_file_at_once_though_no_change_has_followed_them(
    site, gateway, prepare
):
    lose = prepare(site)
    with life_of(site, 100) as life:
        audit(life, path="unsent at a restart", body="x" * 5_000)
    with life_of(site, 200, gateway) as life:
        audit(life.at(202), path="the last")
    lose()
    with life_of(site, 400, gateway):
        assert filed(site) == ["unsent at a restart", "the last"]


@pytest.mark.parametrize(("home", "answer"), [("site/emulator", ON_ONE_DISK), ("field/emulator", None)])
def test_an_emulated_gateway_whose_flash_is_in_the_bases_folder_saves_nothing(site, gateway, home, answer):
    hello, *rest = gateway.greetings(100_000)
    greetings = [hello, g.Housed(bytes((site.parent / home).resolve())), *rest]
    with patch.object(gateway, "greetings", return_value=greetings), life_of(site, 100, gateway) as life:
        load(life, 8)
        assert answer_to(life, "PUT", "tables/limits") == answer
