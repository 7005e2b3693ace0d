"""`halo submit` again: it gives the run that it made, or says why not, and never deletes that run."""

import pytest

from harness import Scenario, reference


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    return cluster


def small(seed, steps=4):
    return Scenario("spheres", steps, "side=12", seed)


def finish(cluster, *words):
    """Returns the run's number and its last digest."""
    outcome = cluster.ask("submit", *words, "--watch", "--json")
    return outcome.events("submitted")[0]["run"], outcome.done["digest"]


def refusal(cluster, *words):
    with cluster.command("submit", *words, "--watch", "--json") as client:
        assert client.finish(code=2).output == ""
        return client.errors


def runs_of(cluster):
    return [int(run["run"]) for run in cluster.status()["runs"]]


def test_going_on_from_the_clusters_latest_run_is_safe_to_repeat(cluster):
    finish(cluster, *small(1).arguments())
    further = ["--from", cluster.file, "--steps", 8, "--keep", 6]
    made = finish(cluster, *further, "--forget-earlier")
    assert finish(cluster, *further, "--forget-earlier") == made
    assert finish(cluster, *further) == made
    assert runs_of(cluster) == [made[0]]

    other, _ = finish(cluster, *small(2).arguments())
    assert f"has made run {made[0]}" in refusal(cluster, *further, "--forget-earlier")
    third, digest = finish(cluster, *further)
    assert digest == reference(small(2, 8)).done["digest"]
    assert runs_of(cluster) == [made[0], other, third]
    cluster.verify("--run", made[0], "--step", 6)

    assert finish(cluster, *further, "--seed", 3)[0] != third
