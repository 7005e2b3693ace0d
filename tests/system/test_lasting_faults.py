"""No fault comes back for ever. The run gets past it, or ends and says why."""

import time

import pytest

from cluster import ENDLESS
from harness import ROOT, Scenario, halo, start_run, wait_until
from known_bugs import expect
from networks import needs_root
from small_model import scattered, write_model

RUNAWAY = ROOT / "tests" / "models" / "runaway.cpp"


def follow_to_its_end(client):
    """The run finishes, fails or is refused, and does not go back to one step again and again."""

    def has_ended():
        recoveries = client.events("recovery")
        steps = [event["from_step"] for event in recoveries]
        expect(not steps or steps.count(steps[-1]) < 5, f"it keeps going back: {recoveries[-1:]}")
        return client.popen.poll() is not None

    wait_until(has_ended, "its end")


def expect_an_end(scenario, folder):
    with start_run(scenario, folder, "--save-every=0") as process:
        follow_to_its_end(process)


def saves_within(cluster, seconds, meanwhile):
    """Whether two more steps are saved."""
    goal, deadline = len(cluster.heard()) + 2, time.monotonic() + seconds
    while len(cluster.heard()) < goal and time.monotonic() < deadline:
        meanwhile()
        time.sleep(0.1)
    return len(cluster.heard()) >= goal


def begin_paced(cluster, save_every):
    """A step takes 50 ms."""
    for node in cluster.nodes:
        node.env = {"STEP_MS": "50"}
        node.start()
    cluster.submit(Scenario(RUNAWAY, ENDLESS), save_every=save_every)
    cluster.watch().wait_for("saved")
    return cluster


def test_a_world_too_small_to_lay_out_is_not_tried_for_ever(run_dir, tmp_path):
    setup = "world.size = {1e-120, 1e-120, 1e-120}; world.radius = world.longest_move = 1e-121;"
    source = write_model(tmp_path, setup=setup, populate=scattered(10), rule="")
    expect_an_end(Scenario(source, 100), run_dir)


def test_a_history_larger_than_one_file_is_saved_or_refused(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        members="std::array<halo::Observable, 32> all;",
        setup='for (int i = 0; i < 32; ++i) all[i] = world.histogram("h" + std::to_string(i), 0, 20, 4096);',
        rule="for (const auto one : all) self.observe(one, self.position().x);",
    )
    expect_an_end(Scenario(source, 100), run_dir)


@needs_root
@pytest.mark.long
def test_a_coordinator_whose_connections_keep_being_reset_is_left_out(make_cluster):
    cluster = begin_paced(make_cluster(5), save_every=300)
    victim = cluster.role("coordinator")
    others = ", ".join(node.host for node in cluster.without(victim))

    def reset():
        cluster.network.filter(victim.host, f"ip saddr {{ {others} }} meta l4proto tcp reject with tcp reset")
        time.sleep(0.3)
        cluster.network.heal()
        time.sleep(7.6)

    expect(saves_within(cluster, 200, reset), "four nodes are sound, and saves were 15 s apart")


@needs_root
@pytest.mark.long
def test_two_small_disks_do_not_hold_up_four_that_have_room(make_cluster):
    cluster = make_cluster(6)
    for node in cluster.nodes[3:5]:
        node.data.mkdir()
        halo("-t", "tmpfs", "-o", "size=8m", "disk", node.data, program="mount", prefix=node.prefix)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario("spheres", 200, "side=30"), "--keep-every=5")
    follow_to_its_end(cluster.watch())
    cluster.watchers[0].finish()


@pytest.mark.long
def test_a_rule_that_gets_nodes_killed_does_not_take_them_all_if_nothing_restarts_them(make_cluster):
    cluster = make_cluster(7)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario(RUNAWAY, 20, "fault=killed"))
    watcher = cluster.watch()

    def has_failed():
        expect(
            sum(not node.running() for node in cluster.nodes) < 5, "five nodes have died in one agent's rule"
        )
        expect("too few keepers" not in watcher.errors, "the rule has killed most of the voters")
        return watcher.popen.poll() is not None

    wait_until(has_failed, "the run to fail")
    assert "the run has failed" in watcher.finish(code=1).errors


@pytest.mark.long
def test_a_node_that_keeps_restarting_under_new_names_is_left_out(make_cluster):
    """Under one name it is, after its second failure."""
    cluster = begin_paced(make_cluster(5), save_every=200)
    node = cluster.role("worker")

    def settled_state():
        states = {each["name"]: each["state"] for each in cluster.status()["nodes"]}
        return states.get(node.name) in ("STEPPING", "SET_ASIDE") and states[node.name]

    for _ in range(5):
        if wait_until(settled_state, "work, or a refusal") == "SET_ASIDE":
            return
        node.kill()
        node.name += "x"
        node.start()
    expect(False, "it was given work after each failure")
