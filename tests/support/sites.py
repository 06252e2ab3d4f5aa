"""A deployment's base in this process, with no API, and a gateway that only keeps what it is given."""

from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta

from meshjoin.gateway import messages as g
from meshjoin.gateway.kept import JOURNAL_BYTES, Kept, Safe
from meshjoin.serve.access import Access, Role
from meshjoin.serve.schemas import NewUser
from meshjoin.serve.users import AccessWithUsers
from meshjoin.service.config import Config
from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from tests.support.deployments import showers


def new_site(tmp_path):
    start = datetime.now(UTC).replace(microsecond=0) - timedelta(days=30)
    config = Config(start=start, commissioned=start, clock="emulated")
    return Folder.create(tmp_path / "site", showers(tmp_path / "scenario", hours=1), config).path


class Gateway:
    """With no room, it is one of an earlier release, which keeps no journal."""

    def __init__(self, node=0, room_bytes=JOURNAL_BYTES, kept=None):
        self.node, self.room_bytes, self.safe = (
            node,
            room_bytes,
            Safe(kept or Kept(), lambda _: None, room_bytes),
        )
        self.unsent, self.endings, self.received, self.is_cut = [], [], [], False

    @property
    def deposit(self):
        return self.safe.kept.deposit

    def greetings(self, now_ms):
        self.unsent, self.is_cut = [], False
        shown = self.safe.show()
        return [g.Hello(g.VERSION, 1, self.node, 1, 0, now_ms, b""), *shown[not self.room_bytes :]]

    def send(self, messages):
        for message in messages if not self.is_cut else ():
            self.received.append(message)
            if (answer := self.safe.answer(message)) is not None:
                self.unsent.append(answer)

    def end(self, reason):
        self.endings.append(reason)


class ToInbox(list):
    """Stands for a gateway's `unsent`, while the base reads its inbox itself."""

    def __init__(self, inbox, gateway, first):
        self.append = lambda message: inbox.put((gateway, message))
        for message in first:
            self.append(message)


class Life(Loop):
    @property
    def base(self):
        return self._base

    def at(self, time_s):
        self._clock.note_stamp(1000 * time_s)
        self.now_ms = self._clock.now_ms()
        return self

    def meet(self, gateway):
        for message in gateway.greetings(self.now_ms):
            self._take((gateway, message))
        self._speak()

    def cut(self, gateway):
        gateway.is_cut = True
        self._take((gateway, g.Goodbye(b"its wire is cut")))

    def _take(self, item):
        """Whatever the test does to the base directly, it does as an operator."""
        with self._keeper.history.asked(False):
            super()._take(item)

    def _speak(self):
        """Until its gateways have no more to say."""
        while True:
            with self._keeper.history.asked(False):
                super()._speak()
            if not (
                talking := [
                    each for each in self._keeper.mirrors if getattr(each, "unsent", None) and not each.is_cut
                ]
            ):
                return
            for gateway in talking:
                self._take((gateway, gateway.unsent.pop(0)))

    @property
    def access(self):
        access = AccessWithUsers(Access.load(self.store_path.parent))
        access.load_users(self.base.store.state)
        return access

    def add_user(self, name):
        return self.access.add(self.base.store, NewUser(name=name, role=Role.OPERATOR)).token

    def admits(self, token):
        return bool(self.access.holder_in({"authorization": f"Bearer {token}"}))

    @property
    def notices(self):
        return "\n".join(notice.text for notice in self.base.store.notices())

    @property
    def warnings(self):
        return "\n".join(self.base.catalog_api.status(self.now_ms)["warnings"])


@contextmanager
def life_of(folder, at_s, gateway=None, dialling=None):
    life = Life(Folder.open(folder)).at(at_s)
    life.inbox.put(None)
    if dialling:
        dialling.unsent = ToInbox(life.inbox, dialling, dialling.greetings(life.now_ms))
    else:
        life.inbox.put(None)
    assert life.start()
    with closing(life):
        life.base.orders.carry_out(life.now_ms)
        life._keeper.history._is_asked = True
        if gateway:
            life.meet(gateway)
        yield life
        life._speak()
