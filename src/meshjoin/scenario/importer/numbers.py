"""Which texts are numbers, and which numbers stand for no value.

1,234 is a thousand or one, so a file's other numbers must show its decimal mark. -99.9 is a code among
rainfall and a measurement among suctions, so a code is taken as one only where it stands apart.
"""

import re
from collections.abc import Callable, Collection, Iterable
from decimal import Context, Decimal
from functools import lru_cache
from itertools import pairwise

from meshjoin.scenario.importer.description import DecimalMark
from meshjoin.scenario.importer.sheets import Mask, Sheet
from meshjoin.scenario.importer.sources import Sources, is_among
from meshjoin.scenario.model import ScenarioError

USUAL_WORDS = ("na", "n/a", "#n/a", "nan", "null", "-", "--", "---")
USUAL_CODES = re.compile(r"-(99\.99?|9{3,}(\.9+)?|[67]999|32768)")
DOUBTFUL_CODES = re.compile(
    r"-99?|-9\.9+|99\.9+|9{3,}(\.9+)?|-?(8{3,}(\.8+)?|[67]999|32767|3276\.[78])|65535|6553\.5"
    r"|-?(?P<digit>\d)(?P=digit){2,}\.?(?P=digit)+"
)
APART = 3  # a code stands apart if it is this many times any other value of its sign
MOST_CODES, HIGHEST_CODE = 3, -90  # of those that are on no list, in one column

_OF_A_DOUBLE = Context(prec=15)
_GROUPED = r"[1-9][0-9]{{0,2}}(?:[{group} \u00a0\u202f'][0-9]{{3}})+"
_NUMBER = rf"[+-]?(?:(?:{_GROUPED}|[0-9]+)(?:{{mark}}[0-9]*)?|{{mark}}[0-9]+)(?:[eE][+-]?[0-9]{{{{1,2}}}})?"
_NUMBERS = {
    DecimalMark.POINT: re.compile(_NUMBER.format(group=",", mark=r"\.")),
    DecimalMark.COMMA: re.compile(_NUMBER.format(group=".", mark=",")),
}


@lru_cache(1 << 17)
def plain_number(text: str, mark: DecimalMark) -> str | None:
    """With a decimal point, and nothing between its thousands."""
    text = text.replace("\u2212", "-")
    if len(text) > 60 or not _NUMBERS[mark].fullmatch(text):
        return None
    sign = "." if mark == DecimalMark.POINT else ","
    return re.sub(rf"[^0-9eE+\-{sign}]", "", text).replace(",", ".")


@lru_cache(1 << 17)
def number_in(text: str, mark: DecimalMark = DecimalMark.POINT) -> Decimal | None:
    """A script writes 0.6 as 0.6000000000000001. Digits beyond those that a double holds are such noise."""
    if (plain := plain_number(text, mark)) is None:
        return None
    return _OF_A_DOUBLE.plus(Decimal(plain)) if "." in plain else Decimal(plain)


def decimal_mark(sheet: Sheet, positions: Iterable[int], rows: Mask) -> DecimalMark | None:
    """That which the numbers in these columns and rows show, if they show one."""
    texts = {
        text: (sheet.columns[p], code)
        for p in positions
        for code, text in sheet.columns[p].used(rows).items()
    }

    def row_of(text: str) -> int:
        return int((texts[text][0].codes == texts[text][1]).argmax())

    proofs: dict[DecimalMark, str] = {}
    doubts: dict[DecimalMark, str] = {}
    for text in texts:
        point, comma = (number_in(text, mark) for mark in DecimalMark)
        if (point is None) != (comma is None):
            proofs.setdefault(DecimalMark.POINT if comma is None else DecimalMark.COMMA, text)
        elif point != comma:
            doubts.setdefault(DecimalMark.COMMA if "," in text else DecimalMark.POINT, text)
    if len(proofs) == 1:
        return min(proofs)
    if proofs:
        first, second = sorted(proofs.values(), key=row_of)
        problem = f"{second} has another decimal mark than {first}, in line {sheet.lines[row_of(first)]}"
        raise sheet.error(row_of(second), f"{problem}. Write them alike")
    if doubt := doubts.get(DecimalMark.COMMA) or (sheet.separator == ";" and doubts.get(DecimalMark.POINT)):
        problem = f"{doubt} may have decimal places or thousands"
        raise sheet.error(row_of(doubt), f"{problem}. Give --decimal comma or --decimal point")
    return None


class Markers:
    """Those that the user or the format has named, and the usual words. -9999.0 is -9999, and n/a is N/A."""

    def __init__(self, sheet: Sheet, sources: Sources) -> None:
        named = [*sources.missing, *(*sheet.format.markers, *USUAL_WORDS) * sources.usual_markers]
        numbers = {number_in(each) for each in named} | {number_in(each.replace(",", ".")) for each in named}
        self._words, self._numbers = {each.lower() for each in named}, numbers - {None}

    def include(self, text: str, number: Decimal | None) -> bool:
        return text.lower() in self._words or number in self._numbers


def _far_below(values: Collection[Decimal]) -> list[Decimal]:
    """No list has every maker's code, such as -127 or -7777. But codes are few, and lie far from the rest."""
    lowest = sorted(values)[: MOST_CODES + 1]
    for count, (code, above) in reversed(list(enumerate(pairwise(lowest), start=1))):
        if code <= HIGHEST_CODE and code < APART * min(above, Decimal(0)):
            return lowest[:count]
    return []


def codes_among(
    values: Collection[Decimal],
    name: str,
    sources: Sources,
    error_at: Callable[[Decimal, str], ScenarioError],
) -> list[Decimal]:
    """Those of a column's values that stand for none. Raises an error about one that may or may not."""
    if not sources.usual_markers or is_among(name, sources.measured):
        return []
    written = {value: f"{value.normalize():f}" for value in values}
    usual = [value for value, text in written.items() if USUAL_CODES.fullmatch(text)]
    doubtful = [value for value, text in written.items() if DOUBTFUL_CODES.fullmatch(text)]
    doubtful += _far_below(written.keys() - {*usual, *doubtful})
    others = [Decimal(0), *(written.keys() - {*usual, *doubtful})]
    least, most = APART * min(others), APART * max(others)
    for value in dict.fromkeys([*usual, *doubtful]):
        if (value in usual) == (least <= value <= most):
            problem = f"{name} is {written[value]}, which may be a measurement or a code for none"
            raise error_at(value, f"{problem}. Give --missing={written[value]}, or else --measured {name}")
    return usual
