"""What the base says of a running query's plan."""

from tests.stories.mesh import STORM, columns_of, query


def test_of_the_cells_that_a_group_shares_only_those_with_the_querys_sources_are_shown():
    near, far = (query(name, where=f"r.x {where}") for name, where in (("near", "< 500"), ("far", "> 500")))
    columns = "base", "rain soil soil", *["relay"] * 6, "rain soil soil"
    mesh = columns_of(*columns).running(near, far, strategy="centroid").run_to(420)
    assert len(mesh.base.steering.siting.cells) == 2
    for name, sources in (("near", [1, 2, 3]), ("far", [10, 11, 12])):
        [cell] = mesh.base.desk.explain(name)["cells"]
        assert sorted(cell["stored"] + cell["routed"]) == sources


def test_an_explanation_is_of_the_moment_that_it_was_begun_however_late_it_is_finished():
    mesh = columns_of("base", "relay", "rain soil soil", seconds=900).running(query()).run_to(420)
    at_once, finish = mesh.base.desk.explain("flash_flood"), mesh.base.desk.begin_explaining("flash_flood")
    mesh.noisy(200).measure(**STORM)
    assert mesh.run_to(900).base.desk.explain("flash_flood") != at_once
    assert finish() == at_once
