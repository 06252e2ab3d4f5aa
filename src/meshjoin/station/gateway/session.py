"""Authenticates the packets between a base and its gateway.

Each end adds a fresh nonce to the key of a session, and within a session sequence numbers only rise. So no
packet can be forged, or be accepted twice. Nothing is encrypted here, since the mesh's frames already are.
"""

import hmac

from meshjoin.station.gateway.packets import TAG_BYTES, Challenge, Hello, Message, Packet, signed_part

KEY_BYTES = 32
LAST_SEQUENCE = 0xFFFF_FFFF
_LABEL = b"meshjoin gateway session"


def greeting(key: bytes, message: Hello | Challenge) -> bytes:
    """These two come before any session, so the gateway's key itself signs them."""
    return _signed(key, message, 0)


def greeting_in(key: bytes, packet: Packet) -> Message | None:
    return packet.message() if packet.sequence == 0 and _is_genuine(key, packet) else None


class Session:
    """One end of a session."""

    def __init__(self, key: bytes, hello: Hello, challenge: Challenge, is_gateway: bool) -> None:
        self.key = hmac.digest(key, _LABEL + hello.nonce + challenge.nonce, "sha256")
        self._is_gateway = is_gateway
        self.sent = self.received = 0
        """The latest sequence numbers."""

    def seal(self, message: Message) -> bytes:
        if self.sent == LAST_SEQUENCE:
            raise ConnectionError("the session has used up its sequence numbers")
        self.sent += 1
        return _signed(self.key, message, self.sent)

    def open(self, packet: Packet) -> Message | None:
        """None unless the other end sent it in this session, after all that has been opened so far."""
        is_new = packet.is_from_gateway != self._is_gateway and packet.sequence > self.received
        if not (is_new and _is_genuine(self.key, packet)):
            return None
        self.received = packet.sequence
        return packet.message()


def _signed(key: bytes, message: Message, sequence: int) -> bytes:
    signed = signed_part(message, sequence)
    return Packet(signed, _tag(key, signed)).framed()


def _is_genuine(key: bytes, packet: Packet) -> bool:
    return hmac.compare_digest(packet.tag, _tag(key, packet.signed))


def _tag(key: bytes, signed: bytes) -> bytes:
    return hmac.digest(key, signed, "sha256")[:TAG_BYTES]
