"""A threshold has one home: whichever editor changes it, the text and the rule go together."""

import pytest
from playwright.sync_api import expect

from meshjoin.serve.errors import ApiError
from tests.support.browser import browsing, press
from tests.support.served import WARMUP_S

TEXT = """CREATE QUERY heavy AS
SELECT node, max("mm") AS "highest_mm"
FROM "rain"
WHERE "mm" >= {}
GROUP BY node
WINDOW TUMBLING (SIZE 1 MINUTES)"""
RULE = {"place": ["node"], "value": "highest_mm"}


@pytest.fixture
def page(mesh):
    with browsing(mesh) as page:
        yield page


def opened(page, mesh, client, level, **rule):
    mesh.advance(WARMUP_S)
    client.set_alarm("heavy", sql=TEXT.format(level), **RULE, **rule)
    page.goto(mesh.access.console_url)
    page.locator("button.query", has_text="heavy").click()
    press(page, "Alarm")


def saved(client):
    [rule] = client.alarm_rules()
    return client.query("heavy").sql, rule.thresholds, rule.clear_at


def test_lower_levels_lower_the_texts_filter(page, mesh, client):
    opened(page, mesh, client, 5, thresholds={"advisory": 10}, clear_at=5)
    page.get_by_label("Advisory at").fill("3")
    page.get_by_label("Clears at").fill("2")
    press(page, "Save the alarm")
    expect(page.get_by_role("button", name="Save the alarm")).to_be_disabled()
    assert saved(client) == (TEXT.format(2), {"advisory": 3}, 2)


@pytest.mark.parametrize("level", [6, 15])
def test_another_filter_moves_the_rules_threshold(page, mesh, client, level):
    opened(page, mesh, client, 10, thresholds={"advisory": 10, "severe": 50})
    press(page, "Change its threshold or text")
    page.get_by_label("SQL").fill(TEXT.format(level))
    expect(page.get_by_text(f"It will be advisory from {level}.")).to_be_visible()
    press(page, "Replace")
    expect(page.get_by_role("form", name="Alarm")).to_contain_text(f">= {level}")
    assert saved(client) == (TEXT.format(level), {"advisory": level, "severe": 50}, None)


def test_a_client_that_changes_only_one_of_them_is_refused_or_warned(mesh, client):
    mesh.advance(WARMUP_S)
    client.set_alarm("heavy", sql=TEXT.format(10), **RULE, thresholds={"advisory": 10})
    for more in {}, {"at_once": False}, {"sql": TEXT.format(10)}:
        with pytest.raises(ApiError, match="as far as 3, and the query has none below 10"):
            client.set_alarm("heavy", **RULE, thresholds={"advisory": 3}, **more)
    with pytest.raises(ApiError, match="another text since you read it"):
        client.set_alarm("heavy", sql=TEXT.format(3), version="0", **RULE, thresholds={"advisory": 3})
    assert saved(client) == (TEXT.format(10), {"advisory": 10}, None)
    assert "still raises an alarm only from 10" in client.replace("heavy", TEXT.format(6)).warning
