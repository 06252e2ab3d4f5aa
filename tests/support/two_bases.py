"""Two bases of one deployment, as real processes."""

from contextlib import suppress

import httpx

from meshjoin.serve.access import Access
from meshjoin.service.folder import Folder
from meshjoin.standby.survey import ACTIVE, STANDBY, survey
from tests.support.deployments import PATIENCE_S, once


class Pair:
    def __init__(self, members):
        self.folders = {name: Folder.open(members.folders[name]) for name in "ab"}
        self.roster, self._token = members.rosters["a"], Access.load(members.folders["a"]).operator_token
        members.start("ab")
        self._members, self.bases = members, {}
        self.restart()

    def stop(self, names):
        for name in self.bases.keys() & names:
            self.bases[name].terminate()
            self.bases[name].wait(PATIENCE_S)

    def start(self, names):
        self.bases |= {name: self._members.command("serve", self.folders[name].path) for name in names}

    def restart(self, names="ab"):
        self.stop(names)
        self.start(names)
        roles = once(lambda: {ACTIVE, STANDBY} <= (found := self.roles()).keys() and found)
        self.active, self.standby = roles[ACTIVE], roles[STANDBY]

    def roles(self):
        return {line.base: line.machine.name for line in survey(self.roster)}

    def ask(self, name, method, path, token=None, **body):
        """Until that base gives an answer."""
        url = f"{self.roster.machine(name).api_url}/api/v1{path}"
        options = {"headers": {"Authorization": f"Bearer {token or self._token}"}, "json": body or None}

        def answer():
            with suppress(httpx.TransportError):
                response = httpx.request(method, url, timeout=PATIENCE_S, trust_env=False, **options)
                return response.status_code not in (502, 503) and response

        return once(answer)
