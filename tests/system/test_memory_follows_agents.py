"""A node's memory follows its agents and voxels, and not their pairs, the world's size or the threads."""

import re

import pytest

from harness import Scenario, halo, plugin_for_tests, reference, run, start_run, wait_until
from peaks import run_with_peak, watch_peak
from small_model import scattered, write_model

LIMIT_MIB = 320
LIMIT = f"--memory-limit={LIMIT_MIB}MiB"


def throngs(settings, steps=3):
    return Scenario(plugin_for_tests("throngs"), steps, settings)


@pytest.mark.parametrize("agents", ["cells=12000", "cells=8000 guests=8000"])
def test_a_pair_sum_over_a_dense_clump_takes_no_memory_by_the_pair(run_dir, tmp_path, agents):
    """All are each other's neighbours, so there are over 60 million pairs."""
    process, peak_mib = run_with_peak(throngs(f"{agents} filled=1", 2), run_dir, LIMIT)
    assert process.code == 0, process.errors
    assert peak_mib < LIMIT_MIB / 2
    by_lists = run(throngs(f"{agents} filled=1 lists=true", 2), tmp_path / "lists")
    assert process.done["digest"] == by_lists.done["digest"]


@pytest.mark.parametrize("guests", [0, 1500])
def test_pairs_that_are_too_many_to_keep_are_each_added_once(run_dir, guests):
    scenario = throngs(f"cells=1500 guests={guests} filled=5", 20)
    outcome = run(scenario, run_dir, "--block-agents=200", env={"HALO_AUDIT": "1"})
    assert outcome.done["digest"] == reference(scenario).done["digest"]


def test_billions_of_plots_take_no_memory_and_are_warned_of(run_dir):
    with start_run(throngs("side=20000 filled=20000"), run_dir, LIMIT) as process:
        pid = process.wait_for("node")["pid"]

        def has_worked_for_a_second():
            with open(f"/proc/{pid}/stat") as status:
                return sum(map(int, status.read().rpartition(")")[2].split()[11:13])) > 100

        assert watch_peak(process, has_worked_for_a_second) < LIMIT_MIB / 2
        warning = "world.plot_side = 16 cuts world.populated into 1953125000 plots"
        wait_until(lambda: warning in process.output + process.errors, "the warning")


def test_a_node_runs_only_the_threads_that_it_has_memory_for(run_dir, tmp_path):
    scenario = Scenario("spheres", 4, "side=48")
    process, peak_mib = run_with_peak(scenario, run_dir, "--threads", 192, LIMIT)
    assert process.code == 0, process.errors
    assert peak_mib <= LIMIT_MIB
    assert process.done["digest"] == run(scenario, tmp_path / "one").done["digest"]


def test_a_first_state_that_is_far_too_large_is_refused_within_the_limit(run_dir):
    """It would take 5,000 times the 100 MiB that the state may have."""
    process, peak_mib = run_with_peak(throngs("cells=5000000000 side=1300 filled=1300"), run_dir, LIMIT)
    assert process.code == 1 and "the first state does not fit" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB
    needs = [float(times) for times in re.findall(r"(\S+) times the", process.errors)]
    assert len(needs) >= 2 and all(4000 < need < 10000 for need in needs), process.errors


def test_so_is_an_addition_of_which_one_plot_is_too_large(run_dir):
    process, peak_mib = run_with_peak(throngs("dose=10000000 plot_side=100"), run_dir, LIMIT)
    assert process.code == 1 and "in step 3 node node0 needs more" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB


FLOOD = """
#include <halo/halo.hpp>
struct Cell { std::array<double, 30> genes{}; HALO_PRIVATE(genes) };
struct Flood {
  bool by_births = false;
  void parameters(halo::Parameters& parameters) { parameters.add("by_births", by_births, "or by messages"); }
  void setup(halo::World& world) {
    world.size = {0.5, 0.5, 0.5};
    world.longest_move = 0;
    world.message<Cell>();
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(50); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const auto other = self.neighbours()[0];
    for (int left = 40'000; left > 0; --left)
      by_births ? void(self.give_birth(*self)) : self.send(other, *self);
  }
};
HALO_MODEL(Flood, Cell)
"""


@pytest.mark.parametrize("by_births", ["false", "true"])
def test_so_is_a_step_in_which_few_agents_make_too_much(run_dir, tmp_path, by_births):
    """All are on one page, after which the node would look at its memory anyway."""
    source = tmp_path / "flood.cpp"
    source.write_text(FLOOD)
    process, peak_mib = run_with_peak(Scenario(source, 2, f"by_births={by_births}"), run_dir, LIMIT)
    assert process.code == 1 and "in step 1 node node0 needs more" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB


def test_also_by_a_run_without_nodes():
    errors = halo("observe", *throngs("dose=10000000 plot_side=100").arguments(), LIMIT, code=None).errors
    assert "a step needs more memory than --memory-limit allows" in errors


@pytest.mark.parametrize(
    "voxels", ["grid_voxels=20000", "grid_voxels=500 sub_steps=3", "substance_voxels=500"]
)
def test_so_are_too_many_voxels(run_dir, voxels):
    process, peak_mib = run_with_peak(throngs(f"{voxels} side=100000"), run_dir, LIMIT)
    assert process.code == 1 and "have too many voxels" in process.errors, process.errors
    assert peak_mib <= LIMIT_MIB


def test_grids_are_shared_out_though_the_agents_begin_in_a_corner(run_dir, tmp_path):
    scenario = throngs("substance_voxels=210 side=1000 filled=10", 1)
    process, peak_mib = run_with_peak(scenario, run_dir, "--nodes=4", LIMIT)
    assert process.code == 0 and not process.events("recovery"), process.errors
    assert peak_mib <= LIMIT_MIB


BULKY_DOSE = """
#include <halo/halo.hpp>
#include <halo/lanes.hpp>
struct Cell {
  std::array<float, 50> shown{}, genes{};
  std::array<double, 25> memories{};
  HALO_VISIBLE(shown)
  HALO_PRIVATE(genes, memories)
};
struct Dosed {
  void setup(halo::World& world) {
    world.size = {60, 60, 60};
    world.longest_move = 1;
    world.add_agents(halo::at_step(0), {{}, world.size}, [](halo::Plot& plot) {
      for (auto left = plot.share(200'000); left > 0; --left) {
        Cell cell;
        const double first = plot.pick(1000);
        for (int at = 0; at < 50; ++at) cell.shown[at] = cell.genes[at] = cell.memories[at / 2] = first + at;
        plot.add(cell, plot.random_position());
      }
    });
  }
  void populate(halo::Plot&) const {}
  void step(halo::lanes::Agents<Cell> auto& self) const { self->genes[49] = self->genes[0] + self->shown[1]; }
};
HALO_MODEL(Dosed, Cell)
"""


def test_an_addition_to_one_block_is_merged_and_sorted_in_slices(run_dir, tmp_path):
    """Its rows take 122 MiB, so each of the block's columns has several."""
    source = tmp_path / "dosed.cpp"
    source.write_text(BULKY_DOSE)
    scenario = Scenario(source, 1)
    outcome = run(scenario, run_dir, env={"HALO_SORT_SEED": "8"})
    assert outcome.done["digest"] == reference(scenario).done["digest"]


def test_a_step_may_move_most_of_a_state_that_takes_half_of_the_limit(run_dir, tmp_path):
    """The cells take 565 MiB, and nine in ten jump, so the node cannot hold them before and after at once."""
    source = write_model(
        tmp_path,
        fields="std::array<double, 500> genes{}; HALO_PRIVATE(genes)",
        setup="world.size = {60, 60, 60}; world.walls = halo::Wall::periodic; world.longest_move = 25;",
        populate=scattered(146_000),
        rule="""self->genes[self.pick(500)] += self.neighbours().size();
            self.move_by((self.chance(0.9) ? 24 : 0.1) * self.random_direction());""",
    )
    scenario = Scenario(source, 2)
    process, peak_mib = run_with_peak(scenario, run_dir, "--memory-limit=1150MiB")
    assert process.code == 0 and not process.events("recovery"), process.errors
    assert peak_mib <= 1150
    assert process.done["digest"] == reference(scenario).done["digest"]
