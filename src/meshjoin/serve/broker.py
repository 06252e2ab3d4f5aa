"""The address of an MQTT broker."""

from typing import NamedTuple, Self
from urllib.parse import unquote, urlsplit

PORTS = {"mqtt": 1883, "mqtts": 8883}
DEFAULT_PREFIX = "meshjoin"


class Broker(NamedTuple):
    host: str
    port: int
    tls: bool
    user: str | None
    password: str | None
    prefix: str

    @classmethod
    def parse(cls, url: str) -> Self:
        """Raises ValueError."""
        parts = urlsplit(url)
        if parts.scheme not in PORTS or not parts.hostname or "+" in parts.path or "#" in url:
            raise ValueError("must look like mqtt[s]://[user:password@]host[:port][/topic/prefix]")
        parts.hostname.encode("idna")  # or the publisher's thread would die of it
        user, password = (unquote(text) if text else None for text in (parts.username, parts.password))
        port, prefix = parts.port or PORTS[parts.scheme], parts.path.strip("/") or DEFAULT_PREFIX
        return cls(parts.hostname, port, parts.scheme == "mqtts", user, password, prefix)
