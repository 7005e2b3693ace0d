"""halo keeps within the limits that batch systems and containers set, and works within them."""

import os

import pytest

from harness import Scenario, halo, run
from networks import needs_root

GIB = 2**30


@needs_root
@pytest.mark.parametrize(
    ("groups", "files"),
    [
        (
            "0::/job/task",
            {
                "job/cpu.max": "100000 100000",
                "job/task/cpu.max": "max 100000",
                "job/memory.max": "max",
                "job/memory.high": 2 * GIB,
            },
        ),
        (
            "2:memory:/job\n1:cpu,cpuacct:/job",
            {
                "cpu,cpuacct/job/cpu.cfs_quota_us": 50000,
                "cpu,cpuacct/job/cpu.cfs_period_us": 50000,
                "memory/job/memory.limit_in_bytes": 2 * GIB,
            },
        ),
    ],
    ids=["version_2", "version_1"],
)
def test_control_groups_limit_cores_and_memory(tmp_path, groups, files):
    """The groups are plain files, which are mounted for this command alone."""
    (tmp_path / "list").write_text(groups + "\n")
    for name, text in files.items():
        (file := tmp_path / "groups" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(f"{text}\n")
    mounts = f"mount --bind {tmp_path}/groups /sys/fs/cgroup; mount --bind {tmp_path}/list /proc/$$/cgroup"
    prefix = ("unshare", "--mount", "sh", "-ec", mounts + '; exec "$@"', "sh")
    assert "with 1 cores and 1.8 GiB" in halo("doctor", prefix=prefix, code=None).output


@pytest.mark.parametrize("limit", ["as", "data"])
def test_a_run_fits_a_limit_just_above_the_machines_memory(run_dir, limit):
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
    scenario = Scenario("spheres", 1, "side=96")
    prefix = ("prlimit", f"--{limit}={memory + GIB // 4}", "--core=0")
    assert run(scenario, run_dir, "--nodes=1", prefix=prefix).done["step"] == 1
