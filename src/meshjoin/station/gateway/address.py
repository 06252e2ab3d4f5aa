"""Where a gateway is, and a stream of bytes to it."""

import select
import socket
import termios
from typing import NamedTuple, Protocol, Self
from urllib.parse import urlsplit

import serial

DEFAULT_PORT = 7400
DEFAULT_BAUD = 115_200
CONNECT_S = 3.0
WRITE_S = 2.0  # a gateway that takes no bytes for so long is given up
READ_BYTES = 65_536


class Stream(Protocol):
    """Every failure is an OSError."""

    def read(self, timeout_s: float) -> bytes:
        """Whatever has come, which may be nothing."""

    def write(self, data: bytes) -> None: ...

    def close(self) -> None: ...


class TcpAddress(NamedTuple):
    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> Self:
        parts = urlsplit(text)
        if parts.scheme != "tcp" or not parts.hostname or parts.path:
            raise ValueError(f"{text!r} must look like tcp://HOST:PORT or /dev/ttyUSB0?baud={DEFAULT_BAUD}")
        return cls(parts.hostname, DEFAULT_PORT if parts.port is None else parts.port)

    def __str__(self) -> str:
        return f"tcp://[{self.host}]:{self.port}" if ":" in self.host else f"tcp://{self.host}:{self.port}"

    def open(self) -> Stream:
        return _Tcp(self)


class SerialAddress(NamedTuple):
    path: str
    baud: int

    @classmethod
    def parse(cls, text: str) -> Self:
        path, _, baud = text.partition("?baud=")
        if "?" in path or (baud and not baud.isdecimal()):
            raise ValueError(f"{text!r} must look like /dev/ttyUSB0?baud={DEFAULT_BAUD}")
        return cls(path, int(baud or DEFAULT_BAUD))

    def __str__(self) -> str:
        return self.path if self.baud == DEFAULT_BAUD else f"{self.path}?baud={self.baud}"

    def open(self) -> Stream:
        return _Serial(self)


Address = TcpAddress | SerialAddress


def parse_address(text: str) -> Address:
    """Raises ValueError."""
    return SerialAddress.parse(text) if text.startswith("/") else TcpAddress.parse(text)


class _Tcp:
    def __init__(self, address: TcpAddress) -> None:
        self._socket = socket.create_connection(address, CONNECT_S)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.settimeout(WRITE_S)
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)

    def read(self, timeout_s: float) -> bytes:
        if not self._poll.poll(timeout_s * 1000):
            return b""
        if not (data := self._socket.recv(READ_BYTES)):
            raise ConnectionError("the gateway closed the connection")
        return data

    def write(self, data: bytes) -> None:
        self._socket.sendall(data)

    def close(self) -> None:
        self._socket.close()


class _Serial:
    def __init__(self, address: SerialAddress) -> None:
        try:
            self._port = serial.Serial(
                address.path, address.baud, timeout=0, write_timeout=WRITE_S, exclusive=True
            )
        except (ValueError, termios.error) as error:
            raise OSError(f"{address.path} cannot be set up: {error}") from None

    def read(self, timeout_s: float) -> bytes:
        select.select([self._port], [], [], timeout_s)
        return self._port.read(READ_BYTES)

    def write(self, data: bytes) -> None:
        self._port.write(data)

    def close(self) -> None:
        self._port.close()
