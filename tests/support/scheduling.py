"""The scheduler among the base's real parts, with a radio that only notes what it is given."""

import numpy as np

from meshjoin.base.health.batteries import Batteries
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.needs import NOTHING_LACKING, Lacking, Rechecks
from meshjoin.base.repair.scheduler import Scheduler
from meshjoin.base.round import HUSH_MS, Event, Round
from meshjoin.gateway.radio import Radio
from meshjoin.net.ports import Outbox
from meshjoin.wire.sets import members
from tests.base.crowd import COLUMNS, DEPLOYMENT, SIZE, WORKLOAD, monitor, needs
from tests.support.control import controller_of, replanned
from tests.support.mesh import FLASH_FLOOD
from tests.support.offline import Offline

END_S, ROUND_S, WAVE_S = 330, 30, 4


class NotingRadio(Radio):
    def __init__(self):
        super().__init__(DEPLOYMENT.settings, bytes(16), Outbox(), 0, 1, b"", lambda: None)
        self.orders, self.called, self.segments = [], [], []

    def send(self, now_ms, node, dispatch, gateway):
        branches = [(node, dispatch.branch)]
        for node, branch in branches:
            branches += branch.onward.items()
            self.orders += [(now_ms / 1000, node, branch.order)] * (branch.order is not None)

    def flood(self, now_ms, flood, segments=()):
        self.segments += segments
        named = (WORKLOAD.index_by_number[members(segment.sources)].tolist() for segment in segments)
        self.called += [(now_ms / 1000, index) for indexes in named for index in indexes]


class Station:
    """The scheduler among the base's real parts, as the round ends at END_S. The tree has been laid."""

    def __init__(self, folder, query=FLASH_FLOOD):
        offline = Offline(folder, COLUMNS, query)
        self.controller, self.radio = controller_of(offline), NotingRadio()
        replanned(offline, self.controller)
        self.controller.reconciler.note_sent(0, dict(self.controller.reconciler.owed))
        self.controller.statistics.spoke_ms[:] = 30_000  # so the mesh has had the query plan
        self.round, self.downlink = Round(self.radio.timing, SIZE), Downlink(DEPLOYMENT)
        calls = Calls(
            WORKLOAD, self.round, self.controller, watching := monitor(), self.radio, self.downlink.sizes
        )
        self.scheduler = Scheduler(
            WORKLOAD, self.round, self.controller, watching, Batteries(DEPLOYMENT, None), self.downlink,
            calls, Rechecks(SIZE, 1000 * END_S), self.radio,
        )  # fmt: skip
        self.now_ms, self.lacking, self.backlog = 1000 * END_S, NOTHING_LACKING, {}
        self.wave_s, self.due, self.called_ms = WAVE_S, [], None
        self.scheduler.step(self.now_ms - 1, NOTHING_LACKING, dict, None)

    def lack(self, indexes, end_s=END_S, deadline_s=END_S + 60, span_s=ROUND_S):
        urgent = needs(indexes, 1000 * (end_s - span_s), 1000 * end_s)
        self.lacking = Lacking(urgent, urgent, 1000 * deadline_s, {})

    def run_to(self, until_s, each_step=lambda: None):
        round_ = self.round
        for self.now_ms in range(self.now_ms, round(1000 * until_s), 200):  # noqa: B020
            if self.now_ms >= round_.next_end_ms:
                round_.begin(self.now_ms, 1000 * ROUND_S, np.isin(np.arange(SIZE), self.due))
                self.downlink.begin_round()
                self.scheduler.monitor.begin_round(self.now_ms, np.zeros(SIZE, bool))
            if self.now_ms >= round_.end_ms + 1000 * self.wave_s:
                round_.apply(Event.WAVE_IS_IN)
            if self.now_ms >= round_.next_end_ms - HUSH_MS:
                round_.apply(Event.END_IS_NEAR)
            self.downlink.expire(self.now_ms)
            each_step()
            self.scheduler.step(self.now_ms, self.lacking, lambda: self.backlog, self.called_ms)
        self.now_ms = round(1000 * until_s)
        return self

    def requests(self, start_ms=None):
        """When each was sent, and to whom."""
        asked = ((at_s, node, order.request) for at_s, node, order in self.radio.orders if order.request)
        return [(at_s, node) for at_s, node, request in asked if start_ms in (None, request.start_ms)]

    def parents(self):
        return [(at_s, node) for at_s, node, order in self.radio.orders if order.parent is not None]
