"""The queries of the cookbook in docs/sql.md and of examples/queries.sql, each with the rows beneath it."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
EXAMPLES = [
    *re.findall(r"```sql\n(.*?)```", (ROOT / "docs/sql.md").read_text(), re.DOTALL),
    *re.findall(r"^CREATE QUERY .*\n(?:.+\n)+", (ROOT / "examples/queries.sql").read_text(), re.MULTILINE),
]
