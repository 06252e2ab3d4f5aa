"""What each group of the client's calls needs of the client: a way to make a request and read its answer."""

from abc import ABC, abstractmethod
from typing import Any, TypeVar

T = TypeVar("T")


class Calls(ABC):
    @abstractmethod
    def _request(self, method: str, path: str, **options: Any) -> bytes: ...

    @abstractmethod
    def _parsed(self, kind: type[T], answer: bytes) -> T: ...

    @abstractmethod
    def _get(self, kind: type[T], path: str, **parameters: Any) -> T: ...

    @abstractmethod
    def _send(self, kind: type[T], method: str, path: str, /, **body: Any) -> T: ...
