"""Whatever an operator and the base's disk do, and in whatever order, the record fits a simple model.

The real base runs a mesh of one gauge and one probe, in a storm that never ends, so that every pair of
readings in a window is a row. The model knows only the rules in docs/api.md. A client follows all along,
and remembers what it was told, even after the store has forgotten it.
"""

import sqlite3
from collections import defaultdict
from contextlib import ExitStack, closing
from copy import deepcopy
from dataclasses import dataclass
from itertools import product
from math import inf

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from meshjoin.base.catalog import NoSuchQuery
from meshjoin.store.errors import StoreError
from meshjoin.store.store import CatalogCopy
from tests.support.copies import lose_every_copy
from tests.support.disk import Disk
from tests.support.mesh import STORM, WARMUP_S, line_of, query

INSTALL_S, DEADLINE_S, SETTLE_S = 120, 60, 700
STEPS, LONGEST_WAIT_S = 25, 200
MISTAKE = (0, 0)

names = st.sampled_from(["flood", "other"])
shapes = st.sampled_from([(30, 30), (600, 600), (60, 30), (20, 20), MISTAKE])  # size and advance, in seconds
waits_s = st.sampled_from([1, 7, 45, LONGEST_WAIT_S])


def text(name, shape):
    return query(name).replace("TUMBLING (SIZE 30", "HOPPING (SIZE {} SECONDS, ADVANCE BY {}".format(*shape))


@dataclass
class Term:
    """One admitted text of a name."""

    shape: tuple[int, int]
    first_start_s: int
    state: str = "running"
    starts_before_s: float = inf  # the first window of a later text
    ends_by_s: float = inf

    def windows(self, until_s):
        size_s, advance_s = self.shape
        starts_s = range(self.first_start_s, int(min(until_s, self.ends_by_s)) - size_s + 1, advance_s)
        return [(start_s, start_s + size_s) for start_s in starts_s if start_s < self.starts_before_s]


class Operator(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.stack = ExitStack()
        self.disk = self.stack.enter_context(Disk().mounted())
        self.mesh = line_of("base", "rain", "soil", seconds=STEPS * LONGEST_WAIT_S + 2 * SETTLE_S)
        self.mesh.running(until_s=0).measure(**STORM)
        self.mesh.simulation.world.base.note_changes = CatalogCopy  # this operator keeps no copy to put back
        self.terms = defaultdict(list)  # the model: by name, oldest first
        self.backup = b"", deepcopy(self.terms), []  # to restore this one is a wipe
        self.kept = []  # the reports that the store must still hold
        self.last_number, self.texts_by_id = 0, {}  # what the client remembers

    @initialize(wait_s=st.sampled_from([0, 305]))
    def start(self, wait_s):
        self.submit("flood", (30, 30), replace=False)
        self.wait(wait_s)

    @rule(name=names, shape=shapes, replace=st.booleans())
    def submit(self, name, shape, replace):
        current = self.terms[name][-1] if self.state_of(name) == "running" else None
        is_repeat = current is not None and current.shape == shape
        is_held = self.state_of(name) == "paused" and self.terms[name][-1].shape != shape
        is_new = not is_repeat and shape != MISTAKE and (replace or not (current or is_held))
        if decision := self.ask("submit", text(name, shape), replace=replace):
            assert decision.admitted == (is_repeat or is_new)
            if is_new:
                self.admit(name, shape)

    @rule(name=names, shapes=st.lists(shapes, min_size=2, max_size=3))
    def replace_in_haste(self, name, shapes):
        for shape in shapes:
            self.submit(name, shape, replace=True)

    @rule(name=names, verb=st.sampled_from(["pause", "drop"]))
    def end(self, name, verb):
        is_allowed = self.state_of(name) in ("running", "paused", *["dropped"] * (verb == "drop"))
        if self.ask(verb, name, is_allowed=is_allowed):
            for term in self.terms[name]:
                term.ends_by_s = min(term.ends_by_s, self.mesh.now_s)
            self.terms[name][-1].state = "paused" if verb == "pause" else "dropped"

    @rule(name=names)
    def resume(self, name):
        state = self.state_of(name)
        if decision := self.ask("resume", name, is_allowed=state in ("running", "paused")):
            assert decision.admitted
            if state == "paused":
                self.admit(name, self.terms[name][-1].shape)

    @rule(wait_s=waits_s)
    def wait(self, wait_s):
        self.mesh.run_to(self.mesh.now_s + wait_s)

    @rule(after_commits=st.integers(0, 4))
    def fill_the_disk(self, after_commits):
        self.disk.fill(after_commits)

    @rule(after_commits=st.integers(0, 6))
    def run_out_of_room_for_a_while(self, after_commits):
        self.fill_the_disk(after_commits)
        self.wait(LONGEST_WAIT_S)
        self.make_room()

    @rule(name=names, shape=shapes, verb=st.sampled_from(["replace", "pause", "drop", "resume"]))
    def fail_and_try_again(self, name, shape, verb):
        for set_the_disk in (self.disk.fill, self.disk.make_room):
            set_the_disk()
            if verb == "replace":
                self.submit(name, shape, replace=True)
            elif verb == "resume":
                self.resume(name)
            else:
                self.end(name, verb)

    @rule()
    def make_room(self):
        self.disk.make_room()

    @rule(down_s=waits_s)
    def kill(self, down_s):
        self.make_room()  # or the store could not even be opened
        self.mesh.fault("crash", 0, for_s=down_s)
        self.wait(down_s)

    @precondition(lambda self: self.kept)
    @rule()
    def back_up(self):
        path = self.mesh.folder.with_name("backup")
        with closing(sqlite3.connect(self.store_path)) as store, closing(sqlite3.connect(path)) as copy:
            store.backup(copy)
        self.backup = path.read_bytes(), deepcopy(self.terms), self.kept

    @rule(down_s=waits_s)
    def restore(self, down_s):
        self.make_room()
        self.mesh.fault("crash", 0, for_s=down_s)
        self.mesh.run_until(lambda: self.mesh.simulation.base is None)
        lose_every_copy(self.mesh.folder)
        data, terms, self.kept = self.backup
        self.store_path.write_bytes(data)
        self.terms = deepcopy(terms)
        self.wait(down_s)
        assert f"started at {int(self.mesh.now_s):,} s" in self.mesh.archive.notices()[-1].text

    @invariant()
    def the_store_holds_what_was_confirmed_and_nothing_else(self):
        records = [record for record in self.mesh.archive.queries() if record.admitted]
        for name, terms in self.terms.items():
            named = [record for record in records if record.name == name]
            assert [record.sql for record in named] == [text(name, term.shape) for term in terms]
            assert [record.state for record in named[-1:]] == [term.state for term in terms[-1:]]

    @invariant()
    def no_number_ever_means_two_things(self):
        for record in self.mesh.archive.queries():
            submission = record.sql, record.submitted_ms
            assert self.texts_by_id.setdefault(record.id, submission) == submission
        reports = self.mesh.reports()
        assert reports[: len(self.kept)] == self.kept
        for report in reports[len(self.kept) :]:
            assert self.last_number < report.report < 2**53
            self.last_number = report.report
        assert [report.follows for report in reports] == [0, *(report.report for report in reports)][:-1]
        self.kept = reports

    def teardown(self):
        with self.stack:
            self.make_room()
            self.wait(SETTLE_S)
            self.no_number_ever_means_two_things()
            self.check_windows()

    def check_windows(self):
        """Each owed window is reported once and in order, no other is, and each ends with all its rows."""
        now_s, archive = self.mesh.now_s, self.mesh.archive
        for name, terms in self.terms.items():
            ids = [record.id for record in archive.queries() if record.admitted and record.name == name]
            for query_id, term in zip(ids, terms, strict=True):
                firsts = [r for r in self.kept if r.query_id == query_id and r.revision == 0]
                reported = [(r.window_start // 1000, r.window_end // 1000) for r in firsts]
                assert reported == term.windows(now_s)[: len(reported)]
                assert len(reported) >= len(term.windows(now_s - DEADLINE_S))
                for first in firsts:
                    self.check_rows(archive.revisions(first))

    def check_rows(self, revisions):
        last, motes = revisions[-1], self.mesh.simulation.world.motes
        assert [report.revision for report in revisions] == list(range(len(revisions)))
        assert [report.status for report in revisions] == ["incomplete"] * last.revision + ["complete"]
        sampled = (motes[node].sensor.trace.ts for node in (1, 2))
        truth = product(*(ts[(ts >= last.window_start) & (ts < last.window_end)].tolist() for ts in sampled))
        rows = [row for report in revisions for row in self.mesh.archive.rows(report).to_pylist()]
        assert sorted((row["rain_ts"], row["soil_ts"]) for row in rows) == sorted(truth)

    @property
    def store_path(self):
        return self.mesh.simulation.store_path

    def state_of(self, name):
        return self.terms[name][-1].state if self.terms[name] else None

    def ask(self, verb, argument, is_allowed=True, **options):
        """The base's answer, or True if it has none. False if the change was not made."""
        refusals = self.disk.refusals
        try:
            answer = getattr(self.mesh.base.catalog_api, verb)(
                self.mesh.simulation.now_ms, argument, **options
            )
        except StoreError:
            assert self.disk.refusals > refusals
            return False
        except NoSuchQuery:
            assert not is_allowed
            return False
        assert is_allowed
        return answer or True

    def admit(self, name, shape):
        advance_s = shape[1]
        first_start_s = int(-(-max(WARMUP_S, self.mesh.now_s + INSTALL_S) // advance_s) * advance_s)
        for earlier in self.terms[name]:
            earlier.starts_before_s = min(earlier.starts_before_s, first_start_s)
        self.terms[name].append(Term(shape, first_start_s))


TestOperator = Operator.TestCase
TestOperator.settings = settings(
    max_examples=20,
    stateful_step_count=STEPS,
    deadline=None,
    derandomize=True,
    suppress_health_check=list(HealthCheck),
)
