"""An epoch adopts the running steppers, on real processes, so that no step is repeated."""

import subprocess

import pytest

from cluster import CORTEX, ENDLESS, PORT
from harness import Scenario, plugin_for_tests, wait_until
from networks import needs_root
from test_heirs import TAKEN_OVER, add_spare
from test_recording import ENDLESS as SPROUTS
from test_recording import RECORD, tables_of, tables_of_reference

ADOPTS = "running nodes, and repeats no step"


def restores(cluster):
    return cluster.logged("begins at step")


def reset_connections(node, peers):
    """Once, so that the links are sound again when they are tested."""
    ends = " or ".join(f"dst {peer.host}" for peer in peers)
    chosen = f"( {ends} ) and ( sport = :{PORT} or dport = :{PORT} )"
    subprocess.run([*node.prefix, "ss", "--kill", "--tcp", chosen], check=True, capture_output=True)


@needs_root
@pytest.mark.parametrize(
    "scenario",
    [CORTEX, Scenario(plugin_for_tests("foragers"), ENDLESS, "length=128 every=2")],
    ids=["cortex", "substance"],
)
def test_connections_that_break_cost_no_step(make_cluster, scenario):
    cluster = make_cluster(4).begin(scenario, save_every=20)
    before, recoveries = restores(cluster), cluster.heard("recovery")
    victim = cluster.role("other")
    reset_connections(victim, cluster.without(victim, cluster.role("coordinator")))
    wait_until(lambda: cluster.logged(ADOPTS) or restores(cluster) != before, "the next epoch")
    cluster.goes_on(cluster.nodes)
    assert (restores(cluster), cluster.heard("recovery")) == (before, recoveries)
    cluster.finish()


def test_a_coordinator_with_notice_gets_an_heir_and_every_row_comes_out_once(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.options = ["--grace-period=600"]
    cluster.begin(SPROUTS, *RECORD, save_every=40)
    before, recoveries, leaver = restores(cluster), cluster.heard("recovery"), cluster.role("coordinator")
    add_spare(cluster)
    cluster.goes_on()
    leaver.process.terminate()
    assert leaver.process.wait() == 0
    leaver.cut_power()
    leaver.swap_disk()
    cluster.goes_on(cluster.without(leaver))
    assert cluster.logged(ADOPTS) and cluster.logged(TAKEN_OVER)
    assert (restores(cluster), cluster.heard("recovery")) == (before, recoveries)
    cluster.finish()

    def export(_, *options):
        return cluster.ask("export", "--out=/dev/stdout", *options).output

    assert tables_of(None, export) == tables_of_reference(cluster.saved_step())
