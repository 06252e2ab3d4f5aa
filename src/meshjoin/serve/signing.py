"""Signs a client's requests without sending its token, since it cannot know who listens at the address."""

import re
from collections.abc import Generator

import httpx

from meshjoin.serve.access import proof


class Proving(httpx.Auth):
    """Answers the nonce of a 401 with a proof, and sends that for as long as the run honours it.

    A request that got 401 was not carried out, so it is safe to repeat."""

    def __init__(self, token: str) -> None:
        """Raises UnicodeError for what cannot be a token."""
        token.encode("ascii")
        self._token, self._proof = token, "none"

    def auth_flow(self, request: httpx.Request) -> Generator[httpx.Request, httpx.Response, None]:
        request.headers["Authorization"] = f"Bearer {self._proof}"
        response = yield request
        asked = re.fullmatch(r'Bearer nonce="(\w+)"', response.headers.get("WWW-Authenticate", ""))
        if response.status_code == 401 and asked:
            self._proof = proof(self._token, asked[1])
            request.headers["Authorization"] = f"Bearer {self._proof}"
            yield request
