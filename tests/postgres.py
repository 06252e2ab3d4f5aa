"""A real PostgreSQL server on loopback: one for each process of tests, and a database for each test."""

import atexit
import os
import shutil
import signal
import subprocess
import tempfile
import time
from functools import cache
from glob import glob
from itertools import count

import psycopg

from meshjoin.serve.access import reserve_port
from tests.serve.programs import program

USER = "meshjoin"  # who owns the databases, and is no superuser
START_S = 120


class Server:
    def __init__(self):
        self._folder, self._numbers = tempfile.mkdtemp(prefix="meshjoin-postgres-"), count()
        self._reserved = reserve_port("127.0.0.1", 0)
        self.port = self._reserved.getsockname()[1]
        self._as_user = {"cwd": self._folder}
        if os.geteuid() == 0:  # as whom PostgreSQL refuses to run
            shutil.chown(self._folder, "nobody")
            self._as_user["user"] = "nobody"
        options = ["--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        subprocess.run(
            [_program("initdb"), *options, "data"], check=True, capture_output=True, **self._as_user
        )
        self.start()
        self.execute(f"CREATE USER {USER}")

    def start(self):
        options = ["-h", "127.0.0.1", "-p", str(self.port), "-k", "", "-c", "fsync=off"]
        self._process = subprocess.Popen(
            [_program("postgres"), "-D", "data", *options], stderr=subprocess.DEVNULL, **self._as_user
        )
        until_s = time.monotonic() + START_S
        while True:
            try:
                return self.execute("SELECT 1")
            except psycopg.OperationalError:
                if time.monotonic() > until_s or self._process.poll() is not None:
                    raise
                time.sleep(0.05)

    @property
    def pid(self):
        return self._process.pid

    def crash(self):
        """It stops at once, and has to recover when it is started."""
        self._process.send_signal(signal.SIGQUIT)
        self._process.wait()

    def close(self):
        self.crash()
        self._reserved.close()
        shutil.rmtree(self._folder)

    def execute(self, sql):
        """As the superuser."""
        with psycopg.connect(host="127.0.0.1", port=self.port, user="postgres", autocommit=True) as db:
            cursor = db.execute(sql)
            return cursor.fetchall() if cursor.description else None

    def new_database(self):
        """Its URL."""
        self.execute(f"CREATE DATABASE {(name := f'store_{next(self._numbers)}')} OWNER {USER}")
        return f"postgresql://{USER}@127.0.0.1:{self.port}/{name}"


@cache
def server():
    _program("initdb")
    atexit.register((started := Server()).close)
    return started


def new_database():
    """The URL of an empty one."""
    return server().new_database()


def _program(name):
    return program(name, "postgresql", sorted(glob("/usr/lib/postgresql/*/bin"), reverse=True))
