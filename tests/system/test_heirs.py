"""A replacement catches up beside the run and takes over a leaving node's region, on real processes."""

import pytest

from cluster import CORTEX, ENDLESS
from harness import Scenario, plugin_for_tests, wait_until
from test_recording import ENDLESS as SPROUTS
from test_recording import RECORD, tables_of, tables_of_reference
from test_resizing import agents_on, epochs, jumpers

TAKEN_OVER = "has taken over at step"


def add_spare(cluster):
    spare = cluster.add_node()
    spare.options = ["--spare", "--grace-period=600"]
    spare.start()

    def is_waiting():
        return any("it is a spare" in node.get("reason", "") for node in cluster.status()["nodes"])

    wait_until(is_waiting, "the spare to be listed")
    return spare


def hand_over(cluster, leaver):
    heir, before = add_spare(cluster), len(cluster.logged(TAKEN_OVER))
    cluster.goes_on()
    assert agents_on(cluster, heir) == 0
    cluster.ask("drain", leaver.name)
    leaver.cut_power()
    leaver.swap_disk()
    assert len(cluster.logged(TAKEN_OVER)) == before + 1
    return heir


@pytest.mark.parametrize(
    "scenario",
    [
        CORTEX,
        Scenario(plugin_for_tests("foragers"), ENDLESS, "length=128 every=2"),
        pytest.param(jumpers(0), marks=pytest.mark.long),
    ],
    ids=["cortex", "substance", "jump=0"],
)
def test_a_spare_takes_over_from_a_drained_node_and_then_hands_over_itself(make_cluster, scenario):
    cluster = make_cluster(4).begin(scenario, save_every=20)
    before, recoveries = epochs(cluster), cluster.heard("recovery")
    leaver = cluster.role("other")
    heir = hand_over(cluster, leaver)
    hand_over(cluster, heir)
    cluster.goes_on(cluster.without(leaver, heir))
    assert (epochs(cluster), cluster.heard("recovery")) == (before, recoveries)
    assert not cluster.logged("cuts move incrementally")
    cluster.finish()


def test_a_spare_takes_over_from_a_node_that_gets_sigterm(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.options = ["--grace-period=600"]
    cluster.begin(jumpers(40), save_every=20)
    before, recoveries, leaver = epochs(cluster), cluster.heard("recovery"), cluster.role("keeper")
    add_spare(cluster)
    cluster.goes_on()
    leaver.process.terminate()
    assert leaver.process.wait() == 0
    cluster.goes_on(cluster.without(leaver))
    assert cluster.logged(TAKEN_OVER)
    assert (epochs(cluster), cluster.heard("recovery")) == (before, recoveries)
    cluster.finish()


def test_rows_that_both_a_node_and_its_heir_record_come_out_once(make_cluster):
    cluster = make_cluster(4).begin(SPROUTS, *RECORD, save_every=40)
    leaver = cluster.role("other")
    hand_over(cluster, leaver)
    cluster.goes_on(cluster.without(leaver))
    cluster.finish()

    def export(_, *options):
        return cluster.ask("export", "--out=/dev/stdout", *options).output

    assert tables_of(None, export) == tables_of_reference(cluster.saved_step())


def test_a_drain_ends_though_its_heir_is_lost(make_cluster):
    cluster = make_cluster(4).begin(jumpers(40), save_every=20)
    leaver, heir = cluster.role("other"), add_spare(cluster)
    with cluster.command("drain", leaver.name) as drain:
        wait_until(lambda: cluster.logged("is to hand its region to"), "the hand-over to begin")
        heir.cut_power()
        drain.finish()
    leaver.cut_power()
    leaver.swap_disk()
    cluster.goes_on(cluster.without(leaver, heir))
    cluster.finish()


def test_a_spare_steps_in_the_place_of_a_lost_node(make_cluster):
    cluster = make_cluster(4).begin(jumpers(40), save_every=20)
    lost, spare = cluster.role("other"), add_spare(cluster)
    lost.cut_power()
    cluster.goes_on(cluster.without(lost))
    wait_until(lambda: agents_on(cluster, spare) > 0, "agents on the spare")
    cluster.finish()
