"""A planned query's answer for one window: its rows, which of them are in doubt, and what they cost.

`answerer` is the way in. It asks the sandbox, or `pair_listing` for the commonest and largest kind of query.
"""
