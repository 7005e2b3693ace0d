"""`halo submit --import` of 3 MB goes over a sound uplink of 1 Mbit/s, which needs 80 s for its three copies;
it is given up after 64 s, again and again, and the nodes are said not to answer.

Class: broken promise
Promise: P121 (a command gives up when nobody answers, "however slow the link")
Figures: the command fails after 11 tries. With 4 Mbit/s the first succeeds.
Cause: `Upload` queues 16 slices for each target at once, and `Calls::tick` gives each call 64 s from then,
  however steadily the earlier ones are answered.
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, compiled, halo, main, sets, sh, until


def case(folder):
    c = Cluster(folder, 3, spare=1)
    c.start()
    model = [compiled(folder, "stones"), "--seed=1", *sets(stones=3000, noise=128)]
    halo("run", *model, "--steps=0", "--nodes=1", "--threads=1", "--dir", folder / "origin", must=True)
    halo("export", folder / "origin", "--format=hdf5", "--out", folder / "first.h5", must=True)
    c.await_nodes()
    rate = "4mbit" if CONTROL else "1mbit"
    sh(f"ip netns exec n4 tc qdisc add dev eth0 root tbf rate {rate} burst 4kb latency 300ms")
    words = [HALO, "submit", *model, "--steps=5", "--import", folder / "first.h5"]
    submit = sp.Popen(
        ["nsenter", "--net=/run/netns/n4", *words], env=c.env, stdout=sp.DEVNULL, stderr=sp.PIPE, text=True
    )
    until(lambda: submit.poll() is not None, 200)
    code = submit.poll()
    submit.kill()
    if code != 0:
        return f"after 200 s the exit code is {code}: {submit.stderr.read().splitlines()[-1]}"
    return "ok", "the run is accepted"


main(case, 400)
