"""The alarms of queries in the Common Alerting Protocol 1.2, and an Atom feed of them.

CAP's elements must come in the order of its schema, and its times give UTC as `-00:00`.
"""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from xml.etree.ElementTree import Element, SubElement, tostring

from meshjoin.alarms.model import Change, Severity, State
from meshjoin.serve.alarms import Event
from meshjoin.serve.callouts.wording import one_line, sentence, where

CAP, ATOM = "urn:oasis:names:tc:emergency:cap:1.2", "http://www.w3.org/2005/Atom"
CAP_TYPE, ATOM_TYPE = "application/cap+xml", "application/atom+xml"
LONGEST_HEADLINE = 160
SEVERITIES = dict(zip(Severity, ("Minor", "Moderate", "Severe", "Extreme"), strict=True))
MESSAGE_TYPES = {
    Change.RAISED: "Alert",
    Change.ESCALATED: "Update",
    Change.CLEARED: "Update",
    Change.WITHDRAWN: "Cancel",
}


def messages_in(history: Iterable[Event]) -> list[Event]:
    """The mesh's own troubles, and what operators do about an alarm, are no warning to anyone else."""
    return [event for event in history if event.change in MESSAGE_TYPES and "." not in event.alarm.rule]


def alert(messages: Sequence[Event], run_id: str, is_real: bool) -> Element:
    """The last of one alarm's messages, which supersedes the others.

    `is_real` is for an alarm of an early release, which did not record that."""
    *earlier, event = messages
    alarm, sender, root = event.alarm, f"meshjoin-{run_id}", Element("alert", xmlns=CAP)
    _add(
        root,
        identifier=event.id,
        sender=sender,
        sent=_time(event.at),
        status="Exercise" if alarm.exercise or (alarm.exercise is None and not is_real) else "Actual",
        msgType=MESSAGE_TYPES[event.change],
        scope="Restricted",
        restriction="For those whom the mesh's owner has given a token",
        references=" ".join(f"{sender},{each.id},{_time(each.at)}" for each in earlier),
    )
    urgency = {State.CLEARED: "Past", State.WITHDRAWN: "Unknown"}.get(alarm.state, "Immediate")
    _add(
        info := SubElement(root, "info"),
        category="Met",
        event=alarm.rule,
        responseType="AllClear" if alarm.state == State.CLEARED else "",
        urgency=urgency,
        severity=SEVERITIES[alarm.severity],
        certainty="Likely" if alarm.provisional else "Observed",
        onset=_time(alarm.since),
        headline=_headline(event),
        description=sentence(alarm),
    )
    circle = "" if alarm.latitude is None else f"{alarm.latitude:f},{alarm.longitude:f} 0"
    _add(SubElement(info, "area"), areaDesc=where(alarm), circle=circle)
    return root


def feed(mesh: str, now: datetime, alarms: Iterable[Sequence[Event]], run_id: str, is_real: bool) -> Element:
    """An entry for each alarm, which holds its last message and links to it. The newest is first."""
    root = Element("feed", xmlns=ATOM)
    _add(root, id=f"urn:meshjoin:{run_id}", title=f"Alarms of {one_line(mesh)}", updated=_time(now))
    _add(SubElement(root, "author"), name="meshjoin")
    for messages in sorted(filter(None, alarms), key=lambda each: -each[-1].event):
        event, entry = messages[-1], SubElement(root, "entry")
        _add(entry, id=f"urn:meshjoin:{event.id}", title=_headline(event), updated=_time(event.at))
        SubElement(entry, "link", type=CAP_TYPE, href=f"cap/{event.event}")
        SubElement(entry, "content", type=CAP_TYPE).append(alert(messages, run_id, is_real))
    return root


def as_xml(root: Element) -> bytes:
    return tostring(root, "utf-8", xml_declaration=True)


def _add(parent: Element, **texts: str) -> None:
    for name, text in texts.items():
        if text:
            SubElement(parent, name).text = text


def _headline(event: Event) -> str:
    return one_line(f"{event.alarm.rule} {event.change} at {where(event.alarm)}", LONGEST_HEADLINE)


def _time(time: datetime | None) -> str:
    assert time, "only a mesh with a calendar has a feed"
    return f"{time.astimezone(UTC):%Y-%m-%dT%H:%M:%S}-00:00"
