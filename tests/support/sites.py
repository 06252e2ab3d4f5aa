"""A deployment's base in this process, with no API, and a gateway that only keeps what it is given."""

from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta

from meshjoin.gateway import messages as g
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
    deposit = b""

    def send(self, messages):
        self.deposit = next((each.deposit for each in messages if isinstance(each, g.Keep)), self.deposit)

    def end(self, reason):
        assert "dialled again" in reason


class Life(Loop):
    @property
    def base(self):
        return self._base

    def at(self, time_s):
        self._clock.note_stamp(1000 * time_s)
        self.now_ms = self._clock.now_ms()
        return self

    def meet(self, gateway):
        self._take((gateway, g.Hello(g.VERSION, 1, 0, 1, 0, self.now_ms, b"")))
        self._take((gateway, g.Keeps(gateway.deposit)))
        self._speak()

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
        return "\n".join(self.base.desk.status(self.now_ms)["warnings"])


@contextmanager
def life_of(folder, at_s, gateway=None, dialling=None):
    life = Life(Folder.open(folder)).at(at_s)
    life.inbox.put(None)
    life.inbox.put(dialling and (dialling, g.Hello(g.VERSION, 1, 0, 1, 0, life.now_ms, b"")))
    if dialling:
        life.inbox.put((dialling, g.Keeps(dialling.deposit)))
    assert life.start()
    with closing(life):
        life.base.orders.carry_out(life.now_ms)
        if gateway:
            life.meet(gateway)
        yield life
        life._speak()
