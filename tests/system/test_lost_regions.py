"""A node is lost without notice, and stand-ins replay its region while the others wait, on real processes."""

import pytest

from cluster import CORTEX, JUMPERS
from test_heirs import add_spare
from test_recording import ENDLESS as SPROUTS
from test_recording import RECORD, tables_of, tables_of_reference

CONFIRMED = "of a lost node in"


def lose_until_replayed(cluster, lose, role="other"):
    """A loss at the very step of a save, or while it is committed, rolls all back. Another node then goes."""
    gone = []
    for victim in [cluster.role(role), *cluster.nodes]:
        if victim in gone:
            continue
        add_spare(cluster)
        lose(victim)
        victim.swap_disk()
        gone.append(victim)
        cluster.goes_on(cluster.without(*gone))
        if cluster.logged(CONFIRMED):
            break
        excuses = cluster.logged("no step since the last save") + cluster.logged("last save may be complete")
        assert len(excuses) == len(gone)
    assert len(cluster.logged("begins at step")) == len(gone)
    assert len(cluster.heard("recovery")) == len(gone)
    cluster.finish()


@pytest.mark.parametrize(
    ("scenario", "fault", "role"),
    [(CORTEX, "kill", "other"), (JUMPERS, "cut_power", "coordinator")],
    ids=["cortex", "silent coordinator"],
)
def test_the_survivors_keep_their_states(make_cluster, scenario, fault, role):
    cluster = make_cluster(5).begin(scenario, save_every=150)
    lose_until_replayed(cluster, lambda node: getattr(node, fault)(), role)


def test_rows_that_both_a_lost_node_and_its_stand_ins_record_come_out_once(make_cluster):
    cluster = make_cluster(4).begin(SPROUTS, *RECORD, save_every=150)
    lose_until_replayed(cluster, lambda node: node.kill())

    def export(_, *options):
        return cluster.ask("export", "--out=/dev/stdout", *options).output

    assert tables_of(None, export) == tables_of_reference(cluster.saved_step())
