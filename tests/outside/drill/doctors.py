"""Ways to doctor a drill's record, each of which the checker must notice."""

import copy
from collections.abc import Iterator

from tests.outside.checker import Promise
from tests.outside.drill.checker import DrillCheck, Served
from tests.outside.record import Event, Record


def unnoticed(honest: Record) -> Iterator[str]:
    for doctor, promise in DOCTORS.items():
        doctored = Record(honest.scenario, copy.deepcopy(honest.events), dict(honest.rows))
        doctor(doctored)
        if promise not in DrillCheck(doctored).breaches:
            yield doctor.__name__.replace("_", " ")


def _desk(record: Record) -> Event:
    return record.events["desk"][0]


def _an_alarm(record: Record, state: str) -> Event:
    return next(a for a in _desk(record)["alarms"] if (a["rule"], a["state"]) == ("flags", state))


def come_back_a_minute_later(record: Record) -> None:
    *_, last = (pulse for pulse in record.events["pulse"] if pulse["is_up"])
    last["since_s"] += 60


def forget_a_revocation(record: Record) -> None:
    _desk(record)["opens"] = dict.fromkeys(_desk(record)["opens"], 200)


def lose_the_audit_log(record: Record) -> None:
    del _desk(record)["audit"][100:]


def lose_an_alarm(record: Record) -> None:
    _desk(record)["alarms"].remove(_an_alarm(record, "cleared"))


def raise_an_alarm_at_the_base(record: Record) -> None:
    _an_alarm(record, "cleared")["place"]["key"]["probe"] = 0


def clear_an_alarm_whose_probe_is_missing(record: Record) -> None:
    alarm = _an_alarm(record, "cleared")
    for report in record.reports:
        if (report["query"], report["window_start_ms"]) == ("flags", alarm["last_window_ms"]):
            report["missing"].append({"node": alarm["place"]["key"]["probe"], "cause": "late"})


def forget_the_acknowledgements(record: Record) -> None:
    for alarm in _desk(record)["alarms"]:
        alarm["acknowledged_by"] = None


def stream_an_event_twice(record: Record) -> None:
    record.events["alarm"].insert(0, record.events["alarm"][0])


def never_deliver_a_message(record: Record) -> None:
    first = record.events["webhook"][0]["message"]
    record.events["webhook"][:] = [got for got in record.events["webhook"] if got["message"] != first]


def deliver_a_message_under_a_second_id(record: Record) -> None:
    message = record.events["webhook"][0]["message"] | {"id": "another"}
    record.events["webhook"].append({"message": message, "is_accepted": True, "at_s": 0})


def export_more_rows_than_were_reported(record: Record) -> None:
    for report in record.reports:
        report["total_rows"] = min(report["total_rows"], 1)


def double_the_pairs_of_a_hopping_window(record: Record) -> None:
    report = next(r for r in record.reports if r["query"] == "sliding_totals" and r["rows"])
    record.rows[report["report"]] = [
        (c, 2 * pairs, *rest) for c, pairs, *rest in record.rows[report["report"]]
    ]


DOCTORS = {
    come_back_a_minute_later: Served.TAKEOVER,
    forget_a_revocation: Served.ACCOUNTS,
    lose_the_audit_log: Served.ACCOUNTS,
    lose_an_alarm: Served.NO_ALARM_LOST,
    raise_an_alarm_at_the_base: Served.NO_ALARM_FALSE,
    clear_an_alarm_whose_probe_is_missing: Served.NEVER_ON_SILENCE,
    forget_the_acknowledgements: Served.ALARMS_KEPT,
    stream_an_event_twice: Served.ALARMS_KEPT,
    never_deliver_a_message: Served.DELIVERED,
    deliver_a_message_under_a_second_id: Served.DELIVERED,
    export_more_rows_than_were_reported: Served.EXPORTS,
    double_the_pairs_of_a_hopping_window: Promise.EXACT,
}
