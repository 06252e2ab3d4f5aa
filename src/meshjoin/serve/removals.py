"""Makes a removal safe to repeat. Its answer is committed first, so any base can give that again.

A name that never existed is still an error, as it may be a slip for one that ought to go.
"""

from typing import Any

from pydantic import BaseModel

from meshjoin.store.store import Store

REMEMBERED = 100  # of each kind


def answer_to_removal(store: Store, kind: str, name: str, present: BaseModel | None) -> dict[str, Any] | None:
    """Call it just before removing what is `present`. If nothing is, this gives what was last removed."""
    answers = store.state(key := f"removed {kind}") or {}
    if present:
        answers.pop(name, None)
        answers[name] = present.model_dump(mode="json")
        store.put_state(key, dict(list(answers.items())[-REMEMBERED:]))
    return answers.get(name)
