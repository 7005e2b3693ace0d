"""A job takes the machines and the time that Slurm gives it. test_launchers.py has the real Slurm."""

import pytest

from batch_queue import SHORT, result_of
from networks import needs_root

pytestmark = needs_root

SRUN_OF_COMPONENTS = """while (($#)); do
  group=0 excluded= task=()
  for (( ; $#; )); do
    word=$1; shift
    case $word in
      :) break ;;
      --het-group=*) group=${word#*=} ;;
      --exclude=*) excluded=${word#*=} ;;
      *) [[ $word == --* && ${#task[@]} == 0 ]] || task+=("$word") ;;
    esac
  done
  list=SLURM_JOB_NODELIST_HET_GROUP_$group
  for machine in ${!list//,/ }; do
    [[ ,$excluded, == *,$machine,* ]] && continue
    echo $machine >>tasks
    SLURMD_NODENAME=$machine "${task[@]}" --threads=1 &
  done
done
trap 'kill -USR1 $(jobs -p)' USR1
until wait; do :; done"""


@pytest.mark.parametrize(
    ("left", "limit", "ends"),
    [("INVALID", "INVALID", False), ("9:00", "INVALID", True), ("INVALID", "4:00:00", True)],
    ids=["over_a_year", "its_last_minutes", "past_the_limit"],
)
def test_a_job_knows_both_meanings_of_squeues_invalid(queue, left, limit, ends):
    queue.add_tool("squeue", f"echo $SLURM_JOB_ID {left} {limit}")
    assert ("Out of time" in queue.run(SHORT, code=int(ends)).errors) == ends
    assert queue.archives() == ([] if ends else ["step-10"])


def name_machines(queue, addresses):
    """No name of a machine can be looked up here."""
    nodes = "".join(
        f"NodeName={name} Arch=x86_64 NodeAddr={host} State=IDLE\n" for name, host in addresses.items()
    )
    names = "".join(f"{name}\n" for name in addresses)
    queue.add_tool("scontrol", f"[[ $* == *nodes* ]] && printf '{nodes}' || printf '{names}'")


def test_a_job_takes_slurms_addresses_if_its_names_are_only_labels(queue):
    name_machines(queue, {"spot-1": "127.0.0.2", "spot-2": "127.0.0.3"})
    queue.run(SHORT, "--nodes=2", "--timeout=20")
    assert queue.held_by("latest") == result_of(SHORT)


def test_a_job_that_can_look_up_no_machine_says_so_before_it_starts_any(queue):
    name_machines(queue, {"spot-1": "spot-1", "spot-2": "spot-2"})
    errors = queue.run(SHORT, "--timeout=1", code=2).errors
    assert "spot-1 cannot be looked up" in errors
    assert "--interface" in errors
    assert not (queue.folder / "srun-calls").exists()


def test_a_heterogeneous_job_has_one_node_on_each_machine_of_each_component(queue):
    queue.add_tool("scontrol", "[[ $3 ]] && tr , '\\n' <<<$3 || seq -f 127.0.0.%g 2 3")
    queue.add_tool("srun", SRUN_OF_COMPONENTS)
    lists = ["127.0.0.2,127.0.0.3", "127.0.0.2", "127.0.0.3,127.0.0.4"]
    env = {f"SLURM_JOB_NODELIST_HET_GROUP_{number}": hosts for number, hosts in enumerate(lists)}
    queue.run(SHORT, "--nodes=3", "--timeout=20", SLURM_HET_SIZE="3", **env)
    assert sorted((queue.folder / "tasks").read_text().split()) == ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    assert queue.held_by("latest") == result_of(SHORT)


@pytest.mark.parametrize(
    ("version", "has_option"),
    [
        ("slurm-wlm 22.05.8", False),
        ("slurm 24.05.7", False),
        ("slurm 24.11.0", True),
        ("slurm-wlm 25.05.2", True),
    ],
)
def test_a_node_that_runs_out_of_memory_is_not_to_end_the_others(queue, version, has_option):
    """An older srun refuses the option."""
    queue.add_tool("scontrol", f"[[ $1 == --version ]] && echo {version} || echo 127.0.0.2")
    queue.run(SHORT)
    assert ("--oom-kill-step=0" in (queue.folder / "srun-calls").read_text()) == has_option


def test_hosts_of_the_slurm_job_are_started_by_srun(queue):
    """mpirun would not outlive Slurm's notice of a preemption."""
    queue.add_tool("mpirun", "exit 1")
    queue.run(SHORT, "--hosts=127.0.0.4,127.0.0.2", "--nodes=2", ABSENT="127.0.0.3")
    assert {"--nodes=2", "--exclude=127.0.0.3"} <= set((queue.folder / "srun-calls").read_text().split())
    assert queue.held_by("latest") == result_of(SHORT)


def test_other_hosts_are_left_to_mpirun(queue):
    queue.add_tool("mpirun", "echo no route to the host; exit 1")
    assert "no route to the host" in queue.run(SHORT, "--hosts=127.0.0.2,127.0.0.9", code=1).errors
    assert not (queue.folder / "srun-calls").exists()
