"""Random well-typed SQL over the sample deployment, and random readings for it."""

from hypothesis import strategies as st

from tests.query.sample import SENSORS, TABLES, readings

Tables = tuple[str, str]

_COMPARATORS = st.sampled_from(["<", "<=", ">", ">=", "=", "<>", "!="])
_NOT = st.sampled_from(["", "NOT "])
_LITERALS = st.sampled_from(["0", "1", "2", "5", "-3", "0.5", "1.0", "-0.25", "0.05", "2.", "0.125"])
_TEXTS = st.sampled_from(
    ["a.owner", "b.owner", "a.kind", "B.Kind", "'farm'", "'O''Neill'", "'soil'", "'fb'", "'fc'", "''", "'zz'"]
)
_VALUES = st.sampled_from([0, 1, -1, 2, 5, 10, -10, 20, 25, 50, 100, -25, 32_767, -32_768])

table_pairs = st.sampled_from([("rain", "soil"), ("soil", "rain"), ("soil", "soil"), ("rain", "rain")])
measurements = st.lists(
    st.tuples(st.sampled_from(SENSORS), st.integers(0, 6), _VALUES, _VALUES), min_size=8, max_size=20
).map(lambda rows: readings(*rows))


def _format(template: str, *parts: st.SearchStrategy[str]) -> st.SearchStrategy[str]:
    return st.builds(template.format, *parts)


def numbers(tables: Tables) -> st.SearchStrategy[str]:
    measured = [f"{a}.{c.name}" for a, table in zip("ab", tables, strict=True) for c in TABLES[table].columns]
    others = [f"{alias}.{name}" for alias in "ab" for name in ("ts", "node", "x", "elevation")]
    leaves = st.sampled_from(measured * 4 + others) | _LITERALS

    def grow(inner: st.SearchStrategy[str]) -> st.SearchStrategy[str]:
        binary = st.sampled_from(["({} + {})", "({} - {})", "{} - {}", "{} * {}"])
        unary = st.sampled_from(["abs({0})", "-({0})", "({0}) * ({0})"])
        return st.builds(str.format, binary, inner, inner) | st.builds(str.format, unary, inner)

    return st.recursive(leaves, grow, max_leaves=3)


def conditions(tables: Tables) -> st.SearchStrategy[str]:
    number = numbers(tables)
    comparison = _format("{} {} {}", number, _COMPARATORS, number)
    rarer = st.one_of(
        _format("{} {}BETWEEN {} AND {}", number, _NOT, number, number),
        _format("{} {}IN ({}, {}, {})", number, _NOT, _LITERALS, _LITERALS, number),
        _format("{} {} {}", _TEXTS, _COMPARATORS, _TEXTS),
        _format("ST_DWithin(a.pos, b.pos, {})", st.sampled_from(["5", "4.99", "5.01"]) | number),
    )

    def grow(inner: st.SearchStrategy[str]) -> st.SearchStrategy[str]:
        templates = st.sampled_from(
            ["{} AND {}", "{} OR {}", "({} OR {})", "NOT ({} AND {})", "NOT {} OR {}"]
        )
        return st.builds(str.format, templates, inner, inner)

    return st.recursive(st.booleans().flatmap(lambda rare: rarer if rare else comparison), grow, max_leaves=3)
