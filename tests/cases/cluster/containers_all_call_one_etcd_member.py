"""Nodes in containers all call the same member of etcd, since each is process 1.

Class: speed
Cause: `RealClient` rotated its list of members by the id of its process.

By chance, the 21 nodes that are no keepers all choose one member of three once in 3 billion tries.
"""

import subprocess as sp

from _rig import HALO, Cluster, main, until


def case(folder):
    c = Cluster(folder, 24)
    c.start(1, 2, 3)
    others = c.nodes[3:]
    for n in others:
        container = [
            "nsenter",
            f"--net=/run/netns/n{n}",
            "unshare",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
        ]
        node = [
            HALO,
            "node",
            "--data",
            c.data(n),
            "--address",
            c.address(n),
            "--threads=1",
            f"--machine=m{n}",
        ]
        c.procs[n] = sp.Popen(container + node, env=c.env, stderr=sp.DEVNULL, start_new_session=True)

    callers, members = set(), set()

    def has_verdict():
        for n in others:
            call = f"ip netns exec n{n} ss -Htn state established dport = :7410".split()
            for line in sp.run(call, capture_output=True, text=True, check=True).stdout.splitlines():
                callers.add(n), members.add(line.split()[3])
        return len(members) > 1 or len(callers) == len(others)

    until(has_verdict, 120, "a connection of each node to etcd")
    told = f"the nodes call {sorted(members)}"
    return told if len(members) == 1 else ("ok", told)


main(case)
