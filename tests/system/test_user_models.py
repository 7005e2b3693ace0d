"""A user's own model: written, compiled, cached, refused when impure, and built against the package."""

import subprocess

import pytest

from checks import check_equals_reference
from harness import BUILD, ROOT, Process, Scenario, halo, reference, run

TEMPLATE = """
#include <halo/halo.hpp>
{head}
struct Dot {{
  double value = 0.5;
  HALO_VISIBLE(value)
}};
struct Dots {{
  void setup(halo::World& world) {{
    world.size = {{8, 8, 8}};
    {setup}
  }}
  void populate(halo::Plot& plot) const {{ plot.add(Dot{{}}, plot.random_position()); }}
  void step(halo::Self<Dot> self) const {{ {rule} }}
}};
HALO_MODEL(Dots, Dot)
"""


def write_model(folder, rule="self->value += 1;", head="", setup=""):
    source = folder / "dots.cpp"
    source.write_text(TEMPLATE.format(head=head, setup=setup, rule=rule))
    return source


def digest_of(model, **options):
    return halo("reference", model, "--seed", 1, "--steps", 3, "--json", **options).done["digest"]


@pytest.mark.sample
def test_the_starter_runs_on_four_nodes(tmp_path, run_dir):
    halo("new", "my colony's", cwd=tmp_path)
    scenario = Scenario(tmp_path / "my colony's.cpp", 150)
    check_equals_reference(scenario, run(scenario, run_dir, "--nodes", 4))
    assert reference(scenario).done["agents"] > 100
    assert "exists already" in halo("new", scenario.model, code=2).errors


def test_the_cache_follows_what_is_included_and_is_safe_to_share(tmp_path):
    source = write_model(tmp_path, "self->value += gain;", '#include "gain.hpp"')
    cache = tmp_path / "cache"
    env = {"HALO_CACHE": str(cache)}
    (tmp_path / "gain.hpp").write_text("constexpr double gain = 1;")
    racers = [Process("describe", source, env=env) for _ in range(3)]
    for racer in racers:
        racer.finish()
    (plugin,) = cache.glob("*.so")
    kinds = {entry.suffix.split("-")[0] or entry.name for entry in cache.iterdir()}
    assert kinds == {".so", ".assembly", ".sum", "headers"}
    built = plugin.stat().st_mtime_ns
    first = digest_of(source, env=env)
    assert plugin.stat().st_mtime_ns == built

    (tmp_path / "gain.hpp").write_text("constexpr double gain = 2;")
    assert digest_of(source, env=env) != first


def test_a_model_that_does_not_compile_is_shown_with_its_line(tmp_path):
    errors = halo("describe", write_model(tmp_path, "self->valeu = 1;"), code=2).errors
    assert "dots.cpp:14:" in errors
    assert "valeu" in errors


def test_a_missing_compiler_is_named(tmp_path):
    assert (
        "set HALO_CXX"
        in halo("describe", write_model(tmp_path), env={"HALO_CXX": "no-such-c++"}, code=2).errors
    )


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_every_impurity_is_refused_with_its_replacement(compiler, tmp_path):
    rule = """
        std::mt19937 engine(std::random_device{}());
        self->value = std::exp(self->value) + std::sin(1.0) + std::pow(float(self->value), 2.0F) + std::rand()
            + std::time(nullptr) + std::uniform_real_distribution<double>()(engine)
            + std::chrono::steady_clock::now().time_since_epoch().count();"""
    source = write_model(tmp_path, rule, "#include <chrono>\n#include <ctime>\n#include <random>")
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    for advice in [
        "exp, use halo::exp",
        "sin, use halo::sin",  # which an optimiser folds away
        "pow, use halo::pow",
        "rand, use the agent's own random numbers",
        "std::random_device, use",
        "std::uniform_real_distribution, use",
        "time, use self.step()",
        "a std::chrono clock, use self.step()",
    ]:
        assert f"instead of {advice}" in errors


def test_exact_functions_are_allowed(tmp_path):
    rule = "self->value = halo::exp(std::fmod(std::sqrt(std::abs(std::floor(self->value) + 2)), 1.0));"
    source = write_model(tmp_path, rule)
    assert digest_of(source, env={"HALO_CXX": "g++"}) == digest_of(source, env={"HALO_CXX": "clang++"})


@pytest.mark.parametrize(
    ("setup", "words"),
    [
        ('world.grid({.name = "air", .voxels = 8, .diffusion = 1, .sub_steps = 1});', "'air'"),
        ('throw std::runtime_error("no such world");', "no such world"),
    ],
)
def test_a_world_that_cannot_work_is_bad_input(setup, words, tmp_path):
    assert words in halo("describe", write_model(tmp_path, setup=setup), code=2).errors


NO_VECTORISER = ("-fno-tree-vectorize", "-fno-tree-slp-vectorize")


def build_by_hand(source, *flags):
    plugin = source.with_suffix(".so")
    command = ["g++", "-std=c++20", "-O2", "-fPIC", "-shared", f"-I{ROOT}/include", *flags]
    return subprocess.run([*command, source, "-o", plugin, "-lsleef"], capture_output=True, text=True), plugin


def test_plugins_built_with_the_wrong_flags_are_refused(tmp_path):
    source = write_model(tmp_path)
    assert "-ffast-math" in build_by_hand(source, "-ffast-math")[0].stderr
    with open("/proc/cpuinfo") as processor:
        if " fma " not in processor.read():
            pytest.skip("the processor cannot fuse")
    assert "-ffp-contract=off" in halo("describe", build_by_hand(source, "-mfma")[1], code=2).errors


@pytest.mark.parametrize("level", ["-O2", "-O3"])
def test_a_plugin_whose_loops_may_be_vectorised_is_refused(level, tmp_path):
    plugin = build_by_hand(write_model(tmp_path), level, "-ffp-contract=off", "-fno-tree-slp-vectorize")[1]
    assert "-fno-tree-vectorize" in halo("describe", plugin, code=2).errors


ROUND_TRIP = """
#include <halo/halo.hpp>
struct Dot { halo::Vec3f heading; halo::Vec3 velocity; HALO_PRIVATE(heading, velocity) };
[[gnu::noipa]] void turn(Dot& dot, const halo::Vec3& direction) {
  dot.heading = narrow(direction);
  dot.velocity = 2.0 * widen(dot.heading);
}
struct Dots {
  void setup(halo::World& world) { world.size = {8, 8, 8}; }
  void populate(halo::Plot& plot) const { plot.add(Dot{}, {4, 4, 4}); }
  void step(halo::Self<Dot> self) const { turn(*self, self.random_direction()); }
};
HALO_MODEL(Dots, Dot)
"""


def test_a_vector_that_is_narrowed_and_widened_is_rounded(tmp_path):
    """g++ 12 skips that unless it is told not to. A plug-in that was built so is refused."""
    source = tmp_path / "dots.cpp"
    source.write_text(ROUND_TRIP)
    expected = digest_of(source, env={"HALO_CXX": "clang++"})
    assert digest_of(source, env={"HALO_CXX": "g++"}) == expected
    plugin = build_by_hand(source, "-O3", "-ffp-contract=off")[1]
    described = halo("describe", plugin, code=None)
    assert "-fno-tree-slp-vectorize" in described.errors or digest_of(plugin) == expected


@pytest.mark.parametrize("flags", ["-O2 -fno-inline", "-Os -ftree-vectorize"])
def test_a_plugin_is_refused_for_skipping_a_rounding_however_little_was_inlined(flags, tmp_path):
    head = """
    [[gnu::noipa]] void round_both(const double* __restrict given, double* __restrict sums) {
      sums[0] += static_cast<float>(given[0]);
      sums[1] += static_cast<float>(given[1]);
    }"""
    rule = "double given[]{0.1, 0.2}, sums[2]{}; round_both(given, sums); self->value = sums[0];"
    source = write_model(tmp_path, rule, head)
    plugin = build_by_hand(source, *flags.split(), "-ffp-contract=off")[1]
    described = halo("describe", plugin, code=None)
    assert "-fno-tree-slp-vectorize" in described.errors or digest_of(plugin) == digest_of(source)


def test_a_plugin_of_another_version_is_refused(tmp_path):
    source = tmp_path / "old.cpp"
    source.write_text('extern "C" { int halo_abi_version() { return 0; } void halo_make_plugin() {} }')
    assert "another version of halo" in halo("describe", build_by_hand(source)[1], code=2).errors


def test_a_prebuilt_plugin_that_calls_libm_is_refused(tmp_path):
    source = write_model(tmp_path, "self->value = std::log(self->value);")
    assert "halo::log" in halo("describe", build_by_hand(source, "-ffp-contract=off")[1], code=2).errors


def test_a_model_builds_against_the_installed_package_after_it_has_moved(tmp_path):
    def cmake(*arguments):
        subprocess.run(["cmake", *arguments], cwd=tmp_path, check=True)

    cmake("--install", BUILD, "--prefix", "installed")
    prefix = (tmp_path / "installed").rename(tmp_path / "moved")
    rule = """volatile double partly_set[4];
        partly_set[self.pick(4)] = 1;
        if (partly_set[0] + partly_set[1] + partly_set[2] + partly_set[3] != 1) throw "not zeroed";
        self->value = halo::sin(self->value) * self.uniform() + 0.1;"""
    source = write_model(tmp_path, rule)
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(dots CXX)\nfind_package(halo 0.1 REQUIRED)\n"
        "halo_add_model(dots dots.cpp ${PROJECT_BINARY_DIR})\n"
    )
    cmake("-S.", "-Bout", "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_BUILD_TYPE=Release")
    cmake("--build", "out")
    program = prefix / "bin" / "halo"
    assert digest_of(tmp_path / "out" / "dots.so", program=program) == digest_of(source, program=program)
    assert digest_of("epidemic", program=program) == digest_of("epidemic")
