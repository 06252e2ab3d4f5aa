"""Alarm rules for a generated basin's queries, as its operators might have written them."""

from collections.abc import Iterable
from pathlib import Path

from meshjoin.scenario.model import RULES_NAME, ScheduledQuery

RULES = {
    "flash_flood": """\
title = "Flash flood"
place = ["gauge"]
value = "mm"
unit = "mm"
severity = "severe"
clear_after = 3
instruction = "Heavy rain is falling on saturated ground. Check the crossings downstream."
""",
    "slope_risk": """\
title = "Landslip risk"
place = ["probe"]
value = "saturation"
unit = "% saturated"
severity = "moderate"
raise_after = 2
clear_after = 3
instruction = "A saturated slope is taking heavy rain. Inspect the roads below it."
""",
}
"""By the query that each one watches."""


def write_alarm_rules(folder: Path, queries: Iterable[ScheduledQuery]) -> None:
    names = [query.name for query in queries if query.name in RULES]
    sections = (f'[rules.{name}]\nquery = "{name}"\n{RULES[name]}' for name in names)
    (folder / RULES_NAME).write_text("\n".join(sections), encoding="utf-8")
