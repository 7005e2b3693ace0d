"""halo/neurite/pruning.hpp. The model observes its segments in every tenth step, and turns at step 100."""

import numpy as np

from checks import check_equals_reference, joined
from harness import Scenario, plugin_for_tests, reference, run

ARBORS = plugin_for_tests("arbors")


def observed(fate, steps=161):
    series = joined(reference(Scenario(ARBORS, steps, f"fate={fate}")).events("state"), "observables")
    return {name: np.array(values[100::10]) for name, values in series.items()}


def test_whole_trees_retract_no_faster_than_their_tips_and_take_their_synapses_along():
    seen = observed("retract", 201)
    assert seen["roots"][0] == 120 and seen["synapses"][0] > 20
    assert (
        0.5 * 10 * seen["cones"][2]
        <= seen["length"][1] - seen["length"][2]
        <= 0.5 * 10 * seen["cones"][1] * 1.1
    )
    assert not any(values[-1] for values in seen.values())


def test_a_cut_removes_all_beyond_it_and_nothing_else():
    seen = observed("prune_axons")
    assert (seen["axons"][-1], seen["synapses"][-1], seen["sites"][-1]) == (0, 0, 0)
    assert seen["dendrites"][-1] == seen["dendrites"][0] and seen["roots"][-1] == 60
    seen = observed("prune_branches")
    segments = seen["axons"] + seen["dendrites"]
    assert seen["branches"][0] > 100 and segments[-1] == segments[0] - seen["branches"][0]
    assert seen["cones"][-1] == 0


def test_a_released_synapse_frees_its_dendrite():
    seen = observed("release")
    assert seen["sites"][0] == seen["synapses"][0] > 20
    assert seen["sites"][-1] == seen["synapses"][-1] == 0


def test_nodes_agree_with_the_reference_while_neurites_come_and_go(run_dir):
    seen = observed("churn")
    assert (np.diff(seen["length"]) < 0).any() and seen["cones"][-1] > 0
    scenario = Scenario(ARBORS, 160)
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes", 3, "--random-layout-every", 7))
