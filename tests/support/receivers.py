"""Real receivers of alarms, on the loopback address."""

import email
import email.policy
import json
import socket
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
from aiosmtpd.controller import Controller

from meshjoin.serve.access import LOOPBACK
from tests.support.installed import program
from tests.support.served import PATIENCE_S


def reserved_port():
    """A socket that holds a port, and lets a server share it."""
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind((LOOPBACK, 0))
    return held, held.getsockname()[1]


class Webhook:
    def __init__(self):
        self.status, self.tries, self.taken, self.may_answer = 200, [], [], threading.Event()
        self.may_answer.set()
        hook = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                hook.headers = self.headers
                hook.tries.append(message)
                hook.may_answer.wait()
                hook.taken += [message] * ((status := hook.status) == 200)
                with suppress(OSError):
                    self.send_response_only(status)
                    self.end_headers()

        self._server = ThreadingHTTPServer((LOOPBACK, 0), Handler)
        self.url = f"http://user:hunter2@{LOOPBACK}:{self._server.server_port}/hunter3"
        threading.Thread(target=self._server.serve_forever, args=[0.05], daemon=True).start()

    @property
    def events(self):
        return [event for message in self.taken for event in message["events"]]

    def close(self):
        self.may_answer.set()
        self._server.shutdown()
        self._server.server_close()


class Mailbox:
    def __init__(self):
        self.mails, (self._held, port) = [], reserved_port()
        self.url = f"mailto://{LOOPBACK}:{port}?from=base@example.org&to=duty@example.org&smtp={LOOPBACK}"
        self._server = Controller(self, LOOPBACK, port, server_hostname="localhost", ready_timeout=PATIENCE_S)
        self._server.start()

    async def handle_DATA(self, server, session, envelope):
        self.mails.append(email.message_from_bytes(envelope.content, policy=email.policy.default))
        return "250 OK"

    @property
    def text(self):
        return "\n".join(mail.get_body(("plain", "html")).get_content() for mail in self.mails)

    def close(self):
        self._server.stop()
        self._held.close()


class Alertmanager:
    def __init__(self, folder):
        self._held, port = reserved_port()
        self.url = f"http://{LOOPBACK}:{port}"
        (folder / "alertmanager.yml").write_text("route: {receiver: none}\nreceivers: [{name: none}]\n")
        self._command = [
            program("prometheus-alertmanager"),
            f"--config.file={folder}/alertmanager.yml",
            f"--storage.path={folder}/alertmanager",
            f"--web.listen-address={LOOPBACK}:{port}",
            "--cluster.listen-address=",
            "--log.level=error",
        ]
        self.start()

    def start(self):
        self._process = subprocess.Popen(self._command)

    def firing(self, name):
        """None while it is away."""
        with suppress(httpx.TransportError):
            alerts = httpx.get(f"{self.url}/api/v2/alerts", trust_env=False).json()
            return [alert for alert in alerts if alert["labels"]["alertname"] == name]

    def close(self):
        self._process.kill()
        self._process.wait()
