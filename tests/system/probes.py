"""A model that shows what it was given, for the tests of files and of Python's arrays."""

import itertools

import pytest

import halosim
from harness import HALO, halo

SOURCE = """
#include <halo/halo.hpp>
#include <vector>
enum class Phase : uint8_t { resting, growing, β };
struct Core { float diameter = 1; HALO_PRIVATE(diameter) };
struct Tumour {
  float radius = 4;
  Core core;
  Phase phase = Phase::resting;
  uint64_t tag = 0;
  bool flag = false;
  double seen = -1;
  halo::Id link;
  HALO_PRIVATE(radius, core, phase, tag, flag, seen, link)
};
struct Immune { halo::Id link; HALO_PRIVATE(link) };
struct Hour { double t, T; };
struct Dose { Phase clone; };
struct Probes {
  std::vector<Hour> hours;
  std::vector<Dose> doses;
  halo::Image image;
  bool divides = false;
  halo::Observable mass, ages;
  void parameters(halo::Parameters& p) {
    p.add("hours", hours, {{"t", &Hour::t}, {"T", &Hour::T}}, "a table");
    p.add("doses", doses, {{"clone", &Dose::clone, {"none", "9E10", "0.50"}}}, "a table of names");
    p.add("image", image, "an image");
    p.add("divides", divides, "each tumour cell has two children in each step");
  }
  void setup(halo::World& world) {
    world.size = {12, 12, 0};
    world.units = {.of = {{"births", "pg"}, {"deaths", "h"}, {"g/L", "mM"}}};
    world.grid({.name = "g/L", .voxels = {12, 12, 1}});
    mass = world.sum("births");
    ages = world.histogram("deaths", 0, 4, 2);
    world.count("above_0.0");
    world.count("above_0.1");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({5, 5, 0})) plot.add(Tumour{}, {5, 5, 0});
  }
  void step(halo::Self<Tumour> self) const {
    self->seen = image.at(self.position());
    if (!hours.empty()) self->seen = hours[0].T;
    if (!doses.empty()) self->phase = doses[0].clone;
    self.observe(mass, 1);
    self.observe(ages, 1);
    if (!divides) return;
    self.give_birth(Tumour{}, {});
    self.give_birth(Immune{}, {});
  }
  void step(halo::Self<Immune>) const {}
};
HALO_MODEL(Probes, Tumour, Immune)
"""


@pytest.fixture(scope="module")
def probe_model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("probes")
    (folder / "probes.cpp").write_text(SOURCE)
    halo("compile", folder / "probes.cpp", "--out", folder / "probes.so")
    return folder / "probes.so"


@pytest.fixture
def probe(probe_model, tmp_path, monkeypatch):
    """Runs that model, from a dict of agents or from a file, with the test's folder as the working one."""
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.chdir(tmp_path)
    numbers = itertools.count()

    def run(state=None, grids=None, steps=1, parameters=None, **options):
        state = halosim.FirstState(state, grids or {}) if isinstance(state, dict) else state
        options |= {"dir": f"run{next(numbers)}", "first_state": state, "parameters": parameters}
        return halosim.run(probe_model, seed=1, steps=steps, threads=1, **options)

    return run
