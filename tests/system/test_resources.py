"""What a long life costs: etcd's memory, and files that nobody needs."""

import re
from pathlib import Path

from harness import Scenario, halo, processes_using, run, start_run, wait_until

TINY = Scenario("spheres", 0, "side=6")
MIB = 2**20


def peak_bytes(pid):
    return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def test_etcd_stays_small_while_every_step_is_kept(run_dir):
    """It took over 160 MiB when each step wrote the whole metadata to it."""
    with start_run(Scenario("spheres", 4000, "side=6"), run_dir, "--nodes", 2, "--keep-every", 1) as process:
        wait_until(lambda: sum('"saved"' in line for line in process.lines) >= 1200, "1,200 saved steps")
        members = [pid for pid, command in processes_using(run_dir).items() if "--initial-cluster" in command]
        assert members
        assert max(map(peak_bytes, members)) < 100 * MIB
        process.popen.terminate()
        process.finish(code=None)
    for step in (1, 1200):
        halo("verify", run_dir, "--step", step)


def test_a_finished_local_run_leaves_nothing_of_etcd(run_dir):
    run(TINY, run_dir, "--nodes", 2)
    assert sum(file.stat().st_size for file in run_dir.rglob("*")) < 10 * MIB


def test_forty_runs_that_are_forgotten_at_once_leave_nothing(make_cluster):
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    for number in range(40):
        cluster.submit(TINY, "--name", number, "--watch")
    last = cluster.submit(TINY, "--forget-earlier", "--watch")["run"]
    wait_until(
        lambda: {folder.name for folder in cluster.folder.glob("*/vault/*")} == {f"{last:016x}"}, "them to go"
    )
