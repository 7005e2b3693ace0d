"""A `setup` may take as long as a rule may. Its node answers meanwhile, so nothing is taken for a fault."""

import contextlib
import subprocess
from dataclasses import replace

import pytest

from harness import Process, Scenario, halo, reference, run, wait_until
from known_bugs import expect
from small_model import write_model

EXEMPT = 'extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}\n'
HEAD = """#include <cstdlib>
    #include <filesystem>
    #include <fstream>
    #include <thread>
    using namespace std::chrono_literals;"""


def on_nodes(folder, code, where="node"):
    """The client is spared, and so is the trial that a node makes in another process, by default."""
    setup = f"""
        std::string program, command;
        std::ifstream words("/proc/self/cmdline");
        getline(getline(words, program, '\\0'), command, '\\0');
        if (command == "{where}") {{ {code} }}"""
    return Scenario(write_model(folder, head=EXEMPT + HEAD, setup=setup), 4)


def test_a_slow_setup_costs_no_recovery(make_cluster, tmp_path):
    scenario, cluster = on_nodes(tmp_path, "std::this_thread::sleep_for(12s);"), make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(scenario)
    watcher = cluster.watch()
    outcome = watcher.finish()
    assert watcher.events("recovery") == []
    assert "recover" not in outcome.errors
    assert not cluster.logged("is no longer the coordinator")
    assert outcome.done["digest"] == reference(scenario).done["digest"]


def test_a_node_that_is_told_to_end_in_setup_ends_and_does_not_blame_the_model(make_cluster, tmp_path):
    """Of three such ends, two fall on one node."""
    gate = tmp_path / "gate"
    wait = f"""std::ofstream(std::getenv("BEGUN")).put('1');
        while (!std::filesystem::exists("{gate}")) std::this_thread::sleep_for(20ms);"""
    scenario, cluster = on_nodes(tmp_path, wait), make_cluster(2)
    for node in cluster.nodes:
        node.env = {"BEGUN": str(tmp_path / node.name)}
        node.start()
    cluster.submit(scenario)

    def end_one_in_setup():
        node = wait_until(lambda: [n for n in cluster.nodes if (tmp_path / n.name).exists()], "a setup")[0]
        node.process.terminate()
        wait_until(lambda: not node.running(), "the node to end")
        node.kill()
        (tmp_path / node.name).unlink()
        node.start()

    for _ in range(3):
        end_one_in_setup()
    gate.touch()
    assert cluster.watch().finish().done["digest"] == reference(scenario).done["digest"]
    assert not cluster.logged("a model is refused")


def test_a_setup_that_overflows_its_stack_on_a_node_fails_the_run(run_dir, tmp_path):
    dive = """auto dive = [](auto& self, volatile char* up) -> void {
          volatile char here[999] = {*up};
          if (*here == 0) self(self, here);
          *up = *here;
        };
        char top = 0;
        dive(dive, &top);"""
    assert "its setup crashed" in run(on_nodes(tmp_path, dive), run_dir, code=1).errors


def blocked_on_one_node(make_cluster, tmp_path):
    """Returns the cluster, that node, and a sound scenario."""
    begun = tmp_path / "begun"
    block = f"""if (std::getenv("BLOCKS")) {{
        std::ofstream("{begun}").put('1');
        std::this_thread::sleep_for(1h);
    }}"""
    sound, blocking = on_nodes(tmp_path / "sound", ""), on_nodes(tmp_path / "blocking", block)
    cluster = make_cluster(4)
    cluster.nodes[-1].env = {"BLOCKS": "1"}
    for node in cluster.nodes:
        node.start()
    cluster.submit(replace(sound, seed=2))
    cluster.watch().finish()
    cluster.submit(blocking, "--rule-timeout=1000")
    wait_until(begun.exists, "the setup that blocks")
    return cluster, cluster.nodes[-1], sound


def test_the_next_run_does_not_wait_for_a_setup_that_was_stopped(make_cluster, tmp_path):
    cluster, _, sound = blocked_on_one_node(make_cluster, tmp_path)
    cluster.ask("stop")
    cluster.submit(sound)
    assert cluster.watch().finish().done["digest"] == reference(sound).done["digest"]
    assert not cluster.logged("the model's setup")


def test_a_drain_does_not_wait_for_a_setup_that_blocks(make_cluster, tmp_path):
    cluster, blocked, _ = blocked_on_one_node(make_cluster, tmp_path)
    with cluster.command("drain", blocked.name) as drain:
        with contextlib.suppress(subprocess.TimeoutExpired):
            drain.popen.wait(30)
        expect(drain.popen.poll() is not None, "the drain waits for the setup")
        drain.finish()
    cluster.watch().finish()
    assert not cluster.logged("the model's setup")


def test_the_drain_of_another_node_keeps_its_timeout_and_names_the_setup(make_cluster, tmp_path):
    cluster, blocked, _ = blocked_on_one_node(make_cluster, tmp_path)
    other = next(node for node in cluster.nodes if node not in (blocked, cluster.role("coordinator")))
    with cluster.command("drain", other.name, timeout_s=15) as drain:
        drain.popen.wait(60)
        assert f"node {blocked.name} is still in the model's setup" in drain.finish(code=1).errors


def test_a_local_run_that_is_interrupted_twice_in_setup_can_be_resumed(run_dir, tmp_path):
    gate, begun = tmp_path / "gate", tmp_path / "begun"
    wait = f"""std::ofstream("{begun}").put('1');
        while (!std::filesystem::exists("{gate}")) std::this_thread::sleep_for(20ms);"""
    gate.touch()
    run(on_nodes(tmp_path, wait), run_dir)
    gate.unlink()
    words = ("resume", run_dir, "--steps=8", "--threads=1")
    for _ in range(2):
        begun.unlink()
        with Process(*words) as resume:
            wait_until(begun.exists, "the setup")
            resume.popen.terminate()
            resume.finish(code=1)
    gate.touch()
    halo(*words)


@pytest.mark.parametrize("where", ["node", "--load-trial"])
def test_a_setup_may_sleep_only_as_long_as_it_may_compute(where, run_dir, tmp_path):
    """It would end after nine timeouts, which a setup that is kept from the processor is given."""
    scenario = on_nodes(tmp_path, "std::this_thread::sleep_for(18s);", where)
    assert "its setup has not returned after 2 s" in run(scenario, run_dir, "--rule-timeout=2", code=1).errors


def test_a_node_does_not_repeat_a_setup_that_took_too_much_memory_in_its_trial(run_dir, tmp_path):
    """The node might be killed for it, before its watchdog looks."""
    hog = """static std::vector<char> held(700 << 20, 1);
        while (held.back() == 1) std::this_thread::sleep_for(1s);"""
    ran = run(on_nodes(tmp_path, hog, "--load-trial"), run_dir, "--memory-limit=600M", code=1)
    assert "its setup was tried in a process of its own, which took more" in ran.errors
