"""Joins that `unnesting` cannot bring into view, so that they would be priced at nothing.

Each has a plainer spelling, so it is refused. Only a statement that joins, and reads sensor tables more
than once, can have many more rows than readings.
"""

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.answers.unnesting import union_to_split, unnested
from meshjoin.query.model import fold_case

FEW_READS = 15
"""A text with no more, as when a UNION of three tables is named five times, has the benefit of the doubt."""


def why_uncountable(tree: exp.Expr, deployment: Deployment) -> str | None:
    commons = {fold_case(common.alias): common.this for common in tree.find_all(exp.CTE)}
    counts = dict.fromkeys(map(fold_case, deployment.settings.tables), 1)

    def reads(part: exp.Expr) -> int:
        """Of sensor tables, with each WITH written out wherever it is named."""
        parts = part.walk(prune=lambda each: isinstance(each, exp.With))
        names = [fold_case(each.name) for each in parts if isinstance(each, exp.Table)]
        for name in names:
            if name in commons:
                counts[name] = reads(commons.pop(name))
        return sum(counts.get(name, 0) for name in names)

    if not tree.find(exp.Join) or reads(tree) < 2:
        return None
    for named in tree.find_all(exp.Table, exp.Subquery, exp.CTE):
        is_by_position = isinstance(named.this, exp.Identifier) or named.this.is_star
        if named.alias_column_names and is_by_position and reads(named):
            return "a join cannot be priced if readings are renamed by their position; name each with AS"
    if reads(tree) > FEW_READS and tree.find(exp.SetOperation) and union_to_split(unnested(tree, deployment)):
        return "a join cannot be priced over a UNION of so many parts; read each table once, with IN or OR"
    return None
