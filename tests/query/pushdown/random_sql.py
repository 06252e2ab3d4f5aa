"""Random SELECTs over the sample basin, of every shape that a rule handles and of many that none does."""

from random import Random

Tables = dict[str, str]  # by alias

_MEASURED = {"rain": ["mm"], "soil": ["saturation", "temp"], "river": ["level"]}
_STATIC_NUMBERS = {"limits": ["warn", "zone"], "crews": ["size", "zone"]}
_TEXTS = {"limits": "district", "crews": "crew"}
_LITERALS = ["0", "1", "2", "0.5", "-0.25", "0.15", "1.0", "5"]
_COMPARATORS = ["<", "<=", ">", ">=", ">=", "<>", "="]
_JOINS = ["JOIN"] * 8 + ["LEFT JOIN"] * 3 + ["RIGHT JOIN", "FULL JOIN"]


class RandomSql:
    """A `tame` query has only conditions that nodes can test, so that it often ends in flags or totals."""

    def __init__(self, random: Random) -> None:
        self._random, self._pick = random, random.choice
        self._aliases = iter("abcdefghijklmnopqrstuvw")
        self._tame = self._chance(0.6)

    def select(self) -> str:
        inner = self._simple()
        match self._pick(range(12)):
            case 0:
                return f"SELECT count(*) AS n, count(c0) AS m FROM ({inner})"
            case 1:
                return f"WITH w AS ({inner}) SELECT p.c0 FROM w p JOIN w q ON p.c0 <= q.c0"
            case 2:
                return f"SELECT c0::TEXT FROM ({inner}) EXCEPT ALL SELECT c0::TEXT FROM ({self._simple()})"
        return inner

    def _simple(self) -> str:
        tables, body = self._body({}, depth=0)
        near = self._one_side(tables)
        keys = [self._key(near if self._chance(0.9) else tables) for _ in range(self._pick([0, 1, 1, 2]))]
        shape = self._pick(["rows", "distinct", "groups", "groups", "groups"])
        if shape != "groups":
            items = keys if keys and shape == "distinct" else [*keys, self._number(tables)]
            return f"SELECT {'DISTINCT ' * (shape == 'distinct')}{_named(items)} {body}"
        aggregates = [self._aggregate(tables, near) for _ in range(self._pick([1, 1, 2, 3]))]
        select = f"SELECT {_named([*aggregates, *keys])} {body}"
        if keys:
            select += " GROUP BY " + self._pick(["{}", "{}", "{}", "ALL", "ROLLUP ({})"]).format(
                ", ".join(keys)
            )
        if self._chance(0.3):
            select += (
                f" HAVING {self._aggregate(tables, near)} {self._pick(_COMPARATORS)} {self._pick(_LITERALS)}"
            )
        return select + (" ORDER BY ALL LIMIT 2" if self._chance(0.15) else "")

    def _body(self, outer: Tables, depth: int) -> tuple[Tables, str]:
        """FROM and WHERE, and the tables that they make visible."""
        first = next(self._aliases)
        tables = {first: self._pick([*_MEASURED])}
        body = f"FROM {tables[first]} {first}"
        for _ in range(self._pick([0, 1, 1, 1, 2, 3] if depth == 0 else [0, 0, 1])):
            alias, table = next(self._aliases), self._pick([*_MEASURED, "soil", "limits", "crews", "nodes"])
            join = (
                "JOIN"
                if self._tame and table in _MEASURED
                else self._pick([*_JOINS, "SEMI JOIN", "ANTI JOIN"])
            )
            on = [self._link(tables, alias, table), *self._conditions(tables | {alias: table}, [0, 0, 1])]
            body += f" {join} {table} {alias} ON {' AND '.join(on)}"
            if join not in ("SEMI JOIN", "ANTI JOIN"):
                tables[alias] = table
        where = self._conditions(tables, [0, 1, 1, 2])
        if outer:
            where += [self._link(outer, first, tables[first]), *self._conditions(outer | tables, [0, 1])]
        if depth < 2 and self._chance(0.08 if self._tame else 0.4):
            where.append(self._subquery(outer | tables, depth + 1))
        return tables, body + (f" WHERE {' AND '.join(where)}" if where else "")

    def _subquery(self, outer: Tables, depth: int) -> str:
        tables, body = self._body(outer if self._chance(0.8) else {}, depth)
        test = self._pick(
            [
                f"EXISTS (SELECT 1 {body})",
                f"NOT EXISTS (SELECT 1 {body})",
                f"{self._static(outer)} NOT IN (SELECT {self._static(tables)} {body})",
                f"(SELECT count(*) {body}) < 2",
            ]
        )
        return f"({test} OR {self._condition(outer)})" if self._chance(0.2) else test

    def _link(self, tables: Tables, alias: str, table: str) -> str:
        other = self._pick([*tables])
        if table in _TEXTS or tables[other] in _TEXTS or self._chance(0.2):
            return f"{other}.zone {self._pick(['=', '=', '=', '<='])} {alias}.zone"
        if table == "nodes" and self._chance(0.5):
            return f"{other}.node = {alias}.node"
        return f"ST_DWithin({other}.pos, {alias}.pos, {self._pick(['5', '5', '7.5', f'{other}.bank * 9'])})"

    def _conditions(self, tables: Tables, counts: list[int]) -> list[str]:
        return [self._condition(tables) for _ in range(self._pick(counts))]

    def _condition(self, tables: Tables) -> str:
        if self._chance(0.25):
            template = self._pick(["({} OR {})", "NOT ({} AND {})", "NOT ({} OR {})"])
            return template.format(self._condition(tables), self._condition(tables))
        one, no = self._one_side(tables), self._pick(["", "NOT "])
        number, comparator = self._number(tables), self._pick(_COMPARATORS)
        return self._pick(
            [
                *[f"{self._number(one)} {comparator} {self._pick(_LITERALS)}"] * 4,
                *[f"{number} {comparator} {self._number(tables)}"] * 3,
                f"{number} {no}BETWEEN {self._static(tables)} AND {self._pick(_LITERALS)}",
                f"{number} {no}IN (0, 1, {self._static(tables)})",
                f"{self._text(one)} {no}LIKE '%r%'",
                f"{self._text(tables)} {comparator} {self._pick([self._text(one), repr('Farm'), repr('G')])}",
                f"{self._static(one)} IS {no}NULL",
                f"{self._static(one)} {no}IN (SELECT zone FROM {self._pick([*_TEXTS])} WHERE zone < 2)",
                f"{number} {comparator} (SELECT max(warn) FROM limits)",
                f"{self._static(one)} / 2 {comparator} 0.5",
                f"{self._static(one)} > 0 IS {no}TRUE",
            ]
        )

    def _aggregate(self, tables: Tables, near: Tables) -> str:
        number = self._number(tables)
        call = self._pick(
            [
                *["count(*)", f"sum({number})", f"avg({number})", f"min({number})", f"max({number})"] * 2,
                *[f"count(DISTINCT {self._key(near)})", f"max({self._static(near)})"] * 2,
                *[f"count({number})", f"sum(DISTINCT {self._static(near)})", f"fsum({self._static(near)})"],
            ]
        )
        if self._chance(0.1):
            call += f" FILTER (WHERE {self._condition(near)})"
        return self._pick(["{0}"] * 6 + ["2 * {0} - count(*)", "coalesce({0}, 7)"]).format(call)

    def _number(self, tables: Tables) -> str:
        templates = ["{0}"] * 8 + ["({0} + {1})", "({0} - {1})", "{0} * {1}", "abs({0} - {1})", "-{0} * 1.5"]
        if not self._tame:
            templates += ["({0} / 4)", "CASE WHEN {0} > 1 THEN {1} END", "coalesce({0}, {1})"]
        return self._pick(templates).format(self._leaf(tables), self._leaf(tables))

    def _leaf(self, tables: Tables) -> str:
        alias = self._pick([*tables])
        if tables[alias] in _MEASURED and self._chance(0.8):
            return f"{alias}.{'ts' if self._chance(0.05) else self._pick(_MEASURED[tables[alias]])}"
        return self._static(tables)

    def _static(self, tables: Tables) -> str:
        alias = self._pick([*tables])
        column = f"{alias}.{self._pick(_STATIC_NUMBERS.get(tables[alias], ['node', 'x', 'zone', 'bank']))}"
        return f"coalesce({column}, 1)" if self._chance(0.15) else column

    def _text(self, tables: Tables) -> str:
        alias = self._pick([*tables])
        return f"{alias}.{_TEXTS.get(tables[alias], 'name')}"

    def _key(self, tables: Tables) -> str:
        return self._pick([self._static(tables), self._static(tables), self._text(tables)])

    def _one_side(self, tables: Tables) -> Tables:
        alias = self._pick([*tables])
        return {alias: tables[alias]}

    def _chance(self, probability: float) -> bool:
        return self._random.random() < probability


def _named(items: list[str]) -> str:
    return ", ".join(f"{item} AS c{position}" for position, item in enumerate(items))
