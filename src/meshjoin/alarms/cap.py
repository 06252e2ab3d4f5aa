"""Alarms as messages of the Common Alerting Protocol 1.2, and an Atom feed of the current ones.

An alarm is an Alert when it is raised. Each later message about it refers to all the earlier ones: an Update
when it becomes unknown, is known again or clears, and a Cancel if it is withdrawn. A message is made from one
event, so it never changes. Alarms about the mesh's own health are no hazard, and are left out.
"""

import re
from collections.abc import Callable, Sequence
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from sqlalchemy import func, select

from meshjoin.alarms import wording
from meshjoin.alarms.model import Event, worst_first
from meshjoin.alarms.records import IS_OPEN, Records
from meshjoin.base.store.schema.alarms import alarms, events
from meshjoin.scenario.model import Origin

CAP = "urn:oasis:names:tc:emergency:cap:1.2"
ATOM = "http://www.w3.org/2005/Atom"
ENDED_KEPT_MS = 3_600_000  # in the feed, so that a reader that polls it sees the all-clear
LEAST_RADIUS_M = 200  # a single station stands for the ground about it
MESSAGE_TYPES = {
    "raised": "Alert",
    "unknown": "Update",
    "known": "Update",
    "cleared": "Update",
    "withdrawn": "Cancel",
}
NOT_IN_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


class Cap:
    def __init__(self, records: Records, origin: Origin, sender: str, name: str, is_exercise: bool) -> None:
        self._records, self._origin, self._name, self._is_exercise = records, origin, name, is_exercise
        self._sender = f"meshjoin-{sender}"

    def alert(self, number: int) -> bytes | None:
        """None if that event is no CAP message."""
        event = self._records.event(number)
        if not event or event.alarm.kind != "query" or event.type not in MESSAGE_TYPES:
            return None
        earlier = [
            e for e in self._records.history(event.alarm.id) if e.event < number and e.type in MESSAGE_TYPES
        ]
        alert = Element("alert", xmlns=CAP)
        _fill(
            alert,
            identifier=self._identifier(event),
            sender=self._sender,
            sent=self._time(event.at_ms),
            status="Exercise" if self._is_exercise else "Actual",
            msgType=MESSAGE_TYPES[event.type],
            scope="Restricted",
            restriction="Raised by sensors, for the staff and partners of the authority that runs them.",
            note=event.note,
            references=" ".join(
                f"{self._sender},{self._identifier(e)},{self._time(e.at_ms)}" for e in earlier
            ),
            incidents=f"{self._sender}-a{event.alarm.id}",
        )
        self._add_info(alert, event)
        return _document(alert)

    def feed(self, now_ms: int, own_url: str, url_of: Callable[[int], str]) -> bytes:
        """The newest message about each alarm that is open, or has only just ended."""
        current = self._current(now_ms)
        feed = Element("feed", xmlns=ATOM)
        updated_ms = max((event.at_ms for event in current), default=now_ms)
        _fill(
            feed,
            id=f"urn:{self._sender}:alarms",
            title=f"Alarms of {self._name}",
            updated=self._time(updated_ms),
        )
        _fill(SubElement(feed, "author"), name=self._name)
        SubElement(feed, "link", rel="self", href=own_url)
        for event in current:
            entry = SubElement(feed, "entry")
            _fill(
                entry,
                id=f"urn:{self._sender}:{event.event}",
                title=_headline(event),
                updated=self._time(event.at_ms),
            )
            _fill(entry, summary=wording.describe(event.alarm, self._origin))
            SubElement(entry, "link", rel="alternate", type="application/cap+xml", href=url_of(event.event))
        return _document(feed)

    def _current(self, now_ms: int) -> Sequence[Event]:
        is_recent = IS_OPEN | (alarms.c.ended_ms >= now_ms - ENDED_KEPT_MS)
        shown = select(alarms.c.id).where(alarms.c.kind == "query", is_recent)
        last = select(func.max(events.c.event)).where(
            events.c.alarm.in_(shown), events.c.type.in_(MESSAGE_TYPES)
        )
        found = self._records.events(events.c.event.in_(last.group_by(events.c.alarm)))
        return sorted(found, key=lambda event: (not event.alarm.is_open, worst_first(event.alarm)))

    def _add_info(self, alert: Element, event: Event) -> None:
        alarm, place, info = event.alarm, event.alarm.place, SubElement(alert, "info")
        _fill(
            info,
            category="Met",
            event=alarm.title,
            responseType={"cleared": "AllClear", "withdrawn": "None"}.get(alarm.state, "Assess"),
            urgency={"cleared": "Past", "withdrawn": "Unknown"}.get(alarm.state, "Immediate"),
            severity=alarm.severity.capitalize(),
            certainty="Observed" if alarm.state in ("active", "cleared") else "Unknown",
            onset=self._time(alarm.since_ms),
            senderName=self._name,
            headline=_headline(event),
            description=f"{wording.where(alarm)}: {wording.describe(alarm, self._origin)}.",
            instruction=alarm.instruction if alarm.is_open else "",
        )
        if alarm.value is not None:
            _fill(SubElement(info, "parameter"), valueName=alarm.value_name, value=f"{alarm.value:g}")
        _fill(area := SubElement(info, "area"), areaDesc=wording.where(alarm) or alarm.title)
        if place.latitude is not None:
            radius_km = max(place.radius_m or 0, LEAST_RADIUS_M) / 1000
            _fill(area, circle=f"{place.latitude:.6f},{place.longitude:.6f} {radius_km:g}")

    def _identifier(self, event: Event) -> str:
        return f"{self._sender}-e{event.event}"

    def _time(self, time_ms: int) -> str:
        """CAP wants whole seconds, and UTC written as -00:00."""
        return self._origin.time_of(time_ms).isoformat(timespec="seconds").replace("+00:00", "-00:00")


def _headline(event: Event) -> str:
    alarm = event.alarm
    return f"{alarm.title} at {alarm.place.name}" + f": {alarm.state}" * (alarm.state != "active")


def _fill(parent: Element, **texts: str) -> None:
    """With a child for each text that is not empty, in order."""
    for tag, text in texts.items():
        if text:
            SubElement(parent, tag).text = NOT_IN_XML.sub(" ", text)


def _document(root: Element) -> bytes:
    indent(root)
    return tostring(root, encoding="UTF-8", xml_declaration=True)
