"""An option that takes a moment. One that no mesh could read is bad input, and is not sent to be refused."""

from datetime import UTC, datetime
from typing import Any

from typer import BadParameter, Option

from meshjoin.serve.moments import TIMES, moment_ms


def time_option(name: str, help: str = f"One of: {TIMES}.", show_default: str | bool = True) -> Any:
    return Option(name, metavar="TIME", help=help, show_default=show_default, callback=_readable)


def _readable(text: str | None) -> str | None:
    try:
        if text is not None and not text.isdigit():  # digits may be seconds, which depends on the mesh
            moment_ms(text, 0, datetime.fromtimestamp(0, UTC), any_date=True)
    except ValueError as error:
        raise BadParameter(str(error)) from None
    return text
