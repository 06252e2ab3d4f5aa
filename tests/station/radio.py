"""A gateway on a pseudo-terminal that follows docs/gateway.md, and uses none of the base's code.

It has no mesh behind it. A test reads what it was asked to transmit, and makes it hear frames.
"""

import hmac
import os
import pty
import select
import struct
import threading
import time
import tty
import zlib

HELLO, CLAIM, TIME, TRANSMIT = 1, 2, 3, 4
CHALLENGE, ACCEPT, TICK, SENT, HEARD, REFUSE = range(0x81, 0x87)


def on_the_line(key, kind, sequence, body):
    data = struct.pack(">BI", kind, sequence) + body
    data += hmac.digest(key, data, "sha256")[:16]
    data += zlib.crc32(data).to_bytes(4)
    return b"\xc0" + data.replace(b"\xdb", b"\xdb\xdd").replace(b"\xc0", b"\xdb\xdc") + b"\xc0"


def session_key(key, base_nonce, own_nonce):
    return hmac.digest(key, b"meshjoin gateway session" + base_nonce + own_nonce, "sha256")


def _opened(key, escaped):
    """Type, sequence number and body, if that key has signed them."""
    data = escaped.replace(b"\xdb\xdc", b"\xc0").replace(b"\xdb\xdd", b"\xdb")
    signed, tag, crc = data[:-20], data[-20:-4], data[-4:]
    is_whole = key and len(signed) >= 5 and zlib.crc32(data[:-4]).to_bytes(4) == crc
    if is_whole and hmac.compare_digest(tag, hmac.digest(key, signed, "sha256")[:16]):
        return *struct.unpack_from(">BI", signed), signed[5:]
    return None, 0, b""


class Radio:
    def __init__(self, link, key, fence=0):
        """It is plugged in at `link`."""
        self.fence, self.sessions, self.times_ms, self.transmitted = fence, 0, [], []
        self.loses_reports = False
        self._link, self._key, self._lock, self._is_on = link, key, threading.Lock(), True
        self._line, self._far_end = pty.openpty()
        tty.setraw(self._far_end)
        self.restart()
        link.symlink_to(os.ttyname(self._far_end))
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def restart(self):
        self._session = self._offered = None
        self._sent = self._received = self._time_ms = 0

    def unplug(self):
        self._is_on = False
        self._thread.join()
        self._link.unlink()
        os.close(self._line)
        os.close(self._far_end)

    def hear(self, source, destination, counter, tag, payload):
        """Returns the bytes that it sent."""
        frame = struct.pack(">HHI?4s", source, destination % 65_536, counter, False, tag) + payload
        return self._send(HEARD, self._time_ms.to_bytes(8) + frame)

    def babble(self, data):
        with self._lock:
            os.write(self._line, data)

    def _run(self):
        partial, tick_at_s = b"", 0
        while self._is_on:
            if select.select([self._line], [], [], 0.05)[0]:
                *whole, partial = (partial + os.read(self._line, 4096)).split(b"\xc0")
                for escaped in whole:
                    self._take(escaped)
            if time.monotonic() >= tick_at_s:
                tick_at_s = time.monotonic() + 1
                self._send(TICK, self._time_ms.to_bytes(8))

    def _take(self, escaped):
        kind, sequence, body = _opened(self._key, escaped)
        if (kind, sequence, len(body)) == (HELLO, 0, 17):
            self._offered = session_key(self._key, body[1:], nonce := os.urandom(16))
            self.babble(on_the_line(self._key, CHALLENGE, 0, b"\1" + nonce))
        kind, sequence, body = _opened(self._offered, escaped)
        if kind == CLAIM:
            self._claim(int.from_bytes(body), sequence)
        kind, sequence, body = _opened(self._session, escaped)
        if kind in (TIME, TRANSMIT) and sequence > self._received:
            self._received = sequence
            self._obey(kind, body)

    def _claim(self, fence, sequence):
        offered, self._offered = self._offered, None
        if fence < self.fence:
            return self.babble(on_the_line(offered, REFUSE, 1, self.fence.to_bytes(8)))
        self.fence, self._session, self._sent, self._received = fence, offered, 0, sequence
        self._send(ACCEPT, self._time_ms.to_bytes(8) + bytes(2))
        self.sessions += 1

    def _obey(self, kind, body):
        if kind == TIME:
            self.times_ms.append((time.time() * 1000, int.from_bytes(body)))
            self._time_ms = max(self._time_ms, int.from_bytes(body))
            return
        source, destination, counter, _, tag = struct.unpack_from(">HHI?4s", body, 4)
        self.transmitted.append((source, destination, counter, tag, body[17:]))
        if not self.loses_reports:
            self._send(SENT, self._time_ms.to_bytes(8) + body[:4] + b"\0")

    def _send(self, kind, body):
        with self._lock:
            if session := self._session:
                self._sent += 1
                os.write(self._line, data := on_the_line(session, kind, self._sent, body))
                return data
