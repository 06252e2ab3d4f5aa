"""The seeds of the short swarm."""

from meshjoin.lab.draw import draw_trial

SHORT_SWARM = range(1, 13)
QUICK_SEEDS = sorted(SHORT_SWARM, key=lambda seed: draw_trial(seed).recipe.nodes)[:2]
