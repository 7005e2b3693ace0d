"""A job takes the machines and the time that Slurm gives it. test_launchers.py has the real Slurm."""

import pytest

from batch_queue import SHORT, result_of
from networks import needs_root

pytestmark = needs_root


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
