"""Invents scenarios. Start at `recipe.Recipe` for what can be asked for, and `build.generate` to get it."""
