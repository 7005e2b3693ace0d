"""Nodes that share too few cores are slow, but none of them is dead."""

import os

import pytest

from checks import check_equals_reference
from harness import Scenario, run


@pytest.mark.long
def test_nodes_on_one_core_that_all_call_each_other_need_no_rollback(run_dir):
    scenario, core = Scenario("jumpers", 3, "side=24 jump=8"), max(os.sched_getaffinity(0))
    outcome = run(scenario, run_dir, "--nodes", 80, "--save-every", 3, prefix=["taskset", "-c", str(core)])
    check_equals_reference(scenario, outcome, save_every=3)
    assert not outcome.events("recovery"), outcome.events("recovery")
