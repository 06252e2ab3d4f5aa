"""What a gateway keeps for the base, as bytes: a journal, and a small head that describes it.

The journal's first record is a snapshot, and each later one holds the parts that have changed. Records and
head are compressed, and sealed with AES-GCM. The key comes from the base's TLS key, which every base and
every backup holds, and no gateway does.
"""

import json
import secrets
import zlib
from collections import defaultdict
from contextlib import suppress

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from pydantic import BaseModel

from meshjoin.service.changes.contents import AUDIT, OF_THE_CATALOG, VERSION, Contents
from meshjoin.service.changes.history import STAMPS, Stamped, digest_of
from meshjoin.service.changes.stamps import Stamps
from meshjoin.store.entries import pack, unpack

NONCE_BYTES, LENGTH_BYTES = 12, 4
_WHOLE = "whole"  # beside the things' stamps: what the journal has seen, and its digest
_HEAD, _RECORD = b"head 1", b"record 2"  # sealed in with each, so that no other format passes for it


class Receipt(BaseModel, frozen=True):
    """Names a commit. A store whose history lacks that has gone back."""

    term: int
    number: int
    life: str
    unix_s: int
    is_of_several: bool = False  # bases
    cluster: str = ""  # of their log


class Extent(BaseModel, frozen=True):
    """Of a journal."""

    length: int = 0
    crc: int = 0
    holds: str = ""  # a digest of what it comes to


class Head(BaseModel, frozen=True):
    receipt: Receipt
    stamps: Stamps  # which are ahead of the journal's, if that has no room
    extent: Extent = Extent()
    is_witness: bool  # the gateway has lost nothing since a base that lacked no removal wrote to it


class Seal:
    def __init__(self, secret: bytes) -> None:
        self._cipher = AESGCM(HKDF(SHA256(), 32, None, b"meshjoin journal").derive(secret))
        self._records: dict[tuple[str | None, str], bytes] = {}

    def head(self, head: Head) -> bytes:
        head = head.model_copy(update={"stamps": head.stamps.abridged(OF_THE_CATALOG)})
        return self._sealed(head.model_dump_json().encode(), _HEAD)

    def open_head(self, sealed: bytes) -> Head | None:
        """None, unless it is one of this deployment's."""
        with suppress(InvalidTag, ValueError):
            return Head.model_validate_json(self._opened(sealed, _HEAD))
        return None

    def record(self, before: Stamped | None, after: Stamped) -> bytes:
        """What makes a journal that comes to `before` come to `after`. Gateways that are alike share it."""
        if (step := (before.digest if before else None, after.digest)) not in self._records:
            self._records = {its: each for its, each in self._records.items() if its[1] == step[1]}
            self._records[step] = self._record(_flat(before) if before else {}, _flat(after))
        return self._records[step]

    def _record(self, before: Contents, new: Contents) -> bytes:
        changes = [
            (thing, (name, data))
            for thing in {**before, **new}
            for name in {**before.get(thing, {}), **new.get(thing, {})}
            if (data := new.get(thing, {}).get(name)) != before.get(thing, {}).get(name)
        ]
        sealed = self._sealed(pack(changes), _RECORD)
        return len(sealed).to_bytes(LENGTH_BYTES) + sealed

    def open_journal(self, journal: bytes) -> Stamped | None:
        """None, unless every record is one of this deployment's, and together they come to what they say."""
        contents, at = defaultdict[str, dict[str, bytes]](dict), 0
        with suppress(InvalidTag, ValueError, KeyError):
            while at < len(journal):
                start = at + LENGTH_BYTES
                at = start + int.from_bytes(journal[at:start])
                for thing, (name, data) in unpack(self._opened(journal[start:at], _RECORD)):
                    if isinstance(data, bytes):
                        contents[thing][str(name)] = data
                    else:
                        contents[thing].pop(str(name), None)
            things = {thing: json.loads(data) for thing, data in contents.pop(STAMPS, {}).items()}
            seen, digest = things.pop(_WHOLE)
            held = {thing: parts for thing, parts in contents.items() if parts}
            found = Stamped(stamps := Stamps(seen=seen, things=things), held)
            stamped = (thing for thing in held if not thing.startswith((AUDIT, VERSION)))
            if found.digest == digest and all(digest_of(held[t]) == stamps.digest_of(t) for t in stamped):
                return found
        return None

    def _sealed(self, plain: bytes, kind: bytes) -> bytes:
        nonce = secrets.token_bytes(NONCE_BYTES)
        return nonce + self._cipher.encrypt(nonce, zlib.compress(plain), kind)

    def _opened(self, sealed: bytes, kind: bytes) -> bytes:
        return zlib.decompress(self._cipher.decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], kind))


def _flat(stamped: Stamped) -> Contents:
    """Each stamp is a part, so that a record has only those that have changed."""
    stamps = {_WHOLE: (stamped.stamps.seen, stamped.digest), **stamped.stamps.things}
    return stamped.contents | {STAMPS: {thing: json.dumps(each).encode() for thing, each in stamps.items()}}
