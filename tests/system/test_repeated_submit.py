"""`halo submit` again: it gives the run that it made, or says why not, and never deletes that run."""

import pytest

from harness import Scenario, halo, plugin_for_tests, reference, run, wait_until
from viewers import Served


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
    assert f"has made run {made[0]}" in refusal(cluster, *further)
    third, digest = finish(cluster, *further, "--name", "other")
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


def test_after_a_repeated_submit_beside_an_active_run_commands_must_name_their_run(cluster, tmp_path):
    """As in a script of `halo submit --watch && halo export`, which sees no warning."""

    def export(name, *words, code=0):
        words = ("--step", 4, "--format", "csv", "--out", tmp_path / name, *words)
        return halo("export", cluster.file, *words, prefix=cluster.network.client_prefix, code=code)

    def exported(name, *words):
        export(name, *words)
        return sorted((tmp_path / name).read_text().splitlines())

    def require_a_name():
        assert f"--run {first}" in export("unsure.csv", code=2).errors
        for words in (["watch"], ["stop"], ["resume"], ["submit", "--from", cluster.file, "--steps", 9]):
            with cluster.command(*words) as client:
                assert f"--run {second}" in client.finish(code=2).errors

    first, digest = finish(cluster, *small(1).arguments())
    own = exported("own.csv")
    second, _ = finish(cluster, *small(2).arguments(), "--keep", 4, "--save-every=0")
    cluster.ask("resume", "--steps", 10**9)

    assert finish(cluster, *small(1).arguments()) == (first, digest)
    require_a_name()
    assert cluster.status()["latest_runs"] == [str(first), str(second)]
    assert exported("named.csv", "--run", first) == own

    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    cluster.ask("stop", "--now", "--run", second)
    require_a_name()

    assert finish(cluster, *small(1).arguments()) == (first, digest)
    assert exported("again.csv") == own


def test_whoever_submits_an_active_run_again_need_not_name_it(cluster):
    finish(cluster, *small(1).arguments())
    endless = small(2, 10**9)
    active = cluster.submit(endless, save_every=0)["run"]
    finish(cluster, *small(1).arguments())
    with cluster.command("stop", "--now") as client:
        client.finish(code=2)
    assert cluster.submit(endless, save_every=0)["run"] == active
    cluster.ask("stop", "--now")
    assert cluster.status()["runs"][-1]["phase"] == "RUN_STOPPED"


def test_a_run_must_be_named_although_the_later_of_two_repeated_ones_is_forgotten(cluster):
    runs = [finish(cluster, *small(seed).arguments()) for seed in (1, 2)]
    cluster.submit(small(3, 10**9), save_every=0)
    assert [finish(cluster, *small(seed).arguments()) for seed in (1, 2)] == runs
    cluster.ask("forget", "--run", runs[1][0])
    with cluster.command("stop", "--now") as client:
        assert "which run is meant" in client.finish(code=2).errors


def test_an_earlier_run_does_not_pass_for_the_latest_once_that_is_forgotten(cluster):
    runs = [finish(cluster, *small(seed).arguments()) for seed in (1, 2, 3)]
    cluster.ask("forget", "--run", runs[2][0])
    with cluster.command("watch") as client:
        assert f"give --run {runs[1][0]} or --run {runs[0][0]}." in client.finish(code=2).errors
    cluster.ask("forget", "--run", runs[1][0])
    assert cluster.ask("watch", "--json").done["digest"] == runs[0][1]


def test_the_run_to_go_on_from_can_be_named_where_the_latest_is_in_doubt(cluster):
    runs = [finish(cluster, *small(seed).arguments())[0] for seed in (1, 2, 3)]
    cluster.ask("forget", "--run", runs[2])
    further = ["--from", cluster.file, "--steps", 8]
    assert "--from-run" in refusal(cluster, *further)
    made = {seed: finish(cluster, *further, "--from-run", runs[seed - 1]) for seed in (2, 1)}
    for seed, (_, digest) in made.items():
        assert digest == reference(small(seed, 8)).done["digest"]
    assert finish(cluster, *further, "--from-run", runs[1]) == made[2]
    assert f"no run {runs[2]}" in refusal(cluster, *further, "--from-run", runs[2])


def test_an_import_that_came_from_the_clusters_latest_run_is_stored_anew_as_status_says(cluster):
    finish(cluster, *small(1).arguments())
    further = ["--from", cluster.file, "--steps", 8]
    made = finish(cluster, *further)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        for shard in node.data.glob(f"vault/{made[0]:016x}/*.piece"):
            shard.unlink()
        node.start()

    def warning():
        return cluster.status()["runs"][-1]["warning"]

    wait_until(lambda: "if you add" in warning(), "the advice")
    assert finish(cluster, *further, *warning().split("if you add")[1].split()) == made
    cluster.ask("resume", "--watch")
    cluster.verify("--run", made[0], "--step", 8)


def test_going_on_from_the_cluster_can_be_repeated_after_another_command_was(cluster):
    finish(cluster, *small(1).arguments())
    further = ["submit", "--from", cluster.file, "--steps", 10**9, "--json"]
    made = cluster.ask(*further).events("submitted")[0]["run"]
    finish(cluster, *small(1).arguments())
    assert cluster.ask(*further).events("submitted")[0]["run"] == made


def test_the_live_page_shows_an_active_run_beside_a_repeated_one(cluster):
    finish(cluster, *small(1).arguments())
    cluster.submit(small(2, 10**9), save_every=50)
    wait_until(cluster.saved_step, "a save")
    finish(cluster, *small(1).arguments())
    with Served(cluster.file, prefix=cluster.network.client_prefix) as served:
        wait_until(lambda: served._body("/cloud") or "which run is meant" in served.errors, "a cloud")
        assert "which run is meant" not in served.errors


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


def test_a_repeat_gives_its_run_although_the_source_has_been_extended(cluster):
    source, _ = finish(cluster, *small(1).arguments())
    further = ["--from", cluster.file, "--steps", 8]
    made = finish(cluster, *further)
    cluster.ask("resume", "--run", source, "--steps", 5)
    cluster.ask("watch", "--run", source)
    assert finish(cluster, *further) == made


def test_a_repeat_of_a_branch_is_refused_if_the_source_has_been_extended(cluster):
    """The old run would be the wrong answer to whoever means to branch again, from the later step."""
    source, _ = finish(cluster, *small(1).arguments())
    branch = ["--from", cluster.file, "--steps", 8, "--seed", 2]
    made, _ = finish(cluster, *branch)
    cluster.ask("resume", "--run", source, "--steps", 5, "--watch")
    assert f"has made run {made}" in refusal(cluster, *branch)
    assert runs_of(cluster) == [made, source]


def test_a_repeat_is_refused_if_another_run_has_been_resumed(cluster):
    other, _ = finish(cluster, *small(2).arguments())
    source, _ = finish(cluster, *small(1).arguments())
    further = ["--from", cluster.file, "--steps", 8]
    made, _ = finish(cluster, *further)
    cluster.ask("resume", "--run", other, "--steps", 5, "--watch")
    assert f"has made run {made}" in refusal(cluster, *further)
    assert runs_of(cluster) == [source, made, other]
