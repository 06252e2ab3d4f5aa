"""`meshjoin serve` and `meshjoin emulate`, as a user starts them."""

import json
import signal
import subprocess
import sys
from contextlib import suppress

from meshjoin.serve.access import LOOPBACK, Access, reserve_port
from meshjoin.serve.errors import ApiError
from tests.serve.meshes import PATIENCE_S, Served, eventually


class Command:
    def __init__(self, output, *arguments):
        self.output = output
        command = [sys.executable, "-m", "meshjoin.cli.main", *map(str, arguments)]
        with output.open("a") as file:
            self.process = subprocess.Popen(command, stdout=file, stderr=file)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(signal.SIGKILL)

    def stop(self, number=signal.SIGTERM):
        """Returns the exit code."""
        self.process.send_signal(number)
        return self.process.wait(PATIENCE_S)


class Serve(Command, Served):
    def __init__(self, folder, *options):
        self.folder, self._reserved = folder, reserve_port(LOOPBACK, 0)
        port = self._reserved.getsockname()[1]
        super().__init__(folder.with_suffix(".output"), "serve", folder, f"--port={port}", *options)
        eventually(lambda: Access.load(folder).port == port or self.process.poll() is not None)
        self.access = Access.load(folder)

    def once_up(self):
        eventually(lambda: self.is_up() or self.process.poll() is not None)
        assert self.process.poll() is None, self.output.read_text()
        return self

    def warnings(self):
        with suppress(ApiError), self.client() as client:
            return client.status().warnings
        return ["no answer"]

    def events(self):
        """Of its log."""
        lines = (self.folder / "service.jsonl").read_text().splitlines()
        return [json.loads(line)["event"] for line in lines]
