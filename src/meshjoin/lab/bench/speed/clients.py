"""Clients of the API that time their requests. Each is a process, so none shares the server's interpreter."""

import multiprocessing
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Barrier
from typing import NamedTuple

import httpx

from meshjoin.serve.access import Access

PATIENCE_S = 600


class Request(NamedTuple):
    path: str
    sql: str | None = None  # makes it a POST


class Reply(NamedTuple):
    seconds: float  # until its last byte
    status: int
    body: bytes


def ask(access: Access, requests: Sequence[Request], clients: int = 1) -> list[Reply]:
    """The clients start together, and each sends all the requests in turn. Replies come client by client."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(clients, context, _wait_for_all, (context.Barrier(clients),)) as pool:
        asked = [pool.submit(_ask, access.url, access.operator_token, requests) for _ in range(clients)]
        return [reply for replies in asked for reply in replies.result()]


def _wait_for_all(start: Barrier) -> None:
    start.wait(PATIENCE_S)


def _ask(url: str, token: str, requests: Sequence[Request]) -> list[Reply]:
    replies, bodies = [], dict[bytes, bytes]()  # equal bodies are held, and sent back, once
    headers = {"Authorization": f"Bearer {token}"}
    with httpx.Client(base_url=f"{url}/api/v1", headers=headers, timeout=PATIENCE_S, trust_env=False) as http:
        http.get("/identity")  # so that connecting is not timed
        for path, sql in requests:
            began_s = time.perf_counter()
            response = http.get(path) if sql is None else http.post(path, json={"sql": sql})
            seconds, body = time.perf_counter() - began_s, response.content
            replies.append(Reply(seconds, response.status_code, bodies.setdefault(body, body)))
    return replies
