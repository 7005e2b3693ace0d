"""`halo plan` has the true count of any first state, or says that it has not."""

import json
import math
import re

import pytest

from harness import Scenario, halo, reference
from small_model import write_model

SETUP = "world.size = {side, side, side}; world.plot_side = 16;"
MEMBERS = """
  double side = 4000;
  int shape = 0;
  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {1, 1e6}, "of the world");
    parameters.add("shape", shape, {0, 6}, "of the first state");
  }
  static void ball(halo::Plot& plot, halo::Vec3 middle, double reach) {
    if (length(plot.box().centre() - middle) > reach + 16) return;
    for (const auto site : plot.lattice({.spacing = 1})) {
      if (length(site.position - middle) < reach) plot.add(Cell{}, site.position);
    }
  }
  static void scatter(halo::Plot& plot, uint64_t count) {
    for (; count > 0; --count) plot.add(Cell{}, plot.box().centre());
  }
"""
POPULATE = """
  const halo::Vec3 low = plot.box().low;
  if (shape == 0 || shape == 3) ball(plot, {800, 800, 800}, 40);
  if (shape == 1 && low.z == 320) scatter(plot, 7);
  if (shape == 2 && low.y == 160 && low.z == 320) scatter(plot, 1000);
  if (shape == 3) ball(plot, {100, 1500, 300}, 20), ball(plot, {1700, 90, 1100}, 9);
  if (shape == 4 || shape == 6) scatter(plot, plot.contains({99, 999, 555}) ? 3000000 : 0);
  if (shape == 5 || shape == 6) scatter(plot, plot.share(uint64_t(side * side * side / 40960)));
"""
SHAPES = ["colony", "sheet", "line", "colonies", "one_plot", "sparse", "one_plot_in_sparse"]


def sites_in_ball(reach):
    span = range(-reach, reach + 1)
    return sum(x * x + y * y + z * z < reach * reach for x in span for y in span for z in span)


def true_count(shape, side):
    along, sparse = side // 16, side**3 // 40960
    balls = [sites_in_ball(reach) for reach in (40, 20, 9)]
    counts = [balls[0], 7 * along**2, 1000 * along, sum(balls), 3_000_000, sparse, sparse + 3_000_000]
    return counts[SHAPES.index(shape)]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shapes")
    halo(
        "compile",
        write_model(folder, members=MEMBERS, setup=SETUP, populate=POPULATE),
        "--out",
        folder / "m.so",
    )
    return folder / "m.so"


def plan(model, shape, side, *options):
    return halo("plan", model, f"--set=shape={SHAPES.index(shape)}", f"--set=side={side}", *options)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_wide_world_is_counted_exactly(model, shape):
    outcome = plan(model, shape, 2000, "--count-for=280", "--json")
    figures, truth = json.loads(outcome.output), true_count(shape, 2000)
    assert [figures[f"first_agents{end}"] for end in ("", "_low", "_high")] == [truth] * 3
    assert figures["agents"] == truth and figures["first_agents_exact"] and not outcome.errors


def test_the_count_is_the_references_for_that_seed():
    planned = json.loads(halo("plan", "cortex", "--set=scale=0.01", "--seed=7", "--json").output)
    assert planned["first_agents"] == reference(Scenario("cortex", 0, "scale=0.01", seed=7)).done["agents"]


HUGE = 160_000  # 10^12 plots, of which no machine counts all in a second


@pytest.mark.parametrize("shape", ["colony", "sheet", "line", "one_plot", "sparse"])
def test_a_huge_world_gets_a_range_that_holds_the_truth(model, shape):
    outcome = plan(model, shape, HUGE, "--count-for=1", "--json")
    figures = json.loads(outcome.output)
    assert not figures["first_agents_exact"] and re.search(
        "^Warning: .*--count-for", outcome.errors, re.DOTALL
    )
    assert (
        figures["first_agents_low"] <= true_count(shape, HUGE) <= (figures["first_agents_high"] or math.inf)
    )
    assert figures["agents"] == (figures["first_agents_high"] or figures["first_agents_low"])
    assert figures["first_agents_high"] or shape != "sparse"


def test_a_plan_that_found_nothing_states_no_figure_as_sure(model):
    lines = plan(model, "one_plot", HUGE, "--count-for=1").output.splitlines()
    assert "unknown" in lines[0] and all("or more" in line for line in lines[1:]) and len(lines) == 7


def test_a_sample_of_a_large_even_state_is_close_and_the_same_each_time():
    first, second = (halo("plan", "spheres", "--set=side=1200", "--json") for _ in range(2))
    figures = json.loads(first.output)
    truth = 100**3 * reference(Scenario("spheres", 0, "side=12")).done["agents"]
    assert figures["first_agents_low"] <= truth <= figures["first_agents_high"] < 1.005 * truth
    assert first.output == second.output
