"""Each term keeps its own extents, and a fault in an extent or in a subpopulation's test is the model's."""

import re

import pytest

from checks import check_equals_reference
from harness import Scenario, run
from small_model import write_model

TOUCHING = """
#include <halo/neurite.hpp>
struct Neuron { halo::neurite::Soma soma; HALO_VISIBLE(soma) };
struct Neurite { halo::neurite::Segment segment; HALO_VISIBLE(segment) };
struct Touching {
  halo::neurite::Mechanics<Neuron, Neurite> wide{.clearance = 1.5}, narrow{.clearance = 0.125};
  std::array<halo::PairSum, 4> sums;
  std::array<halo::Observable, 4> counts;
  halo::PairSum count_contacts(halo::World& world) {
    const halo::PairSum sum = world.pair_sum({});
    world.add_term(sum, [](const halo::Pair<Neurite>&) { return 1; }, halo::in_contact_within(4));
    return sum;
  }
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.extent<Neurite>([](const auto&) { return 1.25; });
    wide.setup(world);
    narrow.setup(world);
    world.radius = 10;
    sums = {wide.contact, narrow.contact, count_contacts(world)};
    world.extent<Neurite>([](const auto&) { return 0.75; });
    sums[3] = count_contacts(world);
    counts = {world.sum("wide"), world.sum("narrow"), world.sum("first"), world.sum("second")};
  }
  void populate(halo::Plot& plot) const {
    Neurite neurite;
    neurite.segment.diameter = 0.25;
    for (const double x : {5, 6, 7}) plot.add(neurite, {x, 5, 5});
  }
  void step(halo::Self<Neuron>) const {}
  void step(halo::Self<Neurite> self) const {
    for (size_t i = 0; i < 4; ++i) self.observe(counts[i], static_cast<double>(self.sum(sums[i]).count));
  }
};
HALO_MODEL(Touching, Neuron, Neurite)
"""


def test_a_later_extent_changes_no_earlier_term_and_a_librarys_none_of_the_models(tmp_path, run_dir):
    source = tmp_path / "touching.cpp"
    source.write_text(TOUCHING)
    scenario = Scenario(source, 2)
    outcome = run(scenario, run_dir)
    check_equals_reference(scenario, outcome)
    counts = {name: values[-1] for name, values in outcome.events("saved")[-1]["observables"].items()}
    assert counts == {"wide": 4, "narrow": 0, "first": 6, "second": 4}


@pytest.fixture(scope="module")
def faulty(tmp_path_factory):
    return write_model(
        tmp_path_factory.mktemp("faulty"),
        fields="int age = 0; HALO_VISIBLE(age)",
        members="""int fault = 0; halo::PairSum push; halo::Subpopulation<Cell> all;
            void parameters(halo::Parameters& list) { list.add("fault", fault, {0, 4}, "which one"); }
            static bool misbehave(int how, int age) {
              if (age == 3 && how == 1) __builtin_trap();
              for (volatile bool loops = age == 3 && how == 2; loops;) {}
              return true;
            }""",
        setup="""world.extent<Cell>([how = fault](const auto& c) { return 0.5 * misbehave(how, c.age); });
            all = world.subpopulation<Cell>(
                [how = fault - 2](const auto& c) { return misbehave(how, c.age); });
            push = world.pair_sum({});
            world.add_term(push, [](const halo::Pair<Cell>&) { return 1; }, halo::in_contact_within(1));""",
        rule="self->age += self.sum(push).count + self.neighbours(all, 1).size() < 1000;",
    )


@pytest.mark.parametrize(
    ("fault", "words"), [(1, "crashed"), (2, "has not returned"), (3, "crashed"), (4, "has not returned")]
)
def test_one_that_crashes_or_loops_is_named(fault, words, faulty, run_dir):
    failed = run(Scenario(faulty, 8, f"fault={fault}"), run_dir, "--rule-timeout", 1, code=1)
    assert re.search(f"step 3: an extent or a subpopulation's test of Cell {words}", failed.errors)
