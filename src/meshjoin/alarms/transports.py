"""Hands one message to one receiver, and returns only when the receiver has accepted it.

Webhooks, e-mail and MQTT each carry the message's id where a receiver looks for one, and the first and last
carry its JSON. Apprise can do neither, so it serves every other URL: text messages, chat and pagers.
"""

import base64
import hmac
import smtplib
import ssl
import time
from email.message import EmailMessage
from email.utils import formatdate
from typing import Any, Protocol
from urllib.parse import SplitResult, parse_qs, unquote, urlsplit

import httpx
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion

from meshjoin.alarms.model import Channel, Message

PATIENCE_S = 20.0
AT_LEAST_ONCE = 1
STANDARD_SECRET = "whsec_"  # begins a secret in base64: see standardwebhooks.com


class Undelivered(Exception):
    """Its text holds none of the channel's secrets."""


class Transport(Protocol):
    shown: str  # its URL without the secrets

    def send(self, message: Message) -> None: ...


def transport_for(channel: Channel) -> Transport:
    """Raises ValueError."""
    url = urlsplit(channel.url)
    if url.scheme in ("http", "https"):
        return Webhook(url, channel.secret)
    if url.scheme in Email.PORTS:
        return Email(url)
    return Mqtt(url) if url.scheme in Mqtt.PORTS else ByApprise(channel.url)


def deliver(channel: Channel, message: Message) -> None:
    """Raises Undelivered."""
    try:
        transport_for(channel).send(message)
    except (OSError, ValueError, httpx.HTTPError) as error:  # smtplib's and ssl's are kinds of OSError
        raise Undelivered(str(error) or type(error).__name__) from error


def _address(url: SplitResult) -> str:
    if not url.hostname:
        raise ValueError("the URL names no host")
    return f"{url.scheme}://{url.hostname}" + f":{url.port}" * bool(url.port)


class Webhook:
    def __init__(self, url: SplitResult, secret: str) -> None:
        self.shown = _address(url) + "/..." * bool(url.path.strip("/") or url.query)  # a path can be a secret
        try:
            self._url = httpx.URL(url.geturl())
        except httpx.InvalidURL as error:
            raise ValueError("the URL is malformed") from error
        is_standard = secret.startswith(STANDARD_SECRET)
        self._key = base64.b64decode(secret.removeprefix(STANDARD_SECRET)) if is_standard else secret.encode()

    def send(self, message: Message) -> None:
        body, now_s = message.model_dump_json(), str(int(time.time()))
        headers = {"Content-Type": "application/json", "webhook-id": message.id, "webhook-timestamp": now_s}
        if self._key:
            digest = hmac.digest(self._key, f"{message.id}.{now_s}.{body}".encode(), "sha256")
            headers["webhook-signature"] = f"v1,{base64.b64encode(digest).decode()}"
        options: dict[str, Any] = {
            "timeout": PATIENCE_S,
            "trust_env": False,
            "verify": ssl.create_default_context(),
        }
        with httpx.stream("POST", self._url, content=body, headers=headers, **options) as response:
            if not response.is_success:
                raise Undelivered(f"it answered {response.status_code} {response.reason_phrase}")


class Email:
    PORTS = {"smtp": 25, "smtp+starttls": 587, "smtps": 465}  # noqa: RUF012 (never changed)

    def __init__(self, url: SplitResult) -> None:
        fields = parse_qs(url.query.replace("+", "%2B"))  # a plus is part of an address
        self._url, self._senders = url, fields.get("from", [])
        self._recipients = [address for value in fields.get("to", []) for address in value.split(",")]
        addresses = [*self._senders, *self._recipients]
        if len(self._senders) != 1 or not self._recipients or not all(map(_is_address, addresses)):
            raise ValueError("an SMTP URL must end like ?from=base@example.org&to=duty@example.org")
        self.shown = f"{_address(url)}?to={','.join(self._recipients)}"

    def send(self, message: Message) -> None:
        mail, url = EmailMessage(), self._url
        mail["From"], mail["To"], mail["Subject"] = self._senders[0], self._recipients, message.subject
        mail["Message-ID"] = f"<{message.id}@{self._senders[0].rpartition('@')[2]}>"
        mail["Date"], mail["Auto-Submitted"] = formatdate(), "auto-generated"
        mail.set_content(message.text, cte="quoted-printable")
        with self._connect() as server:
            if url.scheme == "smtp+starttls":
                server.starttls(context=ssl.create_default_context())
            if url.username:
                server.login(unquote(url.username), unquote(url.password or ""))
            if refused := server.send_message(mail):
                raise PartlyDelivered(f"the server refused {', '.join(refused)}")

    def _connect(self) -> smtplib.SMTP:
        host, port = self._url.hostname or "", self._url.port or self.PORTS[self._url.scheme]
        if self._url.scheme == "smtps":
            return smtplib.SMTP_SSL(host, port, timeout=PATIENCE_S, context=ssl.create_default_context())
        return smtplib.SMTP(host, port, timeout=PATIENCE_S)


class PartlyDelivered(Exception):
    """Some recipients have it. To try again for the others would hold up all later news for everyone."""


def _is_address(text: str) -> bool:
    return "@" in text.strip("@") and text.isascii() and text.isprintable() and " " not in text


class Mqtt:
    PORTS = {"mqtt": 1883, "mqtts": 8883}  # noqa: RUF012 (never changed)

    def __init__(self, url: SplitResult) -> None:
        if "+" in url.path or url.fragment:
            raise ValueError("a topic cannot have + or # in it")
        self._url, self._topic = url, f"{url.path.strip('/') or 'meshjoin'}/alarms"
        self.shown = _address(url) + url.path

    def send(self, message: Message) -> None:
        url, client = self._url, mqtt.Client(CallbackAPIVersion.VERSION2, protocol=mqtt.MQTTv5)
        answers: list[mqtt.ReasonCode] = []  # to the connection, and then to the message
        client.on_connect = lambda _client, _data, _flags, reason, _more: answers.append(reason)
        client.on_publish = lambda _client, _data, _mid, reason, _more: answers.append(reason)
        if url.username:
            client.username_pw_set(unquote(url.username), unquote(url.password or ""))
        if url.scheme == "mqtts":
            client.tls_set()
        client.connect(url.hostname or "", url.port or self.PORTS[url.scheme])
        try:
            self._await(client, answers)
            client.publish(self._topic, message.model_dump_json(), AT_LEAST_ONCE)
            self._await(client, answers)
        finally:
            client.disconnect()

    @staticmethod
    def _await(client: mqtt.Client, answers: list[mqtt.ReasonCode]) -> None:
        deadline_s = time.monotonic() + PATIENCE_S
        while not answers:
            if (client.loop() or time.monotonic() > deadline_s) and not answers:
                raise Undelivered("the broker did not answer")
        if (reason := answers.pop()).is_failure:
            raise Undelivered(f"the broker answered: {reason}")


class ByApprise:
    def __init__(self, url: str) -> None:
        from apprise import Apprise  # it loads over a hundred plug-ins, which most bases never need

        self._apprise, self.shown = Apprise(), f"{urlsplit(url).scheme}://..."
        if not self._apprise.add(url):
            raise ValueError(
                "it is not a URL of a webhook, of SMTP or MQTT, or of a service that Apprise knows"
            )

    def send(self, message: Message) -> None:
        is_warning = any(item.is_open for item in message.alarms)
        if not self._apprise.notify(message.text, message.subject, "warning" if is_warning else "info"):
            raise Undelivered("the service did not accept it")
