"""The door closes cleanly, whoever is at it."""

import asyncio
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

from meshjoin.doorway import keep_door


def test_a_connection_that_comes_just_as_the_door_closes_leaves_no_traceback():
    async def story():
        loop, errors = asyncio.get_running_loop(), []
        loop.set_exception_handler(lambda _, context: errors.append(context))
        listener = socket.create_server(("127.0.0.1", 0))
        door = asyncio.create_task(keep_door(listener, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), 1, None))
        await asyncio.sleep(0)
        with socket.create_connection(listener.getsockname()):
            loop.call_soon(door.cancel)  # in the very turn that finds the listener readable
            await asyncio.wait([door])
        return errors

    with ThreadPoolExecutor(1) as thread:
        assert thread.submit(asyncio.run, story()).result() == []
