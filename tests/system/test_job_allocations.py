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
