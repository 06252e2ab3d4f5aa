"""What the client raises. They stand apart so that the command line can name them without loading it."""


class ApiError(Exception):
    """The request failed. The message is the server's reason."""


class Refused(ApiError):
    """The base understood, said no, and changed nothing."""


class NotFound(ApiError):
    """The base has no such thing. If it once had, that was lost with its store."""


class Failed(ApiError):
    """The service broke down over the request, so a change may or may not have been made."""


class Unreachable(ApiError):
    """No answer came, so a change may or may not have been made. Changes to queries are safe to repeat."""

    def __init__(self, url: str) -> None:
        super().__init__(f"no base station answers at {url}: it is down, or its run has ended")


class Superseded(Refused):
    """The text that was to be replaced is no longer the query's."""


class Gone(NotFound):
    """It was older than the base keeps, and has been removed."""
