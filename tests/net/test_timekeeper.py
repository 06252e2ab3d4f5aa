"""How a node asks for the time, and which answers it believes."""

from random import Random

from meshjoin.net.timekeeper import Timekeeper, pulse_us
from meshjoin.net.trust import ANSWERS_AT_ONCE
from meshjoin.wire import time_frames as t
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.keyring import Key
from tests.support.mesh import line_of

SETTINGS = line_of("base", "rain").drifting(40).deployment.settings
KEY, OTHER_KEY, TRUE_US = Key(0, bytes(range(16))), Key(0, bytes(16)), 7_000_000_000


class Keeper:
    def __init__(self, node, key=KEY, seed=0):
        self.sent = []
        self.keeper = Timekeeper(node, SETTINGS, node == 0, [key], Random(seed), self.sent.append)

    def asks(self):
        """Returns its next question, and the tick at which that ends."""
        self.sent.clear()
        while not [frame for frame in self.sent if isinstance(t.read(frame), t.When)]:
            self.keeper.on_timer(ticks_us := self.keeper.wake_at_us)
        self.keeper.on_sent(ticks_us + 60_000, self.sent[-1])
        return self.sent[-1], ticks_us + 60_000

    def answers(self, frame, ticks_us):
        self.sent.clear()
        self.keeper.on_frame(ticks_us, frame)
        self.keeper.on_timer(ticks_us + (1_000_000 if self.keeper._owed else 0))
        return next((frame for frame in self.sent if isinstance(t.read(frame), t.Now)), None)


def with_time(node, source, source_us=TRUE_US):
    asker = Keeper(node)
    question, asked_us = asker.asks()
    asker.keeper.on_frame(asked_us + 500_000, source.answers(question, source_us))
    return asker, asked_us


def test_the_time_is_that_of_the_end_of_the_question_however_long_the_answer_waits():
    asker, asked_us = with_time(1, Keeper(0))
    assert asker.keeper.reckoning.time_at(asked_us) == TRUE_US


def test_an_answer_that_is_recorded_altered_late_or_under_another_key_is_not_believed():
    gateway, asker = Keeper(0), Keeper(1)
    recorded = gateway.answers(Keeper(1, seed=9).asks()[0], TRUE_US)
    question, asked_us = asker.asks()
    answer = gateway.answers(question, TRUE_US)
    stranger = t.write_now(OTHER_KEY, 0, BROADCAST, t.read(answer), t.read(question).challenge)
    for frame in (
        recorded,
        answer._replace(payload=b"\1" + answer.payload[1:]),
        answer._replace(src=2),
        stranger,
    ):
        asker.keeper.on_frame(asked_us + 1, frame)
    asker.keeper.on_frame(asked_us + 3_000_000, answer)
    assert asker.keeper.reckoning is None
    asker.keeper.on_frame(asked_us + 2, answer)
    assert asker.keeper.reckoning


def test_a_question_under_another_key_is_left_to_the_layers_above():
    gateway = Keeper(0)
    assert not gateway.keeper.on_frame(TRUE_US, Keeper(1, key=OTHER_KEY).asks()[0])
    assert gateway.keeper.wake_at_us > 2 * TRUE_US


def test_later_answers_give_the_rate():
    asker, first_us = with_time(1, gateway := Keeper(0))
    for _ in range(2):
        question, asked_us = asker.asks()
        assert question.dst == 0
        true_us = TRUE_US + round((asked_us - first_us) * (1 + 30e-6))
        asker.keeper.on_frame(asked_us + 1, gateway.answers(question, true_us))
    assert abs(asker.keeper.reckoning.rate_ppb - 30_000) < 100


def test_a_node_whose_source_has_gone_calls_and_is_not_answered_with_its_own_time():
    near, near_us = with_time(1, Keeper(0))
    far, far_us = with_time(2, near, near_us + 1_000_000)
    while (asked := near.asks())[0].dst != BROADCAST:
        pass
    assert far.answers(asked[0], far_us + asked[1] - near_us) is None
    assert asked[1] - near_us < pulse_us(SETTINGS) + 60_000_000


def test_recorded_questions_cannot_be_played_without_end():
    node, ticks_us = with_time(1, Keeper(0))
    questions = [t.write_when(KEY, 2, t.When(n.to_bytes(8), 1), False) for n in range(50)]
    assert [bool(node.answers(questions[0], ticks_us + n)) for n in range(3)] == [True, False, False]
    answers = [node.answers(questions[n % 50], ticks_us + 1_000_000 * n) for n in range(1_000)]
    assert sum(map(bool, answers)) <= ANSWERS_AT_ONCE + 9
