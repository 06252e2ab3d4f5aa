"""What runs beside the base in its process, such as the HTTP API."""

from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Service:
    """`entry` is "module:function". It is called as `function(host, **options)`, and may block for ever."""

    entry: str
    options: Mapping[str, object] = field(default_factory=dict)
