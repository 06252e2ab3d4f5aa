"""Makes a scenario from an authority's own files. Start at `build.import_scenario`."""
