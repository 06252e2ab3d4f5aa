"""Says the same of all the windows of an outage, so that the base soon comes to the present.

After a night, tens of thousands are owed, and each takes milliseconds to judge and to answer. But nearly all
are blank: the base has no reading and no batch of them, and knows the same of each source throughout. A
statement rests on nothing else, and an answer only on its statement. So those of one blank window hold for
the version's next, for as long as nothing in the evidence tells them apart.
See journal/decisions/long-outage.md.
"""

from dataclasses import replace
from typing import NamedTuple

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.results.completeness import Standing, Window
from meshjoin.base.results.publisher import Likeness, Statement
from meshjoin.planner.placement import keyed_blocks
from meshjoin.query.algebra import fields
from meshjoin.query.model import Time


class _Model(NamedTuple):
    statement: Statement
    until_ms: int  # the ledger was blank up to this when the statement was made
    severed: bytes  # which gave the causes


class Blanks:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._models: dict[Entry, _Model] = {}
        self._blank = -1, 0, 0  # a version of the news, and a span in which its ledger is blank

    def note(self, window: Window, statement: Statement, standing: Standing) -> Statement:
        """Of a window that has just been judged. Returns the one to publish."""
        entry, until_ms = window.entry, self._blank_until_ms(window)
        has_leavers = any(window.start_ms < each.at_ms for each in entry.retired)
        if until_ms < window.end_ms or has_leavers or statement.gaps or _may_rest_on_its_time(window):
            return statement
        # A source is named more readily once it has been unheard for a whole deadline.
        unheard_ms = self._evidence.last_word_ms + entry.deployment.settings.deadline_ms
        until_ms = int(unheard_ms[unheard_ms > window.end_ms].min(initial=until_ms + 1)) - 1
        statement = replace(statement, likeness=Likeness())
        self._models[entry] = _Model(statement, until_ms, standing.severed.tobytes())
        return statement

    def has_model(self, window: Window, standing: Standing) -> bool:
        return (
            (model := self._models.get(window.entry)) is not None
            and model.statement.start_ms <= window.start_ms
            and model.severed == standing.severed.tobytes()
            and window.end_ms <= min(model.until_ms, self._blank_until_ms(window))
        )

    def serves_next(self, entry: Entry) -> bool:
        """Most likely: the version's first window that has no report."""
        model = self._models.get(entry)
        return model is not None and entry.query.windows.end_of(entry.next_start_ms) <= model.until_ms

    def statement(self, window: Window) -> Statement:
        """It must have a model."""
        return replace(self._models[window.entry].statement, start_ms=window.start_ms)

    def forget(self) -> None:
        self._models.clear()

    def _blank_until_ms(self, window: Window) -> int:
        evidence, entry, start_ms = self._evidence, window.entry, window.start_ms
        keys = keyed_blocks(entry.plan_id, entry.query)
        if entry.is_long or evidence.version_for(entry, start_ms, window.end_ms) is not entry:
            return start_ms
        if any(evidence.has_batches(key, start_ms, window.end_ms) for key in keys):
            return start_ms
        version, from_ms, until_ms = self._blank
        if version != evidence.news.version or not from_ms <= start_ms < max(until_ms, from_ms + 1):
            self._blank = evidence.news.version, start_ms, evidence.ledger.blank_until_ms(start_ms)
        return self._blank[2]


def _may_rest_on_its_time(window: Window) -> bool:
    """A condition on `ts` can settle a pair in one window, and not in the next. That is of no matter only
    where none is settled, and the window stays open, to be judged by itself."""
    assert window.verdict
    for join, pairs in zip(window.entry.joins, window.verdict.unsettled, strict=True):
        used = (field for condition in (*join.block.own, join.block.joint) for field in fields(condition))
        is_all_open = window.needs and len(pairs.left if pairs else ()) == len(join.left)
        if any(isinstance(field, Time) for field in used) and not is_all_open:
            return True
    return False
