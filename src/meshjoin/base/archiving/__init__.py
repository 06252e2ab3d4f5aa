"""Brings whole tables of readings home on a schedule, into Parquet files by day."""
