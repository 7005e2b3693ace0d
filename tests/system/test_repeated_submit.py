"""`halo submit` again: it gives the run that it made, or says why not, and never deletes that run."""

import pytest

from harness import Scenario, halo, plugin_for_tests, reference, run
from known_bugs import expect, known_bug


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


def test_a_run_that_was_resumed_to_another_end_is_not_given_as_the_one_asked_for(cluster):
    first, _ = finish(cluster, *small(1).arguments())
    cluster.ask("resume", "--steps", 6, "--watch")
    assert "has since been resumed" in refusal(cluster, *small(1).arguments(), "--forget-earlier")

    ends_early = Scenario(plugin_for_tests("treatment"), reference_ending() + 2)
    second, _ = finish(cluster, *ends_early.arguments())
    cluster.ask("resume", "--steps", ends_early.steps, "--watch")
    assert "has since been resumed" in refusal(cluster, *ends_early.arguments())
    assert runs_of(cluster) == [first, second]


def reference_ending():
    step = reference(Scenario(plugin_for_tests("treatment"), 400)).done["step"]
    assert step < 400
    return step


def test_the_run_of_a_repeated_submit_is_the_latest_again(cluster):
    first, digest = finish(cluster, *small(1).arguments())
    second, _ = finish(cluster, *small(2).arguments())
    assert finish(cluster, *small(1).arguments()) == (first, digest)
    assert runs_of(cluster) == [second, first]
    assert cluster.ask("watch", "--json").done["digest"] == digest

    active = cluster.submit(small(3, 10**9), save_every=0)["run"]
    again = cluster.ask("submit", *small(1).arguments())
    assert f"--run {first}" in again.errors
    assert runs_of(cluster) == [second, first, active]


@known_bug("W7")
def test_a_repeated_submit_beside_an_active_run_is_refused_or_followed_by_its_own_export(cluster, tmp_path):
    """As in a script of `halo submit --watch && halo export`, which sees no warning."""

    def exported(name):
        words = ["--step", 4, "--format", "csv", "--out", tmp_path / name]
        halo("export", cluster.file, *words, prefix=cluster.network.client_prefix)
        return sorted((tmp_path / name).read_text().splitlines())

    finish(cluster, *small(1).arguments())
    own = exported("own.csv")
    finish(cluster, *small(2).arguments(), "--keep", 4, "--save-every=0")
    cluster.ask("resume", "--steps", 10**9)

    with cluster.command("submit", *small(1).arguments(), "--watch") as client:
        again = client.finish(code=None)
    assert again.code == 0 or "--run" in again.errors, again.errors
    expect(again.code != 0 or exported("again.csv") == own, "both succeeded, and gave another run's agents")


def test_a_submit_that_watches_is_not_done_when_somebody_gives_its_run_another_end(cluster):
    endless = Scenario("spheres", 10**9, "side=48")
    with cluster.command("submit", *endless.arguments(), "--save-every=0", "--watch", "--json") as client:
        client.wait_for("submitted")
        cluster.ask("resume", "--steps", 2)
        assert "another last step" in client.finish(code=1).errors
    assert not client.events("done")


def test_a_repeat_does_not_delete_its_run_if_the_folder_to_start_from_has_gone_on(cluster, tmp_path):
    run(small(1), tmp_path / "local")
    further = ["--from", tmp_path / "local", "--steps", 8, "--forget-earlier"]
    made, _ = finish(cluster, *further)
    halo("resume", tmp_path / "local", "--steps", 6, "--threads=1")
    assert f"has made run {made}" in refusal(cluster, *further)
    assert runs_of(cluster) == [made]


@known_bug("L6")
def test_a_repeat_gives_its_run_although_the_source_has_been_extended(cluster):
    source, _ = finish(cluster, *small(1).arguments())
    further = ["--from", cluster.file, "--steps", 8]
    made = finish(cluster, *further)
    cluster.ask("resume", "--run", source, "--steps", 5)
    cluster.ask("watch", "--run", source)
    expect(finish(cluster, *further) == made, "the same command has made a second run")
