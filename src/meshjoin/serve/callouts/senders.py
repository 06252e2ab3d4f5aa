"""One message to one receiver. Each sender returns only once the receiver has answered for it.

An address is a secret, and libraries quote it in their errors. So a failure is told in our own words.
"""

import json
import logging
import secrets
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from functools import partial
from itertools import islice
from queue import Empty, SimpleQueue
from typing import Any

import httpx
from paho.mqtt.client import ReasonCode
from paho.mqtt.packettypes import PacketTypes

from meshjoin.alarms.model import OPEN, AlarmRefused, Change, Kind
from meshjoin.serve.alarms import Alarm, Message
from meshjoin.serve.broker import Broker
from meshjoin.serve.callouts.wording import RAISING, digest, one_line, sentence
from meshjoin.serve.logs import log
from meshjoin.serve.mqtt import AT_LEAST_ONCE, client_for

CONNECT_S = 20
ALERTS_AT_ONCE = 500
LONGEST_STATUS_KB = 4_096  # it holds Alertmanager's configuration
LONGEST_ALERTS_KB = 32_768
FIRING = Change.RAISED, Change.ESCALATED
ALERT_LIFE = timedelta(days=1)
"""Left to itself, Alertmanager would call an alert resolved five minutes after the base had died."""
PAGING = timedelta(minutes=6)
"""Longer than its default `group_interval`, with time for the page itself."""
CLOCK_SLACK = timedelta(minutes=1)
"""It ignores an end that is still to come by its own clock, if it has been given a later one."""

FORMS = {
    "webhook": "http[s]://[user:password@]host[:port]/path",
    "alertmanager": "http[s]://[user:password@]host:9093",
    "mqtt": "mqtt[s]://[user:password@]host[:port][/topic/prefix]",
    "apprise": "one of Apprise's, such as mailtos://user:password@host?from=ADDRESS&to=ADDRESS",
}


_PARTS_TAKEN: dict[tuple[str, str], set[int]] = {}
"""By address and message, from try to try, of those messages that have been taken only in part."""


class NotTaken(Exception):
    """Its message holds nothing of the address."""


def check_url(kind: Kind, url: str) -> None:
    """Sends nothing. Raises AlarmRefused."""
    try:
        if kind == "apprise":
            is_sound = len(services := _apprise(url)) == 1
            if is_sound and (len(services[0]) > 1 or _copies(services[0])):
                raise AlarmRefused(
                    "give each recipient a receiver of its own, a cc too, or a wrong one holds up the rest"
                )
        elif kind == "mqtt":
            is_sound = bool(Broker.parse(url))
        else:
            is_sound = (parts := httpx.URL(url)).scheme in ("http", "https") and bool(parts.host)
    except (ValueError, httpx.InvalidURL):
        is_sound = False
    if not (is_sound and url.isprintable() and url.partition("://")[0].isalnum()):
        raise AlarmRefused(f"the address must be {FORMS[kind]}")


def why_not(error: BaseException) -> str:
    return str(error) if isinstance(error, NotTaken) else f"it could not be reached ({type(error).__name__})"


def to_webhook(url: str, message: Message, wait_s: float) -> None:
    _post(httpx.URL(url), message.model_dump(mode="json"), {"Idempotency-Key": message.id}, wait_s)


def to_apprise(url: str, message: Message, wait_s: float) -> None:
    title, body = digest(message)
    kind = "warning" if any(e.alarm.state in OPEN or e.change in RAISING for e in message.events) else "info"
    service = (services := _apprise(url))[0]
    is_smtp = hasattr(service, "smtp_host")
    service.socket_read_timeout = max(service.socket_read_timeout, wait_s)
    copies = _copies(service) if is_smtp else []  # which early releases let in
    if is_smtp:  # Apprise has one timeout for the whole dialogue, and one verdict for all recipients
        service.socket_connect_timeout = max(service.socket_connect_timeout, wait_s)
        service.cc = service.bcc = set()
    notify, send = partial(services.notify, body, title, kind, body_format="text"), service.send
    taken = _PARTS_TAKEN.pop((url, message.id), set())
    is_long = len(f"{title}\r\n{body}".encode()) > service.body_maxlen
    if service.overflow_mode in ("split", "truncate") or (service.overflow_mode == "upstream" and is_long):
        service.overflow_mode = "split"  # or the service might refuse it, or cut it short
        service.send = _each_part_once(send, taken)
    if not notify():
        if taken:
            _PARTS_TAKEN[url, message.id] = taken
        raise NotTaken("it could not be reached, or refused the message. `apprise -vv -b test URL` says why")
    service.send = send
    for address in copies:
        service.targets = [(False, address)]
        if not notify():
            log("a copy of a mail was refused", logging.ERROR, message=message.id)


def _each_part_once(send: Callable[..., bool], taken: set[int]) -> Callable[..., bool]:
    """A try goes on from the first part that was refused, or a service that limits its rate would get the
    first parts for ever."""
    is_refused = False

    def send_part(index: int, **rest: object) -> bool:
        nonlocal is_refused
        if index not in taken and not is_refused:
            if send(index=index, **rest):
                taken.add(index)
            else:
                is_refused = True
        return index in taken

    return send_part


def to_mqtt(url: str, message: Message, wait_s: float) -> None:
    broker, answers = Broker.parse(url), SimpleQueue[ReasonCode]()
    client = client_for(broker, f"meshjoin-{secrets.token_hex(6)}")
    client.on_connect = client.on_publish = lambda _client, _data, _what, reason, _more: answers.put(reason)

    def require_answer() -> None:
        if (reason := answers.get(timeout=wait_s)).is_failure:
            raise NotTaken(f"the broker said: {reason}")

    client.on_disconnect = lambda *_: answers.put(ReasonCode(PacketTypes.DISCONNECT, "Unspecified error"))
    client.connect(broker.host, broker.port)
    client.loop_start()
    try:
        require_answer()
        texts = [(event.alarm.rule, event.model_dump_json()) for event in message.events]
        for rule, text in texts or [("mesh.test", message.model_dump_json())]:
            client.publish(f"{broker.prefix}/alarms/{rule}", text, AT_LEAST_ONCE)
            require_answer()
    except Empty:
        raise NotTaken("the broker did not answer") from None
    finally:
        client.disconnect()
        client.loop_stop()


def to_alertmanager(url: str, message: Message, wait_s: float) -> None:
    """It fires even an alarm that has ended since it was raised. alertmanager.py ends alerts."""
    raised = {event.alarm.alarm for event in message.events if event.change in FIRING}
    alarms = {event.alarm.alarm: event.alarm for event in message.events}.values()
    send_alerts(url, [each for each in alarms if each.state in OPEN or each.alarm in raised], [], wait_s)


def send_alerts(url: str, firing: Sequence[Alarm], ended: Sequence[Alarm], wait_s: float) -> None:
    """Their times are by Alertmanager's own clock, since it is by that that they end."""
    endpoint = _endpoint(url, "alerts")
    now = _time_in(_post(endpoint, [], {}, wait_s))
    spans = [(each, now, now + (ALERT_LIFE if each.state in OPEN else PAGING)) for each in firing]
    spans += [(each, now - CLOCK_SLACK, now - CLOCK_SLACK) for each in ended]
    alerts = [alert for span in spans for alert in _alerts(*span)]
    for first in range(0, len(alerts), ALERTS_AT_ONCE):
        _post(endpoint, alerts[first : first + ALERTS_AT_ONCE], {}, wait_s)


def started_unix_s(url: str, wait_s: float) -> float:
    """When that Alertmanager started, by its own clock. It is 0 if it does not say, as a proxy may not."""
    with _request("GET", _endpoint(url, "status"), wait_s) as answer:
        text = b"".join(islice(answer.iter_bytes(1024), LONGEST_STATUS_KB)) if answer.is_success else b""
    try:
        return datetime.fromisoformat(json.loads(text)["uptime"]).timestamp()
    except (ValueError, LookupError, TypeError):
        return 0


def alerts_of(url: str, run_id: str, wait_s: float) -> list[tuple[int, dict[str, str]]]:
    """This deployment's that fire there: each one's alarm and labels. None if it does not say."""
    with _request(
        "GET", _endpoint(url, "alerts"), wait_s, params={"filter": f'alarm=~"{run_id}-.*"'}
    ) as answer:
        text = b"".join(islice(answer.iter_bytes(1024), LONGEST_ALERTS_KB)) if answer.is_success else b""
    try:
        labels = (each["labels"] for each in json.loads(text))
        return [(int(each["alarm"].removeprefix(f"{run_id}-")), each) for each in labels]
    except (ValueError, LookupError, TypeError, AttributeError):
        return []


def end_alerts(url: str, labels: Sequence[dict[str, str]], wait_s: float) -> None:
    endpoint = _endpoint(url, "alerts")
    end = (_time_in(_post(endpoint, [], {}, wait_s)) - CLOCK_SLACK).isoformat()
    note = {"summary": "The base has lost its store since it sent this alert. See its present alarms."}
    times = {"startsAt": end, "endsAt": end}
    alerts = [{"labels": each, "annotations": note, **times} for each in labels]
    for first in range(0, len(alerts), ALERTS_AT_ONCE):
        _post(endpoint, alerts[first : first + ALERTS_AT_ONCE], {}, wait_s)


def _endpoint(url: str, name: str) -> httpx.URL:
    base = httpx.URL(url)
    return base.copy_with(path=base.path.rstrip("/").removesuffix("/api/v2/alerts") + f"/api/v2/{name}")


SENDERS: dict[Kind, Callable[[str, Message, float], None]] = {
    "webhook": to_webhook,
    "apprise": to_apprise,
    "mqtt": to_mqtt,
    "alertmanager": to_alertmanager,
}


def _alerts(alarm: Alarm, start: datetime, end: datetime) -> list[dict[str, Any]]:
    """Labels are an alert's identity, and only a new one pages. So each escalation is another alert."""
    labels = {"alertname": alarm.rule, "alarm": alarm.id, "place": one_line(alarm.name)}
    labels |= {"catchment": one_line(alarm.catchment)} if alarm.catchment else {}
    own: list[dict[str, str]] = [{"severity": each} for each in (*alarm.earlier_severities, alarm.severity)]
    own += [{"severity": each, "again": str(n)} for n, each in enumerate(alarm.repeated_severities, 1)]
    rest = {
        "annotations": {
            "summary": f"Now {alarm.state}: " * (alarm.state not in OPEN) + sentence(alarm),
            "state": alarm.state,
        },
        "startsAt": start.isoformat(),  # Alertmanager keeps the earliest. An emulated mesh has another clock
        "endsAt": end.isoformat(),
    }
    return [{"labels": labels | each, **rest} for each in own]


def _request(
    method: str, url: httpx.URL, wait_s: float, **parts: Any
) -> AbstractContextManager[httpx.Response]:
    """It follows no redirection, and uses no proxy."""
    verify = url.scheme == "https" and httpx.create_ssl_context()  # heeds SSL_CERT_FILE
    timeout = httpx.Timeout(wait_s, connect=CONNECT_S)
    return httpx.stream(method, url, timeout=timeout, trust_env=False, verify=verify, **parts)


def _post(url: httpx.URL, body: object, headers: dict[str, str], wait_s: float) -> httpx.Headers:
    """It reads no more of the answer than its headers."""
    with _request("POST", url, wait_s, json=body, headers=headers) as answer:
        if not answer.is_success:
            raise NotTaken(f"it answered {answer.status_code}")
        return answer.headers


def _time_in(headers: httpx.Headers) -> datetime:
    try:
        return parsedate_to_datetime(headers.get("Date", "")).replace(tzinfo=UTC)  # HTTP has no other zone
    except ValueError:
        return datetime.now(UTC)


def _copies(service: Any) -> list[str]:
    """Some services have a `cc` that is no list of recipients."""
    lists = (getattr(service, name, None) for name in ("cc", "bcc"))
    return sorted({address for each in lists if isinstance(each, set | list) for address in each})


def _apprise(url: str) -> Any:
    """Makes Apprise try once, in the caller's thread, and say truly how that went.

    With a time limit of its own it would send from a pool that all receivers share and that a process waits
    for at its end, and would call a slow delivery a failure."""
    from apprise import Apprise, AppriseAsset  # which takes half a second, and most bases never need

    logging.getLogger("apprise").propagate = False
    asset = AppriseAsset(app_id="meshjoin", app_desc="meshjoin", async_mode=False, service_timeout=0)
    for service in (services := Apprise(url, asset)):  # whatever options the address has
        service.optional = False  # or a failure is a success
        service.retry = 0  # the courier tries again
        service.redirects = False  # which would ask for some page, whose 200 would pass for a receipt
    return services
