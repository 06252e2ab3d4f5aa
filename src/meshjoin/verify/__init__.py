"""Checks the promises from a scenario and a run folder alone. Start at `verdict.verify`.

Nothing here imports the engine or the emulator, so a mistake of theirs cannot vouch for itself.
"""
