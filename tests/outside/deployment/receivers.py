"""Those who are told of alarms: two webhooks, Alertmanager, and a broker with a subscriber."""

import getpass
import json
import subprocess
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
from paho.mqtt.client import CallbackAPIVersion, Client

from tests.support.deployments import free_port
from tests.support.installed import program


class Receivers:
    def __init__(self, recorder):
        self._recorder, self._port, self.flaky_until_s = recorder, free_port(), 0
        self.broker_url, self._random = f"mqtt://127.0.0.1:{self._port}", recorder.dice("hooks")
        self._hooks = ThreadingHTTPServer(("127.0.0.1", 0), self._handler())
        threading.Thread(target=self._hooks.serve_forever, daemon=True).start()
        self.start_broker()
        self._start_manager()
        client = Client(CallbackAPIVersion.VERSION2, "recorder", clean_session=False)
        client.on_connect, client.on_message = lambda *_: client.subscribe("meshjoin/#", 1), self._on_message
        client.reconnect_delay_set(1, 2)
        client.connect_async("127.0.0.1", self._port)
        client.loop_start()

    def __repr__(self):
        return "receivers"

    def settings(self):
        url = f"http://127.0.0.1:{self._hooks.server_port}"
        return {
            "steady": {"kind": "webhook", "url": url + "/steady", "digest_s": 0},
            "flaky": {"kind": "webhook", "url": url + "/flaky", "digest_s": 5},
            "manager": {"kind": "alertmanager", "url": f"http://{self._manager_address}"},
            "broker": {"kind": "mqtt", "url": self.broker_url},
        }

    def start_broker(self):
        (config := self._recorder.folder / "mosquitto.conf").write_text(
            f"listener {self._port} 127.0.0.1\nallow_anonymous true\nuser {getpass.getuser()}\n"
            f"persistence true\npersistence_location {config.parent}/\nmax_queued_messages 0\n"
        )
        self._broker = subprocess.Popen([program("mosquitto"), "-c", config], stderr=subprocess.DEVNULL)

    def stop_broker(self):
        self._broker.terminate()
        self._broker.wait()

    def close(self):
        self.stop_broker()
        self._manager.kill()

    def watch_manager(self, recorder, _):
        """Notes the alarms whose alerts fire."""
        while not recorder.over.wait(10):
            alerts = httpx.get(
                f"http://{self._manager_address}/api/v2/alerts", timeout=60, trust_env=False
            ).json()
            recorder.note("firing", alarms=sorted({each["labels"]["alarm"] for each in alerts}))

    def _start_manager(self):
        self._manager_address, config = f"127.0.0.1:{free_port()}", self._recorder.folder / "alertmanager.yml"
        config.write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
        options = (
            f"--config.file={config}",
            f"--storage.path={config.with_suffix('')}",
            "--cluster.listen-address=",
        )
        command = (
            program("prometheus-alertmanager"),
            f"--web.listen-address={self._manager_address}",
            *options,
        )
        self._manager = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def _on_message(self, _client, _data, message):
        if "/alarms/" in message.topic:
            self._recorder.note("mqtt alarm", body=json.loads(message.payload))
        else:
            self._recorder.note("report", who="mqtt", report=json.loads(message.payload))

    def _take(self, path, key, body):
        fails = path == "/flaky" and (time.time() < self.flaky_until_s or self._random.random() < 0.2)
        self._recorder.note("hook", path=path, key=key, taken=not fails, body=body)
        time.sleep(self._random.choice((0, 0, 2)) if path == "/flaky" else 0)
        return 500 if fails else 200

    def _handler(self):
        take = self._take

        class Hook(BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["content-length"])))
                status = take(self.path, self.headers["idempotency-key"], body)
                with suppress(OSError):
                    self.send_response(status)
                    self.send_header("content-length", "0")
                    self.end_headers()

            def log_message(self, *_):
                pass

        return Hook
