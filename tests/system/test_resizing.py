"""Nodes join and are drained while the others step, and machines fail in the middle of that."""

import re

import pytest

from cluster import CORTEX, ENDLESS
from harness import Scenario, wait_until

LONG = pytest.mark.long


def jumpers(jump):
    """With `jump=0` a move may be of any length, and every step has a tally."""
    return Scenario("jumpers", ENDLESS, f"side=24 jump={jump}")


def agents_on(cluster, node):
    return sum(int(one.get("agents", 0)) for one in cluster.status()["nodes"] if one["name"] == node.name)


def epochs(cluster):
    lines = (
        cluster.logged("begins at step") + cluster.logged("repeats no step") + cluster.logged("and replays")
    )
    return {re.search(r"epoch (\d+)", line)[1] for line in lines}


@pytest.mark.parametrize(
    "scenario",
    [jumpers(40), pytest.param(jumpers(0), marks=LONG), pytest.param(CORTEX, marks=LONG)],
    ids=["jump=40", "jump=0", "cortex"],
)
def test_two_nodes_join_and_two_are_drained_in_one_epoch(make_cluster, scenario):
    cluster = make_cluster(4).begin(scenario, save_every=20)
    before, recoveries = epochs(cluster), cluster.heard("recovery")
    draining_nodes = cluster.without(cluster.role("coordinator"))[:2]
    joiners = [cluster.add_node(), cluster.add_node()]
    for node in joiners:
        node.start()
    for node in draining_nodes:
        cluster.ask("drain", node.name)
        node.cut_power()
        node.swap_disk()
    wait_until(lambda: all(agents_on(cluster, node) for node in joiners), "both to have agents")
    cluster.goes_on(cluster.without(*draining_nodes))
    assert (epochs(cluster), cluster.heard("recovery")) == (before, recoveries)
    cluster.finish()


def test_nodes_that_get_sigterm_or_a_deadline_cost_no_step_and_the_first_return_to_work(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.options = ["--grace-period=600"]
    cluster.begin(jumpers(40), save_every=20)
    recoveries, coordinator = cluster.heard("recovery"), cluster.role("coordinator")
    other, drained, _ = cluster.without(coordinator)
    for node in (other, coordinator):
        node.process.terminate()
        assert node.process.wait() == 0
        node.kill()
        node.start()
        wait_until(lambda node=node: agents_on(cluster, node), "it to have agents again")
    cluster.ask("drain", drained.name, "--within", 1)
    drained.cut_power()
    cluster.goes_on(cluster.without(drained))
    assert cluster.heard("recovery") == recoveries
    cluster.finish()


def fault_cases():
    usual = {("join", "mover", 0), ("drain", "coordinator", 40)}
    return [
        pytest.param(change, victim, jump, marks=[] if (change, victim, jump) in usual else [LONG])
        for change in ("join", "drain")
        for victim in ("mover", "bystander", "coordinator")
        for jump in (40, 0)
    ]


@pytest.mark.parametrize(("change", "victim", "jump"), fault_cases())
def test_a_machine_loses_power_while_space_changes_hands(make_cluster, change, victim, jump):
    cluster = make_cluster(5).begin(jumpers(jump), save_every=20)
    coordinator = cluster.role("coordinator")
    bystander, mover = cluster.without(coordinator)[-2:]
    if change == "join":
        mover = cluster.add_node()
    lost = {"mover": mover, "bystander": bystander, "coordinator": coordinator}[victim]
    recoveries, rebalancings = len(cluster.heard("recovery")), len(cluster.logged("cuts move incrementally"))

    def strike_in_the_rebalancing():
        wait_until(lambda: len(cluster.logged("cuts move incrementally")) > rebalancings, "the cuts to move")
        lost.cut_power()

    if change == "join":
        mover.start()
        strike_in_the_rebalancing()
    else:
        with cluster.command("drain", mover.name) as drain:
            strike_in_the_rebalancing()
            if lost is not mover:
                drain.finish()
                mover.cut_power()
                mover.swap_disk()
    cluster.goes_on(cluster.without(lost, mover if change == "drain" else lost))
    print("recoveries:", cluster.heard("recovery")[recoveries:], *cluster.logged("from step"), sep="\n")
    cluster.finish()
