"""One message to one receiver. Each sender returns only once the receiver has answered for it.

An address is a secret, and libraries quote it in their errors. So a failure is told in our own words.
"""

import logging
import secrets
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from queue import Empty, SimpleQueue
from typing import Any

import httpx
from paho.mqtt.client import ReasonCode
from paho.mqtt.packettypes import PacketTypes

from meshjoin.alarms.model import OPEN, AlarmRefused, Kind, Severity
from meshjoin.serve.alarms import Alarm, Message
from meshjoin.serve.broker import Broker
from meshjoin.serve.callouts.wording import digest, one_line, sentence
from meshjoin.serve.mqtt import AT_LEAST_ONCE, client_for

ANSWER_S = 20
ALERTS_AT_ONCE = 500
ALERT_LIFE = timedelta(days=1)
"""Left to itself, Alertmanager would call an alert resolved five minutes after the base had died."""

FORMS = {
    "webhook": "http[s]://[user:password@]host[:port]/path",
    "alertmanager": "http[s]://[user:password@]host:9093",
    "mqtt": "mqtt[s]://[user:password@]host[:port][/topic/prefix]",
    "apprise": "one of Apprise's, such as mailtos://user:password@host?from=ADDRESS&to=ADDRESS",
}


class NotTaken(Exception):
    """Its message holds nothing of the address."""


def check_url(kind: Kind, url: str) -> None:
    """Sends nothing. Raises AlarmRefused."""
    try:
        if kind == "apprise":
            is_sound = len(services := _apprise(url)) == 1
            if is_sound and len(services[0]) > 1:  # the others would get the same message for ever
                raise AlarmRefused(
                    "give each recipient a receiver of its own, or a wrong one holds up the rest"
                )
        elif kind == "mqtt":
            is_sound = bool(Broker.parse(url))
        else:
            is_sound = (parts := httpx.URL(url)).scheme in ("http", "https") and bool(parts.host)
    except (ValueError, httpx.InvalidURL):
        is_sound = False
    if not (is_sound and url.isprintable() and url.partition("://")[0].isalnum()):
        raise AlarmRefused(f"the address must be {FORMS[kind]}")


def why_not(error: Exception) -> str:
    return str(error) if isinstance(error, NotTaken) else f"it could not be reached ({type(error).__name__})"


def to_webhook(url: str, message: Message) -> None:
    _post(httpx.URL(url), message.model_dump(mode="json"), {"Idempotency-Key": message.id})


def to_apprise(url: str, message: Message) -> None:
    title, body = digest(message)
    kind = "warning" if any(event.alarm.state in OPEN for event in message.events) else "info"
    if not _apprise(url).notify(body, title, kind, body_format="text"):
        raise NotTaken("it could not be reached, or refused the message. `apprise -vv -b test URL` says why")


def to_mqtt(url: str, message: Message) -> None:
    broker, answers = Broker.parse(url), SimpleQueue[ReasonCode]()
    client = client_for(broker, f"meshjoin-{secrets.token_hex(6)}")
    client.on_connect = client.on_publish = lambda _client, _data, _what, reason, _more: answers.put(reason)

    def require_answer() -> None:
        if (reason := answers.get(timeout=ANSWER_S)).is_failure:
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


def to_alertmanager(url: str, message: Message) -> None:
    send_alerts(url, [*{event.alarm.alarm: event.alarm for event in message.events}.values()])


def send_alerts(url: str, alarms: Sequence[Alarm]) -> None:
    """Labels are an alert's identity. So each severity that an alarm has had fires until the alarm ends."""
    now, base = datetime.now(UTC), httpx.URL(url)
    alerts = [_alert(a, each, now) for a in alarms for each in (*a.earlier_severities, a.severity)]
    endpoint = base.copy_with(path=base.path.rstrip("/").removesuffix("/api/v2/alerts") + "/api/v2/alerts")
    for first in range(0, len(alerts) or 1, ALERTS_AT_ONCE):
        _post(endpoint, alerts[first : first + ALERTS_AT_ONCE], {})


SENDERS: dict[Kind, Callable[[str, Message], None]] = {
    "webhook": to_webhook,
    "apprise": to_apprise,
    "mqtt": to_mqtt,
    "alertmanager": to_alertmanager,
}


def _alert(alarm: Alarm, severity: Severity, now: datetime) -> dict[str, Any]:
    labels = {"alertname": alarm.rule, "severity": severity, "alarm": alarm.id, "place": one_line(alarm.name)}
    return {
        "labels": labels | ({"catchment": one_line(alarm.catchment)} if alarm.catchment else {}),
        "annotations": {"summary": sentence(alarm), "state": alarm.state},
        "startsAt": now.isoformat(),  # Alertmanager keeps the earliest. An emulated mesh has another clock
        "endsAt": (now + ALERT_LIFE * (alarm.state in OPEN)).isoformat(),
    }


def _post(url: httpx.URL, body: object, headers: dict[str, str]) -> None:
    """It follows no redirection, and reads no more of the answer than its status."""
    verify = url.scheme == "https" and httpx.create_ssl_context()  # heeds SSL_CERT_FILE
    with httpx.stream(
        "POST", url, json=body, headers=headers, timeout=ANSWER_S, trust_env=False, verify=verify
    ) as answer:
        if not answer.is_success:
            raise NotTaken(f"it answered {answer.status_code}")


def _apprise(url: str) -> Any:
    from apprise import Apprise, AppriseAsset  # which takes half a second, and most bases never need

    logging.getLogger("apprise").propagate = False
    return Apprise(url, AppriseAsset(app_id="meshjoin", app_desc="meshjoin", async_mode=False))
