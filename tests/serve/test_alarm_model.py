"""Alarms and receivers against a small model of docs/alarms.md, in seeded runs."""

from collections import defaultdict
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from random import Random

import pytest

from meshjoin.serve.errors import Refused
from tests.support.floods import LEVELS, QUIET, UNKNOWN, WINDOW_MS, Floods
from tests.support.receivers import Webhook

STEPS, PLACES = 150, range(3)
RANK = {each: rank for rank, both in enumerate(LEVELS.items()) for each in both}


def window_of(end_ms):
    return end_ms // WINDOW_MS - 2


def floods_in(letters, raise_after, clear_after):
    """Each episode that is owed an alarm: its first and last window, and its worst rank."""
    first = 0
    for episode in letters.split(QUIET * clear_after):
        runs = [run.replace(UNKNOWN, "") for run in episode.split(QUIET)]
        if enough := [at for at, run in enumerate(runs) if len(run) >= raise_after]:
            yield first, first + len(episode) - 1, max(map(RANK.get, "".join(runs[enough[0] :])))
        first += len(episode) + clear_after


def pages_in(events):
    """Each event that calls people, with the window and the rank that it tells them of."""
    ranks = {}
    for event in (each for each in events if each.change in ("raised", "escalated")):
        alarm, rank = event.alarm, RANK[event.alarm.severity]
        if rank == ranks.get(alarm.alarm):
            yield event, window_of(alarm.again_ms or alarm.last_match_ms), RANK[alarm.repeated_severities[-1]]
        else:
            yield event, window_of(alarm.severity_ms), rank
        ranks[alarm.alarm] = rank


@dataclass
class Listener:
    hook: Webhook
    over: set  # the events of alarms that had ended when it was added
    least: list = field(default_factory=list)  # each rank that it has asked for


class Run:
    def __init__(self, mesh, stack, seed):
        self.mesh, self.stack, self.dice = mesh, stack, Random(seed)
        self.raise_after, self.clear_after, self.ruled_from = 1, 2, 0
        self.events, self.listeners, self.hooks = [], {}, []
        self.open_at = defaultdict(set)  # by window: the alarms that were open as it was reported
        self.matched = set()  # each window and place that has ever had a row
        self.ada, self.read, self.last_act, self.answered = mesh.client(), [], None, {}

    def new_window(self):
        weather = self.dice.choice(["..?", "???.", "aaws?", "awsx.?"])
        self.report(len(self.mesh.windows), [self.dice.choice(weather) for _ in PLACES])

    def revise(self):
        """What was unknown may be anything. A provisional row may change, or go."""
        if windows := self.mesh.windows:
            at = self.dice.randrange(max(len(windows) - 12, 0), len(windows))
            self.report(
                at, [it if it == QUIET else self.dice.choice(it * 3 + "..awsx") for it in windows[at]]
            )

    def report(self, window, letters):
        self.open_at[window] |= {each.alarm for each in self.mesh.api.alarms()}
        self.matched |= {(window, place) for place in PLACES if letters[place] in LEVELS}
        self.mesh.report(window, "".join(letters))

    def change_rule(self):
        self.raise_after, self.clear_after = self.dice.randint(1, 3), self.dice.randint(1, 3)
        self.ruled_from = max(len(self.mesh.windows) - 1, 0)
        value = self.dice.choice(["peak", "total"])
        self.mesh.rule(raise_after=self.raise_after, clear_after=self.clear_after, value=value)

    def look(self):
        self.read, self.last_act = self.ada.alarms(), None

    def act(self):
        if self.read and not self.last_act:
            seen, is_shelving = self.dice.choice(self.read), self.dice.random() < 0.5
            verb, more = (self.ada.shelve, {"for_s": 3_600}) if is_shelving else (self.ada.acknowledge, {})
            try:
                verb(seen.alarm, user="ada", **more)
            except Refused:
                assert self.mesh.events() == self.events
                assert seen not in self.mesh.api.alarms() or seen.state == "shelved", "refused for nothing"
                return
            if self.mesh.events() != self.events:
                self.answered[seen.alarm] = RANK[seen.last_severity]
                self.last_act = lambda: verb(seen.alarm, user="ada", **more)

    def repeat(self):
        if self.last_act:
            with suppress(Refused):
                self.last_act()
            assert self.mesh.events() == self.events, "a repeated act took effect"

    def set_receiver(self):
        name, least = self.dice.choice(["duty", "chief"]), self.dice.choice([*LEVELS.values()])
        if name in self.listeners and self.dice.random() < 0.5:
            self.check_receivers()
            self.mesh.api.remove_receiver(name)
            del self.listeners[name]
        if name not in self.listeners:
            still = {each.alarm for each in self.mesh.api.alarms()}
            over = {each.event for each in self.events if each.alarm.alarm not in still}
            self.listeners[name] = Listener(self.stack.enter_context(closing(Webhook())), over)
            self.hooks.append(self.listeners[name].hook)
        self.listeners[name].least.append(RANK[least])
        url = self.listeners[name].hook.url
        self.mesh.api.set_receiver(name, "webhook", url, least_severity=least, rules=["wet"], digest_s=0)

    def break_receiver(self):
        for each in self.listeners.values():
            each.hook.status = self.dice.choice([200, 503])

    def check_alarms(self):
        known, self.events = len(self.events), self.mesh.events()
        for place in PLACES:
            letters = "".join(each[place] for each in self.mesh.windows)
            events = [each for each in self.events if each.alarm.nodes == [self.mesh.gauges[place]]]
            new = [each for each in self.events[known:] if each in events]
            self.check_place(letters, events, new)
            self.check_each_flood_has_a_page(place, letters, events)

    def check_each_flood_has_a_page(self, place, letters, events):
        """One of its own, at its worst. That may be for a row which has since been taken back."""
        ruled = UNKNOWN * self.ruled_from + letters[self.ruled_from :]
        floods = [*floods_in(ruled, self.raise_after, self.clear_after)]
        ever = "".join("a" if (at, place) in self.matched else it for at, it in enumerate(ruled))
        for first, last, _ in floods_in(ever, 1, self.clear_after):
            owed = sorted(worst for _, end, worst in floods if first <= end <= last)
            told = sorted(rank for _, window, rank in pages_in(events) if first <= window <= last)
            while owed:
                assert told and told.pop() >= owed.pop(), (
                    f"no page for a flood in {first} to {last} of {letters}"
                )

    def check_no_page_is_needless(self, known):
        """While the rule stays, and no row is taken back."""
        for place in PLACES:
            letters = "".join(each[place] for each in self.mesh.windows)
            events = [each for each in self.events if each.alarm.nodes == [self.mesh.gauges[place]]]
            floods, pages = [*floods_in(letters, self.raise_after, self.clear_after)], [*pages_in(events)]
            for at, (event, window, rank) in enumerate(pages):
                if event not in self.events[known:]:
                    continue
                [episode] = [
                    range(a, b + 1) for a, b, _ in floods_in(letters, 1, self.clear_after) if a <= window <= b
                ]
                told = [rank for _, window, rank in pages[:at] if window in episode]
                assert told or episode[0] in [first for first, *_ in floods], (
                    f"{window} of {letters} is a shower"
                )
                before = [
                    e.alarm for e in events if e.alarm.alarm == event.alarm.alarm and e.event < event.event
                ]
                answered = before and before[-1].answered_severity
                is_news = rank > max(told, default=-1) or (answered and rank > RANK[answered])
                assert is_news, f"{window} of {letters} was told again"

    def check_place(self, letters, events, new):
        alarms = [*{each.alarm.alarm: each.alarm for each in events}.values()]
        now = {each.alarm: each for each in self.mesh.api.alarms()}
        alarms, opened = (
            [now.get(a.alarm, a) for a in alarms],
            [now[a.alarm] for a in alarms if a.alarm in now],
        )
        is_calm, ruled = letters.endswith(QUIET * self.clear_after), letters[self.ruled_from :]
        assert len(opened) <= (not is_calm)
        assert opened or sum(it in LEVELS for it in ruled[-self.raise_after :]) < self.raise_after
        for first, last, worst in floods_in(
            UNKNOWN * self.ruled_from + ruled, self.raise_after, self.clear_after
        ):
            near = range(first - self.clear_after, last + self.clear_after + 1)
            own = [a for a in alarms if window_of(a.since_ms) <= last and first <= window_of(a.last_match_ms)]
            own += [a for a in alarms if any(a.alarm in self.open_at[at] for at in near)]
            assert any(RANK[a.severity] >= worst for a in own), (
                f"windows {first} to {last} of {letters} went untold"
            )
            begun = [a for a in alarms if max(first, self.ruled_from + 1) <= window_of(a.since_ms) <= last]
            begun = [a for a in begun if letters[window_of(a.since_ms)] != QUIET]
            assert len(begun) <= 1, f"windows {first} to {last} of {letters} were told twice"
        for event in new:
            assert event.change != "cleared" or is_calm
            if event.change in ("raised", "escalated"):
                assert {event.alarm.severity, event.alarm.last_severity} & set(map(LEVELS.get, letters))
        for alarm in opened:
            assert alarm.state == "raised" or RANK[alarm.last_severity] <= self.answered[alarm.alarm]
            assert alarm.value is None or (alarm.value % 3 == 0) == (alarm.measure == "total")

    def check_receivers(self):
        for each in self.listeners.values():
            each.hook.status = 200
        self.mesh.deliver()
        messages = {}
        for message in (message for hook in self.hooks for message in hook.tries):
            assert messages.setdefault(message["id"], message) == message, "an id was used again"
        for each in self.listeners.values():
            taken = [*dict.fromkeys(event["event"] for event in each.hook.events)]
            owed, allowed = (
                {e.event for e in self.events if RANK[e.alarm.severity] >= least} - each.over
                for least in (max(each.least), min(each.least))
            )
            assert owed <= set(taken) <= allowed
            assert [number for number in taken if number in owed] == sorted(owed)


@pytest.mark.parametrize("seed", range(8))
def test_alarms_and_receivers_keep_to_the_manual(tmp_path, monkeypatch, seed):
    with ExitStack() as stack:
        run = Run(mesh := stack.enter_context(closing(Floods(tmp_path, monkeypatch))), stack, seed)
        steps = {
            run.new_window: 25,
            run.revise: 40,
            run.change_rule: 2,
            run.look: 8,
            run.act: 8,
            run.repeat: 5,
        }
        steps |= {run.set_receiver: 4, run.break_receiver: 4, mesh.restart: 1}
        for step in run.dice.choices([*steps], [*steps.values()], k=STEPS):
            step()
            run.check_alarms()
        run.check_receivers()


@pytest.mark.parametrize("seed", range(8))
def test_floods_behind_an_outage_are_each_told_once_in_any_order(tmp_path, monkeypatch, seed):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        run = Run(mesh, None, seed)
        dice, windows = run.dice, range(24)

        def report(window, letters):
            known = len(run.events)
            run.report(window, letters)
            run.check_alarms()
            run.check_no_page_is_needless(known)
            if dice.random() < 0.2:
                run.look()
                run.act()
                run.check_alarms()

        def weather():
            while True:
                yield from dice.choices(dice.choice(["x", "aw", "awsx"]), k=dice.randint(1, 4))
                yield from QUIET * dice.randint(1, 4)

        run.change_rule()
        truth = [letters for _, *letters in zip(windows, *(weather() for _ in PLACES), strict=False)]
        for window in windows:
            report(window, [dice.choice(it + UNKNOWN * (9 if it == QUIET else 1)) for it in truth[window]])
        for window in range(len(windows), len(windows) + 3):
            report(window, [QUIET, QUIET, UNKNOWN])
        for window in dice.choice([windows, windows[::-1], dice.sample(windows, len(windows))]):
            report(window, truth[window])
