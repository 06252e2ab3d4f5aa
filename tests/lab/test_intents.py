"""The judge that knows each rule's meaning passes the alarms, and catches each way of spoiling them."""

import pytest

from meshjoin.alarms.judge import Judge
from meshjoin.base.alarms import clearing, examination
from meshjoin.lab.intents import run_intent_seed


@pytest.mark.parametrize("seed", range(1, 7))
def test_no_alarm_clears_falsely_is_missed_or_stays_open(seed):
    outcome = run_intent_seed(seed)
    assert outcome.ok and outcome.windows, outcome.problems


@pytest.mark.parametrize(
    "spoilt, complaint",
    [
        ((examination, "hidden", lambda *_: ()), "false all-clear"),
        ((clearing, "calm_end", lambda *_: None), "open for good"),
        ((Judge, "_weigh", lambda *_, **__: None), "missed flood"),
    ],
    ids=["no trials", "never clears", "never raises"],
)
def test_the_judge_catches_alarms_that_are_spoilt(monkeypatch, spoilt, complaint):
    monkeypatch.setattr(*spoilt)
    assert complaint in "\n".join(run_intent_seed(4).problems)
