"""Real receivers on loopback. Each has a `url` for a channel and the `messages` that it has accepted, with
any repeats. Each can be stopped, and started again on the same port."""

import email
import email.policy
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from aiosmtpd.controller import Controller
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from meshjoin.serve.access import LOOPBACK, reserve_port
from tests.serve.meshes import eventually


class Webhook:
    """`messages` are parsed JSON. `answer` gives the status for each request, once it has been kept."""

    def __init__(self):
        self._reserved = reserve_port(LOOPBACK, 0)
        self.port = self._reserved.getsockname()[1]
        self.url = f"http://{LOOPBACK}:{self.port}/hooks/s3cret"
        self.messages, self.requests, self.answer = [], [], lambda: 200
        self.start()

    def start(self):
        webhook = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                webhook.requests.append((self.headers, body))
                if (status := webhook.answer()) == 200:
                    webhook.messages.append(json.loads(body))
                self.send_response(status)
                self.end_headers()

            def log_message(self, *_):
                pass

        self._server = ThreadingHTTPServer((LOOPBACK, self.port), Handler)
        threading.Thread(target=self._server.serve_forever, args=[0.05], daemon=True).start()

    def stop(self):
        self._server.shutdown()
        self._server.server_close()

    def close(self):
        self.stop()
        self._reserved.close()


class Mailbox:
    """An SMTP server, to which `options` are passed. `messages` are parsed. It has no user "gone"."""

    def __init__(self, **options):
        self._reserved, self._options = reserve_port(LOOPBACK, 0), options
        self.port = self._reserved.getsockname()[1]
        self.url = f"smtp://{LOOPBACK}:{self.port}?from=base@tarrow.example&to=duty@tarrow.example"
        self.messages, self._server = [], None
        self.start()

    async def handle_RCPT(self, _server, _session, envelope, address, _options):
        if address.startswith("gone@"):
            return "550 no such user"
        envelope.rcpt_tos.append(address)
        return "250 OK"

    async def handle_DATA(self, _server, _session, envelope):
        self.messages.append(email.message_from_bytes(envelope.content, policy=email.policy.default))
        return "250 OK"

    def start(self):
        self._server = Controller(
            self, LOOPBACK, self.port, ready_timeout=60, server_hostname="mail", **self._options
        )
        self._server.start()

    def stop(self):
        if self._server:
            self._server.stop()
        self._server = None

    def close(self):
        self.stop()
        self._reserved.close()


class Subscriber:
    """Of a `tests.serve.test_mqtt.Mosquitto` on this port. `messages` are parsed JSON."""

    def __init__(self, port):
        self.url, self.messages, subscribed = f"mqtt://{LOOPBACK}:{port}/tarrow", [], []
        self._client = client = Client(CallbackAPIVersion.VERSION2, "duty-desk", clean_session=False)
        client.on_connect = lambda *_: client.subscribe("tarrow/alarms", qos=1)
        client.on_subscribe = lambda *_: subscribed.append(True)
        client.on_message = lambda _client, _data, message: self.messages.append(json.loads(message.payload))
        client.reconnect_delay_set(1, 1)
        client.connect_async(LOOPBACK, port)
        client.loop_start()
        eventually(lambda: subscribed)

    def close(self):
        self._client.disconnect()
        self._client.loop_stop()


def news_in(messages):
    """What JSON messages tell of each alarm, by its id, once repeats have been dropped by theirs."""
    news = {}
    for message in {message["id"]: message for message in messages[:]}.values():
        for alarm in message["alarms"]:
            news.setdefault(alarm["id"], []).extend(word for word in alarm["news"] if word != "reminder")
    return news
