"""A run stores its schema and its sources. Readers load no code, and other releases build the model again."""

import json
import shutil
import subprocess
import tomllib

import pytest

import halosim
from harness import BUILD, HALO, ROOT, Scenario, halo, reference, run
from test_plain_build import build_with_cmake

VERSION = halo("--version").output.split()[1]
EARLIER = "0.0." + "9" * (len(VERSION) - 4)

MODEL = """
#include <halo/halo.hpp>
%s
struct Cell { double value = 0; HALO_PRIVATE(value) };
struct Dish {
  halo::Grid food;
  void setup(halo::World& w) { w.size = {9, 9, 9}; food = w.grid({.name = "food", .voxels = 3}); %s }
  void populate(halo::Plot& p) const {
    for (auto n = p.share(20); n > 0; --n) p.add(Cell{}, p.random_position());
  }
  void step(halo::Self<Cell> self) const { %s }
};
HALO_MODEL(Dish, Cell)
"""
# It shows which compiler built the model, and in which order that makes two draws.
BY_COMPILER = "self.move_by(0.1 * __GNUC__ * self.normal() * self.random_direction());"


def write(file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(text)
    return file


def write_model(folder, gain=1):
    write(folder / "gain.hpp", f"constexpr double gain = {gain};\n")
    return write(folder / "dish.cpp", MODEL % ('#include "gain.hpp"', "", "self->value += gain;"))


def digest_of(*arguments, **options):
    return halo(*arguments, "--json", **options).done["digest"]


def warnings_of(outcome):
    return [event["text"] for event in outcome.events("warning")]


def another_release(version, root):
    """Yields the program of another release: this one, with another version in its bytes."""
    (root / "bin").mkdir()
    for part in ("include", "lib", "share", "bin/etcd"):
        (root / part).symlink_to(BUILD / part)
    program = root / "bin/halo"
    program.write_bytes(HALO.read_bytes().replace(f"{VERSION}\0".encode(), f"{version}\0".encode()))
    program.chmod(0o755)
    yield program
    program.unlink()


@pytest.fixture(scope="session")
def earlier(tmp_path_factory):
    yield from another_release(EARLIER, tmp_path_factory.mktemp("earlier"))


@pytest.fixture
def later(tmp_path_factory):
    yield from another_release(EARLIER.replace("0", "9"), tmp_path_factory.mktemp("later"))


def test_the_wheel_and_the_program_have_one_version_that_no_earlier_release_had():
    wheel = tomllib.loads((ROOT / "python/pyproject.toml").read_text())["project"]["version"]
    assert wheel == VERSION != "0.1.0"


def test_readers_load_no_code(tmp_path, run_dir):
    prelude = """#include <cstdlib>
extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}
const bool is_sound = std::getenv("RUINED") == nullptr || (std::_Exit(99), false);"""
    source = write(tmp_path / "dish.cpp", MODEL % (prelude, "", "self->value += is_sound;"))
    run(Scenario(source, 2), run_dir, "--keep=1")
    (run_dir / "model.so").unlink()
    ruined, archive = {"RUINED": "1"}, tmp_path / "archive"
    halo("verify", run_dir, "--sample", env=ruined, code=99)

    halo("archive", run_dir, "--out", archive, env=ruined)
    halo("diff", run_dir, archive, env=ruined)
    halo("status", "--cluster", run_dir, env=ruined)
    for place in (run_dir, archive):
        halo("verify", place, env=ruined)
        assert "kind Cell, 8 bytes: value" in halo("describe", place, env=ruined).output
        for kind in ("csv", "hdf5", "vtkhdf", "observables"):
            halo("export", place, "--format", kind, "--out", tmp_path / f"{place.name}.{kind}", env=ruined)
    header, *rows = (line.split(",") for line in (tmp_path / "archive.csv").read_text().splitlines())
    assert [row[header.index("value")] for row in rows] == ["2"] * 20


def test_after_an_edit_the_user_must_say_which_model_is_meant(tmp_path, run_dir):
    source = write_model(tmp_path)
    run(Scenario(source, 2), run_dir)
    halo("archive", run_dir, "--out", tmp_path / "archive")
    unedited = digest_of("reference", source, "--seed=1", "--steps=4")
    write_model(tmp_path, gain=2)

    going_on = ["reference", "--from", tmp_path / "archive", "--steps=4"]
    anew = ["run", "--from", run_dir, "--steps=4", "--dir", tmp_path / "new"]
    for command in (going_on, anew, ["resume", run_dir, "--steps=4"]):
        assert f"{tmp_path}/gain.hpp changed after the run began" in halo(*command, code=2).errors
    assert "gain.hpp differs" in halo("resume", run_dir, "--steps=4", "--model", source, code=2).errors
    assert digest_of(*going_on, source, "--from-here") != unedited
    assert digest_of(*going_on, "--stored-model") == unedited
    assert digest_of("resume", run_dir, "--steps=4", "--stored-model") == unedited
    halo("resume", run_dir)  # No step is left to make.

    (tmp_path / "gain.hpp").unlink()
    assert digest_of(*going_on) == unedited


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_another_release_builds_the_model_again_however_its_files_were_found(
    earlier, tmp_path, run_dir, compiler
):
    home = tmp_path / "höme of a user"
    names = ["beside", "above", "absolute", "plain", "marked", "searched", "forced"]
    folders = ["model", "", "elsewhere", "plain", "system", "searched", "forced"]
    for number, (name, folder) in enumerate(zip(names, folders, strict=True)):
        write(home / folder / f"{name}.hpp", f"#pragma once\nconstexpr double {name} = {2**number};\n")
    includes = ['"beside.hpp"', '"../above.hpp"', f'"{home}/elsewhere/absolute.hpp"']
    includes += ["<plain.hpp>", "<marked.hpp>", "<searched.hpp>"]
    text = "".join(f"#include {name}\n" for name in includes)
    total = " + ".join(names)
    step = f"self->value += {total} + TWICE(GAIN) + char(-1); {BY_COMPILER}"
    source = write(home / "model/dish.cpp", MODEL % (text, "", step))
    wrapper = write(
        home / "wrapper",
        f"#!/bin/sh\nexec {compiler} -isystem '{home}/system' -include '{home}/forced/forced.hpp' "
        """'-DTWICE(x)=(2 * (x))' "$@"\n""",
    )
    wrapper.chmod(0o755)
    env = {
        "HALO_CXX": f"'{wrapper}' -I'{home}/plain' -DGAIN=500 -funsigned-char",
        "CPLUS_INCLUDE_PATH": str(home / "searched"),
    }
    expected = digest_of("reference", source, "--seed=1", "--steps=4", env=env)
    run(Scenario(source, 2), run_dir, env=env, program=earlier)
    recorded = json.loads((run_dir / "run.json").read_text())["compiler"]
    assert recorded == subprocess.getoutput(f"{compiler} --version").splitlines()[0]
    halo("archive", run_dir, "--out", tmp_path / "archive", program=earlier)
    shutil.rmtree(home)

    assert f"built for halo {EARLIER}" in halo("describe", run_dir / "model.so", code=2).errors
    halo("verify", tmp_path / "archive", "--sample")
    assert digest_of("reference", "--from", tmp_path / "archive", "--steps=4") == expected
    resumed = halo("resume", run_dir, "--steps=4", "--json")
    assert (resumed.done["digest"], warnings_of(resumed)) == (expected, [])
    assert not home.exists()
    halo("verify", run_dir)
    halo("resume", run_dir, "--steps=5", env={"HALO_CXX": "false"})  # It has been built once and for all.


def test_a_stored_command_is_not_obeyed_and_no_other_model_is_built(earlier, tmp_path, run_dir):
    source, trace = write_model(tmp_path / "model"), tmp_path / "trace"
    wrapper = write(tmp_path / "wrapper", f'#!/bin/sh\ntouch {trace}\nexec g++ "$@"\n')
    wrapper.chmod(0o755)
    command = f"{wrapper} '-DUNUSED=$(touch {trace})' -fopt-info-all={trace}"
    run(Scenario(source, 2), run_dir, env={"HALO_CXX": command}, program=earlier)
    trace.unlink()

    going_on = ["reference", "--from", run_dir, "--steps=3", "--json"]
    assert "-DMORE=1 is new" in halo(*going_on, env={"HALO_CXX": "g++ -DMORE"}, code=2).errors
    (warning,) = warnings_of(halo(*going_on))
    assert "-fopt-info-all" in warning and "may differ" in warning
    assert not trace.exists()
    assert "is missing" in halo("resume", run_dir, "--model", source, code=2).errors


def test_a_plugin_without_sources_goes_on_only_with_a_model_that_fits(earlier, tmp_path, run_dir):
    source, plugin = write_model(tmp_path), tmp_path / "dish.so"
    halo("compile", source, "--out", plugin)
    whole = plugin.read_bytes()
    plugin.write_bytes(whole[: -16 - int.from_bytes(whole[-16:-8], "little")])  # as if built by hand
    run(Scenario(plugin, 2), run_dir, program=earlier)
    plugin.unlink()

    assert "--model FILE" in halo("resume", run_dir, "--steps=4", code=2).errors
    assert "MODEL --from" in halo("reference", "--from", run_dir, "--steps=4", code=2).errors
    other = write(tmp_path / "other.cpp", source.read_text().replace("double value", "float value"))
    assert "does not fit" in halo("resume", run_dir, "--steps=4", "--model", other, code=2).errors
    words = ["resume", run_dir, "--steps=4", "--model", source, "--json"]
    assert "no record of its compiler's options" in halo(*words, code=2).errors
    resumed = halo(*words, env={"HALO_CXX": "g++"})
    assert resumed.done["digest"] == reference(Scenario(source, 4)).done["digest"]
    (warning,) = warnings_of(resumed)
    assert "Results may differ" in warning


def test_a_model_of_several_files_that_cmake_has_built_is_built_again(later, tmp_path, run_dir):
    project = tmp_path / "project"
    write(project / "parts/gain.hpp", "double gain();\n")
    write(project / "gain.cpp", "#include <gain.hpp>\ndouble gain() { return GAIN; }\n")
    write(project / "dots.cpp", MODEL % ("#include <gain.hpp>", "", "self->value += gain();"))
    plugin = build_with_cmake(
        project,
        """
        target_sources(model_dots PRIVATE gain.cpp)
        target_include_directories(model_dots PRIVATE parts)
        set_source_files_properties(gain.cpp PROPERTIES COMPILE_DEFINITIONS GAIN=1)
        """,
    )
    run(Scenario(plugin, 1), run_dir)
    shutil.rmtree(project)
    resumed = halo("resume", run_dir, "--steps=4", "--json", program=later)
    assert resumed.done["digest"] == reference(Scenario(write_model(tmp_path), 4)).done["digest"]
    assert warnings_of(resumed) == []
    assert "has been built again" in resumed.errors + resumed.output


def test_a_field_may_be_made_visible(tmp_path, run_dir):
    """That changes the order in which the fields are listed, and no byte of a saved step."""
    for gain, fields in {1: "HALO_PRIVATE(value, age)", 2: "HALO_VISIBLE(age) HALO_PRIVATE(value)"}.items():
        text = MODEL % ("", "", f"self->value += {gain};")
        write(tmp_path / f"{gain}.cpp", text.replace("HALO_PRIVATE(value)", f"int age = 7; {fields}"))
    run(Scenario(tmp_path / "1.cpp", 2), run_dir / "1", "--keep=1")
    words = ["--from", run_dir / "1", "--from-step=1", "--steps=2", "--threads=1", "--dir", run_dir / "2"]
    halo("run", tmp_path / "2.cpp", *words, "--from-here")
    assert "value is 2 in the first and 3" in halo("diff", run_dir / "1", run_dir / "2", code=1).output


def test_the_run_of_another_release_is_not_reused(earlier, run_dir):
    scenario = Scenario("spheres", 1, "side=12")
    run(scenario, run_dir, program=earlier)
    assert "another version of halo" in run(scenario, run_dir, "--reuse", code=2).errors


def test_a_cluster_resumes_the_run_of_another_release(earlier, make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start(program=earlier)
    scenario = Scenario("spheres", 4, "side=12")
    words = [*scenario.arguments(), "--nodes=3", "--watch", f"--cluster={cluster.file}"]
    halo("submit", *words, program=earlier, prefix=cluster.network.client_prefix)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    resumed = cluster.ask("resume", "--steps=8", "--watch", "--json")
    assert resumed.done["digest"] == reference(Scenario("spheres", 8, "side=12")).done["digest"]
    assert warnings_of(resumed) == []
    assert "has been built again" in resumed.errors + resumed.output
    cluster.ask("verify")


def test_only_halos_own_variable_chooses_the_compiler(tmp_path):
    words = [
        "reference",
        write(tmp_path / "dish.cpp", MODEL % ("", "", BY_COMPILER)),
        "--seed=1",
        "--steps=2",
    ]
    usual = digest_of(*words)
    assert digest_of(*words, env={"CXX": "clang++"}) == usual
    assert digest_of(*words, env={"HALO_CXX": "clang++"}) != usual


def test_python_resumes_an_edited_model_only_when_told(tmp_path, run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    run(Scenario(write_model(tmp_path), 1), run_dir)
    write_model(tmp_path, gain=2)
    with pytest.raises(halosim.BadInput, match="gain.hpp changed"):
        halosim.open_run(run_dir).resume(steps=3).wait()
    assert set(halosim.open_run(run_dir).resume(steps=3, stored_model=True).wait().agents()["value"]) == {3}
