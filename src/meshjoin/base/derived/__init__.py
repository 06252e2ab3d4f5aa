"""Answers the queries that read other queries' reports."""
