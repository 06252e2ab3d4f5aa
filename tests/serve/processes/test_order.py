"""A change whose client has given up waiting is never carried out after that client's next one."""

import asyncio
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest
from starlette.responses import Response

from meshjoin.serve.access import Role
from meshjoin.serve.guard import not_active
from meshjoin.serve.parts import in_a_thread
from meshjoin.serve.processes.relay import Passed, Reception, Relay
from tests.support.served import flood


def test_changes_to_one_table_keep_their_order_and_hold_up_no_other():
    made, stop = [], threading.Event()

    async def app(scope, receive, send):
        body = (await receive())["body"]
        while body == b"slow" and b"other" not in made:
            await asyncio.sleep(0.01)
        made.append(body)
        await Response()(scope, receive, send)

    reception = Reception(app, lambda: None, is_open=True)
    running = in_a_thread(lambda: reception.run(stop))
    answers = [
        reception.take(
            Passed({"type": "http", "method": "PUT", "path": f"/api/v1/tables/{name}"}, body, Role.OPERATOR)
        )
        for name, body in [("limits", b"slow"), ("LIMITS", b"next"), ("towns", b"other")]
    ]
    try:
        assert [answer.result(60).status for answer in answers] == [200] * 3
    finally:
        stop.set()
        running.result()
    assert made == [b"other", b"slow", b"next"]


@pytest.mark.parametrize(("method", "path"), [("POST", "queries"), ("PUT", "alarm-rules/flood")])
def test_a_text_that_is_still_being_judged_goes_before_its_drop_and_holds_up_no_other(method, path):
    made, stop, text = [], threading.Event(), json.dumps({"sql": flood("Flood"), "at_once": True}).encode()

    async def app(scope, receive, send):
        body = (await receive())["body"]
        while body == text and b"other" not in made:
            await asyncio.sleep(0.01)
        made.append(body)
        await Response()(scope, receive, send)

    reception = Reception(app, lambda: None, is_open=True)
    running = in_a_thread(lambda: reception.run(stop))
    changes = (method, path, text), ("DELETE", "queries/flood", b"drop"), ("DELETE", "queries/dry", b"other")
    answers = [
        reception.take(Passed({"type": "http", "method": verb, "path": f"/api/v1/{to}"}, body, Role.OPERATOR))
        for verb, to, body in changes
    ]
    try:
        assert [answer.result(60).status for answer in answers] == [200] * 3
    finally:
        stop.set()
        running.result()
    assert made == [b"other", text, b"drop"]


def test_a_change_that_is_turned_away_keeps_its_ticket():
    """It is sent again as it was. With a new ticket each time, the tries would never end."""
    stop, answers = threading.Event(), [not_active("no time"), not_active("no time"), Response()]
    reception = Reception(lambda *call: answers.pop(0)(*call), lambda: None, is_open=True)
    running = in_a_thread(lambda: reception.run(stop))

    def change(ticket):
        scope = {"type": "http", "method": "PUT", "path": "/api/v1/tables/limits"}
        passed = Passed(scope | {"headers": [(b"meshjoin-ticket", ticket)]}, b"", Role.OPERATOR)
        return reception.take(passed).result(60)

    try:
        ticket = dict(change(b"none").headers)[b"meshjoin-ticket"]
        assert [change(ticket).status for _ in range(4)] == [503, 503, 200, 428]
    finally:
        stop.set()
        running.result()


@pytest.mark.parametrize(
    ("later_answer", "statuses"), [(not_active("no time"), [503, 200]), (Response(), [200, 428])]
)
def test_only_a_change_that_is_made_voids_an_earlier_ticket(later_answer, statuses):
    """Or several that are all being turned away would keep giving each other new tickets."""
    stop, may_end, answers = threading.Event(), threading.Event(), [later_answer, Response()]

    async def app(*call):
        await asyncio.to_thread(may_end.wait, 60)
        await answers.pop(0)(*call)

    def change(ticket):
        scope = {"type": "http", "method": "PUT", "path": "/api/v1/tables/limits"}
        return reception.take(Passed(scope | {"headers": [(b"meshjoin-ticket", ticket)]}, b"", Role.OPERATOR))

    reception = Reception(app, lambda: None, is_open=True)
    running = in_a_thread(lambda: reception.run(stop))
    try:
        earlier, later = (dict(change(b"none").result(60).headers)[b"meshjoin-ticket"] for _ in range(2))
        sent = change(later), change(earlier)
        change(b"none").result(60)  # so both have arrived
        may_end.set()
        assert [each.result(60).status for each in sent] == statuses
    finally:
        stop.set()
        running.result()


def test_many_changes_that_are_all_turned_away_are_all_answered():
    stop, tries = threading.Event(), count()
    reception = Reception(not_active("no time"), lambda: None, is_open=True)
    running = in_a_thread(lambda: reception.run(stop))

    async def ask_patiently(passed):
        """As one of several bases does."""
        for _ in range(5):
            if not (answer := await asyncio.wrap_future(reception.take(passed))).is_turned_away:
                break
        return answer

    def change(_):
        scope = {"type": "http", "method": "PUT", "path": "/api/v1/tables/limits", "headers": []}
        relay, passed = Relay(None, ask_patiently, None), Passed(scope, b"", Role.OPERATOR)
        return asyncio.run(relay._change(passed, lambda: next(tries) >= 5)).status  # one ticket each

    try:
        with ThreadPoolExecutor(5) as clients:
            assert list(clients.map(change, range(5))) == [503] * 5
    finally:
        stop.set()
        running.result()
