"""The group keys that one node accepts, and the bulletin that they come from.

The bulletin lies in the *vault*: beside the firmware and the node's identity, and not in the flash of the
log. So no wipe or rollback takes a node back to a key that a thief has. The vault has two banks. A new
bulletin is put together in the spare one, and counts once its signature holds, so no torn write does harm.
"""

import zlib
from typing import NamedTuple

from meshjoin.wire.bulletin import LONGEST_BYTES, Bulletin, Identity, parse_bulletin, read_bulletin
from meshjoin.wire.ciphers import derive
from meshjoin.wire.frame import CLEAR

_SIZE_BYTES = 2
_BANK_BYTES = _SIZE_BYTES + LONGEST_BYTES
VAULT_BYTES = 2 * _BANK_BYTES
MOST_KEYS = 4  # that are accepted at once, while changes overlap
PROOF_BITS = 32


class Vault:
    """Held in memory, for as long as this object is. Bytes that were never written read as zero."""

    def __init__(self, cells: bytes = b"") -> None:
        self.cells = bytearray(cells)

    def read(self, offset: int, length: int) -> bytes:
        return bytes(self.cells[offset : offset + length]).ljust(length, b"\0")

    def write(self, offset: int, data: bytes) -> None:
        self.cells += bytes(max(offset - len(self.cells), 0))
        self.cells[offset : offset + len(data)] = data

    def sync(self) -> None:
        pass


class Key(NamedTuple):
    id: int  # by which a frame names it
    secret: bytes


class Edition(NamedTuple):
    """Names a bulletin, and vouches for nothing."""

    serial: int = 0
    size_bytes: int = 0
    check: int = 0

    @classmethod
    def of(cls, bulletin: Bulletin) -> "Edition":
        return cls(bulletin.serial, len(bulletin.data), zlib.crc32(bulletin.data))


def key_id(serial: int) -> int:
    """Only the factory's key has 0."""
    return (serial - 1) % (CLEAR - 1) + 1 if serial else 0


def proof_of(secret: bytes) -> int:
    """Names a group key. Only who holds that key can work it out."""
    return int.from_bytes(derive(secret, b"held")[: PROOF_BITS // 8])


class Keyring:
    def __init__(self, identity: Identity, vault: Vault) -> None:
        self._identity, self._vault = identity, vault
        self.keys = [Key(0, identity.factory_key)]
        """Those that it accepts, oldest first."""
        self.sending = self.keys[0]
        self.edition, self._bank = Edition(), 0
        self.is_shut_out = False
        for bank in (0, 1):
            if (stored := self._read(bank)) and stored.supersedes(self.bulletin):
                self._hold(bank, stored)
        self.keep_from(self.keys[-1])

    @classmethod
    def of(cls, key: "bytes | Keyring") -> "Keyring":
        """A bare key is one that never changes."""
        return cls(Identity(0, key, b"", bytes), Vault()) if isinstance(key, bytes) else key

    @property
    def bulletin(self) -> Bulletin:
        return parse_bulletin(self.read(0, self.edition.size_bytes)) if self.edition.serial else Bulletin()

    def accepted(self, id_: int) -> Key | None:
        if id_ == self.sending.id:
            return self.sending
        return next((key for key in self.keys if key.id == id_), None)

    def send_with(self, key: Key) -> None:
        """It never goes back to an older one."""
        if key in self.keys and self.keys.index(key) > self.keys.index(self.sending):
            self.sending = key

    def keep_from(self, key: Key) -> None:
        """Forgets those that are older."""
        if key in self.keys:
            self.send_with(key)
            self.keys = self.keys[self.keys.index(key) :]

    def read(self, offset: int, length: int) -> bytes:
        """Of its bulletin."""
        at = self._bank * _BANK_BYTES + _SIZE_BYTES + offset
        return self._vault.read(at, min(length, self.edition.size_bytes - offset))

    def draft(self, offset: int, data: bytes) -> None:
        """Part of another bulletin."""
        self._vault.write((1 - self._bank) * _BANK_BYTES + _SIZE_BYTES + offset, data)

    def finish_draft(self, size_bytes: int) -> Bulletin | None:
        """None unless it is genuine. If it supersedes this node's, its key is accepted from now on."""
        spare = 1 - self._bank
        data = self._vault.read(spare * _BANK_BYTES + _SIZE_BYTES, size_bytes)
        bulletin = read_bulletin(data, self._identity.base_key)
        is_newer = bulletin is not None and bulletin.supersedes(self.bulletin)
        self._vault.write(spare * _BANK_BYTES, (size_bytes * is_newer).to_bytes(_SIZE_BYTES))
        if bulletin and is_newer:
            self._vault.sync()
            self._hold(spare, bulletin)
        return bulletin

    def _read(self, bank: int) -> Bulletin | None:
        size_bytes = int.from_bytes(self._vault.read(bank * _BANK_BYTES, _SIZE_BYTES))
        return read_bulletin(
            self._vault.read(bank * _BANK_BYTES + _SIZE_BYTES, size_bytes), self._identity.base_key
        )

    def _hold(self, bank: int, bulletin: Bulletin) -> None:
        self._bank, self.edition = bank, Edition.of(bulletin)
        if (secret := self._identity.group_key(bulletin)) is None:
            self.is_shut_out = True
            return
        key = Key(key_id(bulletin.serial), secret)
        self.keys.append(key)
        clash = next(position for position, each in enumerate(self.keys) if each.id == key.id)
        self.keep_from(self.keys[max(len(self.keys) - MOST_KEYS, (clash + 1) % len(self.keys))])
