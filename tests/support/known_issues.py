"""How a test shows a bug that is still open. docs/known-issues.md has a row for each name."""

import pytest


class StillOpen(AssertionError):
    """Only this is excused, so a story that can no longer be set up fails like any other."""


def known_issue(name: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=f"known issue: {name}")


def limit(name: str) -> pytest.MarkDecorator:
    """For what no design could do. docs/promises.md has a row for each name, with the proof."""
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=f"limit: {name}")


def promised(is_kept: object, otherwise: object) -> None:
    if not is_kept:
        raise StillOpen(otherwise)
