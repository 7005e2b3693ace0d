"""A cluster takes any number of runs, one after another."""

import contextlib
import random
from pathlib import Path

import pytest

from harness import Scenario, plugin_for_tests, wait_until
from known_bugs import expect
from small_model import scattered, write_model


def started(cluster):
    for node in cluster.nodes:
        node.start()
    return cluster


def files_in_memory(node):
    count = 0
    for descriptor in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += "memfd" in str(descriptor.readlink())
    return count


def test_a_node_keeps_no_descriptor_for_the_settings_of_forgotten_runs(make_cluster):
    cluster = started(make_cluster(2))
    runs = 8
    for number in range(runs):
        cluster.submit(
            Scenario(plugin_for_tests("runaway"), 1, f"at={2 + number}"), "--forget-earlier", "--watch"
        )
    expect(max(map(files_in_memory, cluster.nodes)) < runs // 2, "each run has left a copy open")


@pytest.mark.long
def test_thirty_short_runs_do_not_fill_the_metadata(make_cluster, tmp_path):
    source = write_model(
        tmp_path,
        members="std::array<halo::Observable, 20> all;",
        setup='for (int i = 0; i < 20; ++i) all[i] = world.sum("gauge" + std::to_string(i));',
        populate=scattered(50),
        rule="for (const auto one : all) self.observe(one, self.normal());",
    )
    cluster = started(make_cluster(3))
    for seed in range(30):
        with cluster.command("submit", *Scenario(source, 350, seed=seed).arguments(), "--watch") as client:
            client.finish(code=None)
        expect(client.code == 0 or "too many saves" not in client.errors, f"run {seed}: {client.errors}")
        assert client.code == 0, client.errors


@pytest.mark.long
def test_the_log_segments_of_one_run_do_not_fill_the_metadata(make_cluster, tmp_path):
    """It takes 17,000 in empty metadata. Here earlier runs with long names have taken most of the room."""
    cluster = started(make_cluster(2))
    names = random.Random(1)
    for _ in range(100):
        name = f"--name={names.randbytes(20_000).hex()}"
        with cluster.command(
            "submit", *Scenario("spheres", 0, "side=12").arguments(), name, "--watch"
        ) as client:
            if client.finish(code=None).code != 0:
                assert "no room" in client.errors
                break
    source = write_model(
        tmp_path,
        setup='for (const char* name : {"a", "b"}) world.histogram(name, 0, 20, 4096);',
        populate=scattered(5),
    )
    scenario = Scenario(source, 3000)
    with cluster.command("submit", *scenario.arguments(), "--save-every=1", "--watch") as client:
        for saves in range(100, scenario.steps, 100):
            wait_until(
                lambda n=saves: len(client.lines) > n or client.popen.poll() is not None, "saved steps"
            )
        client.finish(code=None)
    expect("too many saves" not in client.errors, client.errors)
    assert client.code == 0, client.errors
