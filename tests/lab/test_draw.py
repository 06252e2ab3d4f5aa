from pathlib import Path

from meshjoin.lab.draw import FIXED_STRATEGIES, draw_trial
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Shape, Weather
from meshjoin.scenario.topology import survey


def test_seeds_cover_every_shape_weather_and_strategy():
    trials = [draw_trial(seed) for seed in range(300)]
    assert {trial.recipe.shape for trial in trials} == set(Shape)
    assert {trial.recipe.weather for trial in trials} == set(Weather)
    assert {trial.strategy for trial in trials} == {"auto", *FIXED_STRATEGIES}
    assert all(8 <= trial.recipe.nodes <= 80 and trial.recipe.warmup_s >= 240 for trial in trials)


def test_a_full_size_mesh_gets_time_to_form():
    recipe = draw_trial(1, full_size=True).recipe
    assert (recipe.nodes, recipe.warmup_s) == (900, 600)


def test_even_the_smallest_meshes_with_roads_can_be_built():
    recipes = [draw_trial(seed).recipe for seed in range(300)]
    cramped = [recipe for recipe in recipes if recipe.shape != Shape.BASIN and recipe.nodes <= 9]
    assert cramped
    assert not any(survey(build_scenario(recipe, Path())).unreachable for recipe in cramped)
