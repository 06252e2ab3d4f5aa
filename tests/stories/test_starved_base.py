"""A base whose work on a window takes as much of the mesh's time as if it were starved, or its mesh vast."""

from collections import Counter
from dataclasses import replace

import pytest

from meshjoin.base import program
from meshjoin.base.results.completeness import CompletenessCheck
from meshjoin.emulator.board import MESHJOIN
from tests.support.mesh import STORM, columns_of, query
from tests.support.wired import Wired

QUERIES, PROBE, DEADLINE_MS = 20, 5, 60_000


class Starved(Wired):
    each_ms = worked_ms = busy_until_ms = longest_turn_ms = 0

    def start_base(self, now_ms, beliefs=b""):
        super().start_base(now_ms, beliefs)
        self.base.turn.clock, self.base.step = lambda: self.worked_ms / 1000, self._step

    def _step(self, now_ms):
        if now_ms >= self.busy_until_ms:
            before_ms = self.worked_ms
            program.Base.step(self.base, now_ms)
            self.busy_until_ms = now_ms + self.worked_ms - before_ms
            self.longest_turn_ms = max(self.longest_turn_ms, self.worked_ms - before_ms)

    def _go_on(self, now_ms):
        due_ms, self.base.step_at_ms = self.base.step_at_ms, max(self.base.step_at_ms, self.busy_until_ms)
        super()._go_on(now_ms)
        self.base.step_at_ms = due_ms


@pytest.fixture
def mesh(monkeypatch):
    mesh = columns_of("base", "relay relay", "rain soil soil", seconds=1_500)
    mesh.with_software(replace(MESHJOIN, base=f"{__name__}:Starved"))
    mesh.running(*(query(f"pairs_{number}", "r.node, s.ts") for number in range(QUERIES))).measure(**STORM)

    def paid_for(work):
        def paying(*arguments):
            mesh.base.worked_ms += mesh.base.each_ms
            return work(*arguments)

        return paying

    for name in ("find_needs", "statement"):
        monkeypatch.setattr(CompletenessCheck, name, paid_for(getattr(CompletenessCheck, name)))
    return mesh.run_to(295)


def test_windows_that_take_seconds_to_publish_together_are_all_on_time(mesh):
    mesh.base.each_ms = 50
    mesh.run_to(415).base.cut()
    mesh.run_to(700).base.plug_in(700_000)
    firsts = [report for report in mesh.run_to(900).reports() if not report.revision]
    assert max(report.reported_at - report.window_end for report in firsts) <= DEADLINE_MS
    assert sum(report.window_end <= 840_000 for report in firsts) == 20 * QUERIES
    assert mesh.base.longest_turn_ms <= 1_000


def test_hundreds_of_revisions_make_no_first_report_late(mesh):
    mesh.fault("partition", PROBE, for_s=600)
    mesh.run_to(700).base.each_ms = 120
    mesh.keeps_every_promise()
    assert sum(report.revision > 0 for report in mesh.reports()) >= 20 * QUERIES


def test_with_thrice_the_work_that_it_can_do_every_query_goes_on_and_all_catch_up_afterwards(mesh):
    mesh.fault("partition", PROBE, for_s=200)
    mesh.base.each_ms = 2_250
    lately = Counter(each.query for each in mesh.run_to(900).reports() if each.reported_at > 600_000)
    assert len(lately) == QUERIES and min(lately.values()) >= 2
    assert mesh.base.longest_turn_ms <= 6 * mesh.base.each_ms  # so no standby would take over
    mesh.base.each_ms = 10
    last = {(each.query, each.window_end): each for each in mesh.run_to(1_080).reports()}
    assert len(last) == 27 * QUERIES and not any(each.missing for each in last.values())
    assert {violation.promise for violation in mesh.verdict().violations} == {"on time"}
