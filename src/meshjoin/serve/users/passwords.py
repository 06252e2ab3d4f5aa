"""Hashes and checks passwords with Argon2id, and slows down whoever guesses.

Anyone who can reach the port can ask for a check, and each takes 64 MB and a fifth of a second. So one is
made at a time, few may wait, and the rest are turned away: a flood of them cannot starve the base or the API.
"""

import secrets
import threading
import time
from collections.abc import Hashable
from functools import cached_property

from argon2 import PasswordHasher
from argon2.exceptions import VerificationError

FREE_TRIES = 5
REST_S = 30  # between the tries that follow those
MOST_WAITING = 8
REMEMBERED_GUESSERS = 10_000


class TooManyTries(Exception):
    pass


class Passwords:
    def __init__(self) -> None:
        self._hasher = PasswordHasher(parallelism=1)
        self._places, self._turn = threading.Semaphore(MOST_WAITING), threading.Lock()
        self._failures: dict[Hashable, tuple[int, float]] = {}  # how many in a row, and when the last was

    def hash(self, password: str) -> str:
        with self._turn:
            return self._hasher.hash(password)

    def matches(self, guesser: Hashable, password_hash: str | None, password: str) -> bool:
        """With no hash it takes just as long, so nobody learns which names exist. Raises TooManyTries."""
        if not self._places.acquire(blocking=False):
            raise TooManyTries("too many are signing in at once: try again in a moment")
        try:
            with self._turn:
                return self._try(guesser, password_hash or self._decoy, password)
        finally:
            self._places.release()

    @cached_property
    def _decoy(self) -> str:
        return self._hasher.hash(secrets.token_hex())

    def _try(self, guesser: Hashable, password_hash: str, password: str) -> bool:
        failures, failed_s = self._failures.get(guesser, (0, 0.0))
        if failures >= FREE_TRIES and time.monotonic() - failed_s < REST_S:
            raise TooManyTries(f"too many wrong passwords: wait {REST_S} seconds")
        self._failures.pop(guesser, None)
        try:
            return self._hasher.verify(password_hash, password)
        except VerificationError:
            self._failures[guesser] = failures + 1, time.monotonic()
            if len(self._failures) > REMEMBERED_GUESSERS:
                del self._failures[next(iter(self._failures))]
            return False
