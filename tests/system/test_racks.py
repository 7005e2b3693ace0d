"""A rack is lost with all its machines."""

from cluster import PORT
from harness import wait_until


def test_the_run_goes_on_without_the_rack_of_all_keepers(make_cluster):
    cluster = make_cluster(7)
    for node, rack in zip(cluster.nodes, "aaabbcc", strict=True):
        node.options = [f"--rack={rack}"]
    keepers = cluster.begin().nodes[:3]

    def are_spread():
        voters = max(cluster.logged("is kept on"))
        return voters.count(f":{PORT}") == 5 and not all(node.address in voters for node in keepers)

    wait_until(are_spread, "five voters in three racks")
    for node in keepers:
        node.cut_power()
    cluster.goes_on(cluster.without(*keepers))
    cluster.finish()
