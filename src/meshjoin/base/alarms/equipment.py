"""The alarms that every mesh has: for its nodes, sensors, batteries, gateways and receivers.

Only proof of health clears one. A base that has restarted knows nothing yet, and clears none. How long each
thing has been unwell is kept in the store, so no restart, takeover or change of the fleet begins that anew.
The time in which no base was listening does not count, but for the rest of the round in which one ended:
nothing says how long it lived after its last commit.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Match, Site, place_of
from meshjoin.alarms.model import Cell, Change, Rule, Severity
from meshjoin.alarms.register import Cause, Register
from meshjoin.base.alarms.places import site_of
from meshjoin.base.overview import (
    FORECAST_AFTER_MS,
    READING_FRESH_MS,
    SKIPPED_SAMPLES,
    Overview,
    revived_ms,
    sensor_health,
)
from meshjoin.deployment import Deployment
from meshjoin.store.store import Store

SILENT_MS = 300_000  # for a node that has failed a ping: longer than a reboot, or a burst of loss
UNHEARD_MS = 2 * READING_FRESH_MS  # for a source that nobody has needed: two hourly reports
PEER_AWAY_MS = 60_000
JITTER_MS = 1_000  # of a round's check on the wall clock, which must not cost an alarm a whole round
TIMERS, UNHEARD = "alarm timers", "unheard"  # a key of the state, and of the timers that are no rule's
TIMERS_ROUND = "alarm timers round"  # a key of the state: when they were written, and were next to be
SKIPPED = "alarm skipped seconds"  # a key of the state: by node, for how long its sensor has taken no reading
LEAST_DAYS = 14  # to change a battery in, however near the season's end
RECOVERED_SHARE = 1.2  # of the days needed, so that a forecast at the limit does not come and go

SILENT_NODE, DEAD_SENSOR = "mesh.silent_node", "mesh.dead_sensor"
WEAK_BATTERY, LOST_GATEWAY = "mesh.weak_battery", "mesh.lost_gateway"
FAILING_RECEIVER, ONE_DISK = "mesh.failing_receiver", "mesh.one_disk"
LOG_WRAPPING, ARCHIVE_UNWRITABLE = "mesh.log_wrapping", "mesh.archive_unwritable"
RULES = {
    SILENT_NODE: Rule(place=("node",), severity=Severity.ADVISORY),
    DEAD_SENSOR: Rule(place=("node",), severity=Severity.ADVISORY),
    WEAK_BATTERY: Rule(place=("node",), severity=Severity.ADVISORY, value="days_left", worst="lowest"),
    LOST_GATEWAY: Rule(place=("gateway",), severity=Severity.SEVERE),
    FAILING_RECEIVER: Rule(place=("receiver",), severity=Severity.WARNING),
    ONE_DISK: Rule(place=("unsaved",), severity=Severity.WARNING),
    LOG_WRAPPING: Rule(place=("node",), severity=Severity.WARNING),
    ARCHIVE_UNWRITABLE: Rule(place=("archive",), severity=Severity.WARNING),
}

ArchiveHealth = tuple[np.ndarray, np.ndarray, Mapping[str, bool | None]]  # see `Archiver.health`


class Equipment:
    def __init__(
        self, deployment: Deployment, store: Store, register: Register, exercises: Exercises, now_ms: int
    ) -> None:
        self._deployment, self._store, self._register, self._exercises = (
            deployment,
            store,
            register,
            exercises,
        )
        self._listening_ms = max(now_ms, deployment.settings.switched_on_ms)
        self._since_ms: dict[str, dict[str, int]] = defaultdict(dict)  # by timer, and by node or peer
        self._skipped_s: dict[str, int] = store.state(SKIPPED) or {}  # as earlier lives of the base left it
        self._first_blank_ms: dict[str, int] = {}  # of those: where this life's count began
        written_ms, due_ms = store.state(TIMERS_ROUND) or (now_ms, now_ms)
        as_of_ms = min(written_ms + max(now_ms - due_ms, 0), now_ms)
        for timer, ages_s in (store.state(TIMERS) or {}).items():
            self._since_ms[timer] = {name: as_of_ms - 1000 * age_s for name, age_s in ages_s.items()}

    def check(self, overview: Overview, receivers: Mapping[str, bool | None]) -> None:
        """Inside a transaction, once a round."""
        now_ms = overview.now_ms
        self._check_nodes(overview)
        self._check_peers(now_ms, LOST_GATEWAY, {str(node): is_ for node, is_ in overview.gateways_well})
        self._check_peers(now_ms, FAILING_RECEIVER, receivers)
        ages_s = {
            timer: {name: (now_ms - ms) // 1000 for name, ms in since_ms.items()}
            for timer, since_ms in self._since_ms.items()
        }
        self._store.put_state(TIMERS, ages_s)
        self._store.put_state(TIMERS_ROUND, [now_ms, (now_ms // overview.round_ms + 1) * overview.round_ms])

    def check_copies(self, now_ms: int, is_copied: Mapping[str, bool | None]) -> None:
        """Likewise. What is on the base's disk only raises an alarm at once."""
        if is_copied:
            self._check_peers(now_ms, ONE_DISK, is_copied, away_ms=0)

    def check_archive(self, now_ms: int, health: ArchiveHealth) -> None:
        """Likewise."""
        is_wrapping, is_safe, is_writable = health
        self._judge(now_ms, LOG_WRAPPING, is_wrapping, np.full(len(is_safe), now_ms), is_safe * now_ms)
        if is_writable or self._register.of(ARCHIVE_UNWRITABLE):
            self._check_peers(now_ms, ARCHIVE_UNWRITABLE, is_writable, away_ms=0)

    def _check_nodes(self, overview: Overview) -> None:
        now_ms, settings, stations = overview.now_ms, self._deployment.settings, self._deployment.stations
        presence, activity = overview.presence, overview.activity
        tables = [settings.tables.get(station.kind) for station in stations]
        has_battery = np.isin(np.arange(len(stations)), self._deployment.on_battery)

        since_ms, failed_ms = self._silences(overview)
        is_silent = presence.is_unreachable & (now_ms - failed_ms >= SILENT_MS) & has_battery
        is_silent |= np.array([bool(table) for table in tables]) & (now_ms - since_ms >= UNHEARD_MS)
        self._judge(now_ms, SILENT_NODE, is_silent, since_ms, presence.heard_ms)

        is_dead = np.array([each == "no readings" for each in sensor_health(self._deployment, overview)])
        period_ms = np.array([table.period_ms if table else 0 for table in tables])
        is_dead |= (period_ms > 0) & (self._count_skipped(overview, period_ms) >= SKIPPED_SAMPLES * period_ms)
        is_dead &= [not (table and table.tips_only) for table in tables]
        self._judge(now_ms, DEAD_SENSOR, is_dead, activity.blank_ms, revived_ms(activity, period_ms) + 1)

        if now_ms > settings.warmup_ms + FORECAST_AFTER_MS:
            days, needed = overview.gauges.days_left, max(settings.season_left_days(now_ms), LEAST_DAYS)
            well_ms, at_ms = np.where(days > RECOVERED_SHARE * needed, now_ms, -1), np.full(len(days), now_ms)
            self._judge(now_ms, WEAK_BATTERY, (days < needed) & has_battery, at_ms, well_ms, days.round())

    def _count_skipped(self, overview: Overview, period_ms: np.ndarray) -> np.ndarray:
        """By index: the time that is known to have had no reading, with no break but the base's own."""
        activity, stations, index_of = overview.activity, self._deployment.stations, self._deployment.index_of
        from_ms = np.max([activity.sampled_ms, activity.blank_from_ms, overview.presence.up_since_ms], axis=0)
        from_ms = from_ms.clip(self._listening_ms)
        is_blank = (activity.blank_from_ms >= 0) & (revived_ms(activity, period_ms) <= activity.blank_ms)
        skipped_ms = (activity.blank_ms - from_ms).clip(0) * is_blank
        for name, seconds in [*self._skipped_s.items()]:
            at = index_of.get(int(name))
            if at is not None and skipped_ms[at]:
                self._first_blank_ms.setdefault(name, from_ms[at])
            is_gone = at is None or stations[at].is_absent or activity.sampled_ms[at] >= 0
            if is_gone or from_ms[at] > self._first_blank_ms.get(name, from_ms[at]):
                del self._skipped_s[name]
            else:
                skipped_ms[at] += 1000 * seconds
        has_skipped = np.flatnonzero((period_ms > 0) & (skipped_ms > period_ms))  # as no sound one has
        most_ms = SKIPPED_SAMPLES * period_ms
        kept = {
            str(stations[at].node): int(skipped_ms[at]) // 1000
            for at in has_skipped
            if skipped_ms[at] < most_ms[at]
        }
        if kept != (self._store.state(SKIPPED) or {}):
            self._store.put_state(SKIPPED, kept)
        return skipped_ms

    def _silences(self, overview: Overview) -> tuple[np.ndarray, np.ndarray]:
        """By index: since when it has not been heard, and since when it has also been out of reach."""
        now_ms, presence, stations = overview.now_ms, overview.presence, self._deployment.stations
        names, unheard, failed = (
            [str(s.node) for s in stations],
            self._since_ms[UNHEARD],
            self._since_ms[SILENT_NODE],
        )
        since_ms = np.maximum(presence.heard_ms, [unheard.get(name, self._listening_ms) for name in names])
        failed_ms = np.array([failed.get(name, -1) for name in names])
        is_failing = (failed_ms >= since_ms) & (presence.is_doubted | (presence.heard_ms < 0))
        lately_ms = np.maximum(since_ms, now_ms - min(overview.round_ms, PEER_AWAY_MS))
        failed_ms = np.where(is_failing, failed_ms, lately_ms)
        present = [at for at, station in enumerate(stations) if not station.is_absent]
        self._since_ms[UNHEARD] = {names[at]: int(since_ms[at]) for at in present}
        is_failing |= presence.is_unreachable
        self._since_ms[SILENT_NODE] = {names[at]: int(failed_ms[at]) for at in present if is_failing[at]}
        return since_ms, failed_ms

    def _check_peers(
        self, now_ms: int, name: str, is_well: Mapping[str, bool | None], away_ms: int = PEER_AWAY_MS
    ) -> None:
        """Gateways or receivers, by their names. None means that nothing shows yet how it is."""
        alarms, rule, cause, earlier = (
            self._register.of(name),
            RULES[name],
            Cause(now_ms),
            self._since_ms[name],
        )
        self._since_ms[name] = unwell_ms = {
            peer: earlier.get(peer, now_ms)
            for peer, verdict in is_well.items()
            if verdict is False or (verdict is None and peer in earlier)
        }
        for peer, verdict in is_well.items():
            alarm = alarms.pop(place_of([peer]), None)
            if alarm and verdict:
                self._register.change(cause, alarm, Change.CLEARED)
            elif not alarm and verdict is False and now_ms - unwell_ms[peer] > away_ms - JITTER_MS:
                site = Site(f"{rule.place[0]} {peer}", None, [])
                self._begin(now_ms, name, peer, site, Match(rule.severity), unwell_ms[peer])
        for alarm in alarms.values():
            self._register.change(cause, alarm, Change.WITHDRAWN)

    def _begin(self, now_ms: int, name: str, cell: Cell, site: Site, match: Match, since_ms: int) -> None:
        """Receivers and disks are real, whatever the mesh is."""
        is_exercise = name not in (FAILING_RECEIVER, ONE_DISK, ARCHIVE_UNWRITABLE) and self._exercises.touch(
            now_ms - PEER_AWAY_MS // 2, now_ms
        )
        dated = now_ms, match._replace(exercise=is_exercise)
        self._register.begin(
            Cause(now_ms), name, RULES[name], (cell,), site, [dated], since_ms=since_ms, late=False
        )

    def _judge(
        self,
        now_ms: int,
        name: str,
        is_bad: np.ndarray,
        since_ms: np.ndarray,
        well_ms: np.ndarray,
        values: np.ndarray | None = None,
    ) -> None:
        """Arrays are by index. `well_ms` is when each was last known to be in order."""
        deployment, rule, cause = self._deployment, RULES[name], Cause(now_ms)
        alarms = {deployment.index_of[each.nodes[0]]: each for each in self._register.of(name).values()}
        for at in sorted({*np.flatnonzero(is_bad).tolist(), *alarms}):
            match = Match(rule.severity, None if values is None else float(values[at]))
            alarm = alarms.get(at)
            if deployment.stations[at].is_absent:
                if alarm:
                    self._register.change(cause, alarm, Change.WITHDRAWN)
            elif not alarm:
                node = deployment.stations[at].node
                site = site_of(deployment, {"node": node}, rule.place)
                self._begin(now_ms, name, node, site, match, int(since_ms[at]))
            elif not is_bad[at] and well_ms[at] > alarm.since_ms:
                self._register.change(cause, alarm, Change.CLEARED)
            elif match.value != alarm.value:
                self._register.note_matches(cause, alarm, rule, [(now_ms, match)])
