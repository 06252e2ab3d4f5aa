"""A real MQTT broker on the loopback address, and a subscriber to it."""

import getpass
import json
import signal
import socket
import subprocess

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from meshjoin.serve.access import LOOPBACK
from tests.support.installed import program
from tests.support.served import eventually


class Mosquitto:
    """It keeps its subscribers' sessions on disk, as a broker must if they are to lose nothing.

    With an access list, mosquitto 2.0.11 queues nothing after a restart until the subscriber is back."""

    def __init__(self, folder, settings="", has_access_list=False):
        self._reserved = socket.socket()  # bound as mosquitto can share it
        self._reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reserved.bind((LOOPBACK, 0))
        self.port = self._reserved.getsockname()[1]
        self._command = [program("mosquitto"), "-c", folder / "mosquitto.conf"]
        self._access_list = folder / "mosquitto.acl"
        self._access_list.write_text("topic readwrite #\n")
        self._command[-1].write_text(
            f"listener {self.port} {LOOPBACK}\nallow_anonymous true\nuser {getpass.getuser()}\n"
            f"log_dest none\npersistence true\npersistence_location {folder}/\n"
            + f"acl_file {self._access_list}\n" * has_access_list
            + settings
        )
        self.start()

    def start(self):
        self._process = subprocess.Popen(self._command)

    def forget(self, settings):
        self.stop()
        self._command[-1].write_text(self._command[-1].read_text().replace(settings, ""))
        self.start()

    def let_write(self, topics):
        self._access_list.write_text(f"topic read #\ntopic readwrite {topics}\n")
        self._process.send_signal(signal.SIGHUP)

    def signal(self, number):
        self._process.send_signal(number)

    def stop(self):
        self._process.terminate()
        self._process.wait()

    def close(self):
        self.stop()
        self._reserved.close()


class Consumer:
    def __init__(self, port, topic="basin/reports/#"):
        self.messages, subscribed = [], []
        self._client = client = Client(CallbackAPIVersion.VERSION2, "consumer", clean_session=False)
        client.on_connect = lambda *_: client.subscribe(topic, qos=1)
        client.on_subscribe = lambda *_: subscribed.append(True)
        client.on_message = lambda _client, _data, message: self.messages.append(message)
        client.reconnect_delay_set(1, 1)
        client.connect_async(LOOPBACK, port)
        client.loop_start()
        eventually(lambda: subscribed)

    def reports(self):
        """With repeats dropped by their id."""
        return list(
            {report["id"]: report for report in (json.loads(m.payload) for m in self.messages[:])}.values()
        )

    def close(self):
        self._client.disconnect()
        self._client.loop_stop()
