"""SQL text -> logical plan -> joins and answers at the base, and predicate code for the nodes.

Nothing is imported here: a node imports `query.code`, and must not pay for numpy or sqlglot.
"""
