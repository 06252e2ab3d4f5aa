"""The group keys of a run, for a listener that has its master key, and overhears each bulletin spread."""

from meshjoin.deployment import BASE
from meshjoin.wire.bulletin import authority_of, read_bulletin
from meshjoin.wire.clear import Clear, KeyPage, read_clear
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Key, Keyring, Vault, key_id


class OverheardKeys:
    def __init__(self, master: bytes) -> None:
        self._authority = authority_of(master)
        self.newest_first = [self._authority.factory_key, master]
        """Before version 5, frames were sealed with the run's key itself."""
        self.ring = Keyring(self._authority.identity(BASE), Vault())
        """It only opens frames, and forgets no key."""
        self._pages: dict[int, dict[int, bytes]] = {}  # by their check, and then by number

    def hear(self, frame: Frame) -> Clear | None:
        """None if the frame is sealed."""
        message = read_clear(frame)
        if isinstance(message, KeyPage):
            pages = self._pages.setdefault(message.check, {})
            if message.number not in pages:
                pages[message.number] = message.data
                self._learn(b"".join(data for _, data in sorted(pages.items())))
        return message

    def _learn(self, data: bytes) -> None:
        if bulletin := read_bulletin(data, self._authority.base_key):
            secret = self._authority.group_key(bulletin.serial, bulletin.stolen)
            self.newest_first.insert(0, secret)
            self.ring.keys.insert(0, Key(key_id(bulletin.serial), secret))
