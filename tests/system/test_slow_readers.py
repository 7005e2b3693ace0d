"""A reader keeps its step until it is done, and ends whatever the model prints."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess
import sys

import pytest

from cluster import ENDLESS
from harness import HALO, ROOT, Process, Scenario, halo, run, wait_until
from known_bugs import expect
from networks import needs_root
from small_model import write_model


def test_an_archive_keeps_its_step_when_the_coordinator_restarts(make_cluster, tmp_path):
    cluster = make_cluster(4).begin(Scenario("spheres", ENDLESS, "side=48"), save_every=2)
    (out := tmp_path / "out").mkdir()
    coordinator = cluster.role("coordinator")
    with cluster.command("archive", "--out", out / "archive") as archive:
        wait_until(lambda: any(out.rglob("*.piece*")) or archive.popen.poll() is not None, "its first shard")
        archive.popen.send_signal(signal.SIGSTOP)
        coordinator.kill()
        coordinator.start()
        cluster.goes_on()
        archive.popen.send_signal(signal.SIGCONT)
        expect(archive.finish(code=None).code == 0, archive.errors)


def test_a_watch_ends_at_its_timeout_once_the_cluster_is_gone(make_cluster):
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario("spheres", ENDLESS, "side=6"))

    def watches_and_gives_up():
        """A loaded machine may take longer than that to give the first answer."""
        with cluster.command("watch", "--json", timeout_s=2) as watcher:
            wait_until(lambda: watcher.lines or watcher.popen.poll() is not None, "its first event")
            for node in cluster.nodes if watcher.lines else []:
                node.kill()
            assert "no coordinator has answered for 2 s" in watcher.finish(code=1).errors
            return watcher.lines

    wait_until(watches_and_gives_up, "a watch to be answered")


@pytest.mark.parametrize("command", ["status", "watch"])
@pytest.mark.parametrize("cluster_file", ["old", "gone"])
def test_a_reader_waits_for_the_cluster_of_a_resume_that_is_beginning(command, cluster_file, run_dir):
    """The test holds the folder's lock as `halo resume` does, before that has bootstrapped its cluster."""
    run(Scenario("spheres", 2, "side=6"), run_dir)
    if cluster_file == "gone":
        (run_dir / "cluster.toml").unlink()
    lock = os.open(run_dir, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with Process(command, run_dir, "--json", "--timeout=280") as reader:
        with contextlib.suppress(subprocess.TimeoutExpired):
            reader.popen.wait(1)
        assert reader.popen.poll() is None, reader.errors
        reader.popen.send_signal(signal.SIGSTOP)
        os.close(lock)
        with Process("resume", run_dir, "--steps", ENDLESS, "--threads=1", "--json") as resumed:
            resumed.wait_for("progress")
            reader.popen.send_signal(signal.SIGCONT)
            if command == "watch":
                reader.wait_for("progress")
            else:
                assert json.loads(reader.finish().output)["runs"][0]["phase"] == "RUN_ACTIVE"


def test_events_stay_json_if_a_model_prints_as_it_is_destroyed(run_dir, tmp_path):
    """Otherwise `halosim.run` never returns."""
    source = write_model(tmp_path, head="#include <cstdio>", members='~Cells() { std::printf("bye\\n"); }')
    outcome = halo("run", *Scenario(source, 2).arguments(), "--threads=1", "--dir", run_dir, "--json")
    expect(all(line.startswith("{") for line in outcome.lines), outcome.output)


LATE_PRINTS = {
    "global": {"head": '#include <cstdio>\nstruct Log { ~Log() { std::puts("late"); } } log_of_model;'},
    "thread": {
        "head": "#include <cstdio>\n#include <thread>",
        "setup": 'std::thread(std::puts, "late").join();',
    },
}


@pytest.mark.parametrize("where", LATE_PRINTS)
def test_what_a_model_prints_elsewhere_goes_to_standard_error(where, tmp_path):
    source = write_model(tmp_path, **LATE_PRINTS[where])
    outcome = halo("reference", *Scenario(source, 1).arguments(), "--json")
    assert "late" not in outcome.output
    assert "late" in outcome.errors


@pytest.mark.parametrize("rule", ['std::thread(std::puts, "stray").join();', '(void)!write(1, "stray", 5);'])
def test_events_stay_json_if_a_rule_prints_from_a_thread_or_to_the_descriptor(rule, tmp_path):
    source = write_model(
        tmp_path, head="#include <cstdio>\n#include <thread>\n#include <unistd.h>", rule=rule
    )
    outcome = halo("reference", *Scenario(source, 1).arguments(), "--json")
    expect("stray" not in outcome.output, "the model's text is among the events")
    assert "stray" in outcome.errors


@pytest.mark.parametrize("command", ["run", "plan"])
def test_output_stays_json_if_a_setup_writes_to_the_descriptor(command, run_dir, tmp_path):
    source = write_model(tmp_path, head="#include <unistd.h>", setup='(void)!write(1, "stray", 5);')
    options = ["--seed=1", "--steps=1", "--threads=1", "--dir", run_dir] if command == "run" else []
    outcome = halo(command, source, *options, "--json")
    assert [json.loads(line) for line in outcome.lines]
    assert "stray" in outcome.errors


def test_python_returns_whatever_a_model_writes_among_the_events(run_dir, tmp_path):
    source = write_model(tmp_path, head="#include <unistd.h>", setup=r'(void)!write(1, "a\xff\n1\nb", 6);')
    code = f"import halosim; halosim.run('{source}', seed=1, steps=2, threads=1, dir='{run_dir}')"
    code += f"; halosim.reference('{source}', seed=1, steps=2)"
    env = {"HALO": str(HALO), "PYTHONPATH": str(ROOT / "python")}
    halo("-B", "-c", code, program=sys.executable, env=env)


@needs_root
@pytest.mark.long
def test_a_large_history_can_be_watched_over_a_slow_link(make_cluster, tmp_path):
    """It has 20 MB, which takes 16 s at this rate."""
    source = write_model(
        tmp_path,
        members="halo::Observable places;",
        setup='places = world.histogram("places", 0, 20, 4096);',
        rule="self.observe(places, self.position().x); self.move_by(self.jitter(0.5));",
    )
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario(source, 600), "--watch", save_every=0)
    afar = cluster.add_node()
    shaping = "qdisc add dev port4 root tbf rate 10mbit burst 32k latency 100ms"
    halo(*shaping.split(), program="tc", prefix=cluster.network.client_prefix)
    with cluster.command("watch", on=afar) as watcher:
        with contextlib.suppress(subprocess.TimeoutExpired):
            watcher.popen.wait(90)
        expect(watcher.popen.poll() is not None, f"it has not ended: {watcher.errors}")
        watcher.finish()


@needs_root
@pytest.mark.long
def test_a_step_is_archived_over_a_slow_link(make_cluster, tmp_path):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario("spheres", 2, "side=30"), "--watch")
    afar = cluster.add_node()
    shaping = "qdisc add dev port4 root tbf rate 600kbit burst 32k latency 100ms"
    halo(*shaping.split(), program="tc", prefix=cluster.network.client_prefix)
    cluster.ask("archive", "--out", tmp_path / "archive", on=afar)
    halo("verify", tmp_path / "archive")
