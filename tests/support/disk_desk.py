"""The flood desk's part in the drill of `disk_losses`: acts on an alarm, questions, marks and a webhook.

One gauge is always in alarm, and floods by another rule for a minute in every two. Whatever was confirmed as
saved must be there after each loss, and no flood that the webhook had been told of may be raised again.
"""

import time
from collections import Counter, defaultdict
from itertools import count
from random import Random

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.errors import ApiError, NotFound
from meshjoin.serve.questions import Asking
from tests.support.mesh import summary
from tests.support.receivers import Webhook

SELECT, WINDOW = "SELECT node, max(mm) AS peak FROM rain {} GROUP BY node", "TUMBLING (SIZE 10 SECONDS)"
FILTERS = {"steady": "", "pulse": "WHERE ts % 120000 < 60000"}
QUERIES = tuple(ScheduledQuery(n, summary(n, SELECT.format(f), WINDOW)) for n, f in FILTERS.items())
COPIED_S = 3  # in which a connected gateway has surely heard of an event


class Desk:
    def __init__(self, client):
        self.hook, self.numbers, self.tally = Webhook(), count(1), Counter()
        self.acts, self.questions, self.marks = {}, {}, set()  # that were saved
        self.heard_s, self.sure = {}, set()  # the webhook's alarms; those that the gateways knew at a loss
        self.seen, self.excused = set(), set()  # those heard before the last loss; see `note_blind_start`
        for name in FILTERS:
            client.set_alarm(name, place=["node"], value="peak")
        client.set_receiver("desk", "webhook", self.hook.url, digest_s=0)

    def work(self, client, stop, seed):
        dice = Random(seed)
        with client:
            while not stop.wait(dice.random()):
                self._note_heard()
                try:
                    dice.choice([self._act, self._act, self._ask, self._mark])(client, next(self.numbers))
                except ApiError:
                    self.tally["refused at the desk"] += 1

    def note_loss(self, is_cut):
        if not is_cut:
            self.sure |= {n for n, at_s in self.heard_s.items() if at_s < time.monotonic() - COPIED_S}
        self.heard_s, self.seen = {}, {each["alarm"] for each in self._raised()}

    def note_blind_start(self):
        """The base has run without some gateways' journals: see `cut-off-journal-repeats-a-flood`."""
        self.excused |= {each["alarm"] for each in self._raised()} - self.seen

    def violations(self, client):
        for note, alarm in self.acts.items():
            if note not in {each.note for each in _or_none(client.alarm_history, alarm) or ()}:
                yield f"{note} on alarm {alarm} is lost"
        for number, sql in self.questions.items():
            if getattr(_or_none(client.question, number), "sql", None) != sql:
                yield f"question {number} is lost"
        yield from (f"{note} is lost" for note in self.marks - {each.note for each in client.marks()})
        self.sure |= {number for number in self.seen - self.sure if _or_none(client.alarm_history, number)}
        floods = defaultdict(set)
        for alarm in self._raised():
            floods[alarm["rule"], alarm["since_ms"]].add(alarm["alarm"])
        self.tally["floods"] = len(floods)
        for flood, alarms in floods.items():
            if max(alarms - self.excused, default=0) > min(alarms & self.sure, default=max(alarms)):
                yield f"the flood {flood} was raised again"

    def _raised(self):
        return [
            e["alarm"] for e in self.hook.events if e["change"] == "raised" and e["alarm"]["rule"] in FILTERS
        ]

    def _note_heard(self):
        for alarm in self._raised():
            if alarm["alarm"] not in self.seen:
                self.heard_s.setdefault(alarm["alarm"], time.monotonic())

    def _act(self, client, number):
        for alarm in [each for each in client.alarms() if each.rule == "steady"][:1]:
            [after] = client.shelve(alarm, for_s=3_600 + number, user="ada", note=f"act {number}")
            if after.state == "shelved" and self._is_saved(client, "acts"):
                self.acts[f"act {number}"] = alarm.alarm

    def _ask(self, client, number):
        sql, now_ms = f"SELECT count(*) + {number} AS n FROM rain", client.status().now_ms
        question = client.ask(Asking(sql=sql, from_ms=now_ms - 30_000, to_ms=now_ms - 20_000))
        if self._is_saved(client, "questions"):
            self.questions[question.id] = sql

    def _mark(self, client, number):
        client.mark_bad(4, 10 * number, 10 * number + 5, note=f"mark {number}")
        if self._is_saved(client, "marks"):
            self.marks.add(f"mark {number}")

    def _is_saved(self, client, kind):
        self.tally[f"{'unsaved' if client.unsaved else 'saved'} {kind}"] += 1
        return not client.unsaved


def _or_none(read, number):
    try:
        return read(number)
    except NotFound:
        return None
