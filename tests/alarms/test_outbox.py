import threading

import pytest

from meshjoin.alarms.dispatcher import Dispatcher
from meshjoin.alarms.outbox import Outbox
from meshjoin.base.errors import LeaseLost, StoreError
from meshjoin.base.store import Store
from meshjoin.base.store.retention import expire
from tests.alarms.ford import FORD
from tests.serve.meshes import eventually


def news_of(messages):
    return [[(item.place.key["probe"], *item.news) for item in message.alarms] for message in messages]


def test_a_storm_over_three_hundred_places_is_told_at_once_and_then_in_digests(office):
    office.channel(digest_s=300, repeat_s=0)
    messages = []
    for number in range(1, 31):  # a quarter of an hour, with ten more places in each window
        office.flood.report("#", value=number, places=range(10 * number))
        messages += office.sent()
    assert [len(message.alarms) for message in messages] == [10, 100, 100]
    assert messages[0].subject == "SEVERE: Flash flood at Ford 0, Ford 1, Ford 2 and 7 more: raised"
    assert "- Ford 0 (Upper Tarrow): 1 mm; since 22:00:00 UTC on 01 Mar [alarm 1]" in messages[0].text
    assert "- and 80 more: 80 in Upper Tarrow\nClose the ford." in messages[1].text
    assert {item.value for item in messages[1].alarms} == {11}


def test_a_worse_alarm_does_not_wait_for_the_digest(office):
    office.channel()
    office.trickle.report("#", places=[1])
    assert news_of(office.sent()) == [[(1, "raised")]]
    office.trickle.report("#", places=[1, 2])
    assert not office.sent()
    office.flood.report("#")
    [message] = office.sent()
    assert message.subject == "SEVERE: Flash flood at Ford 8: raised (and news of 1 more)"


def test_a_channel_gets_only_what_it_asked_for(office):
    office.channel("pager", min_severity="severe")
    office.channel("workshop", kinds=["health"])
    office.trickle.report("#", places=[1])
    office.flood.report("#")
    assert (news_of(office.sent("pager")), office.sent("workshop")) == ([[(FORD, "raised")]], [])


def test_an_alarm_is_repeated_until_it_is_acknowledged(office):
    office.channel(digest_s=0, repeat_s=120)
    news = [news_of(office.flood.report("#") and office.sent()) for _ in range(9)]
    assert [at for at, told in enumerate(news) if told] == [0, 4, 8]
    assert news[4] == [[(FORD, "reminder")]]
    office.flood.acknowledge(office.flood.now_ms, office.flood.open[FORD,], "asha", "")
    assert "acknowledged by asha" in office.sent()[0].text
    office.flood.report(20 * "#")
    assert not office.sent()


def test_a_new_channel_is_told_what_is_unacknowledged_but_not_the_past(office):
    office.flood.report("#", places=[1]).report("#", places=[2])
    office.save()
    office.channel()
    assert news_of(office.sent()) == [[(2, "reminder")]]


def test_a_receiver_that_was_down_all_night_gets_two_messages_that_tell_everything(office):
    office.channel(digest_s=0)
    for mark in 20 * "#.":
        office.flood.report(mark)
        office.write()
        office.restart()
    first, digest = office.sent()
    assert news_of([first]) == [[(FORD, "raised")]]
    assert sorted(item.news for item in digest.alarms) == [["cleared"], *19 * [["raised", "cleared"]]]
    assert [told.message for told in office.outbox.deliveries_about(1)] == [first.id, digest.id]


def test_news_is_not_lost_if_its_message_cannot_be_stored(office, monkeypatch):
    def fail(*_):
        raise StoreError("the disk is full")

    office.channel()
    office.flood.report("#")
    with monkeypatch.context() as patched, pytest.raises(StoreError):
        patched.setattr(Outbox, "_add", fail)
        office.write()
    assert news_of(office.sent()) == [[(FORD, "raised")]]


def test_a_receiver_that_hangs_delays_no_other(office, webhook, mailbox):
    webhook.answer = lambda: released.wait() and 200
    released, dispatcher = threading.Event(), Dispatcher(office.outbox, lambda: None, lambda *_, **__: None)
    office.channel("a_hook", webhook.url)
    office.channel("mail", mailbox.url)
    office.flood.report("#")
    office.write()
    eventually(lambda: dispatcher.step(0) or "mail" not in office.outbox.failures())
    assert (len(mailbox.messages), webhook.messages) == (1, [])
    released.set()
    eventually(lambda: dispatcher.step(0) or not office.outbox.failures())


def test_a_base_that_has_lost_its_lease_sends_nothing(office, webhook):
    def check_lease():
        raise LeaseLost

    office.channel(url=webhook.url)
    office.outbox.try_channel(0, "duty", "asha")
    with pytest.raises(LeaseLost):
        Dispatcher(office.outbox, check_lease, print).step(0)
    assert not webhook.requests


def test_retention_takes_what_is_over_and_told_but_no_open_alarm_and_no_waiting_message(office, database):
    office.channel(digest_s=0)
    office.flood.report("#", places=[1, 2])
    office.sent()
    office.flood.report("#", places=[2])
    office.write()
    while expire(Store(database, durable=False, now_ms=0), before_ms=10**9, needed_from_ms=10**9):
        pass
    assert [event.alarm.key for event in office.records.events()] == [(2,)]
    assert [alarm.key for alarm in office.records.alarms()] == [(2,)]
    assert [told.delivered_ms for told in office.outbox.deliveries(None, 10)] == [None]
