"""The reference runs a second, plain build of the rules, and so does not share a compiler's mistakes."""

import subprocess

import pytest

from harness import BUILD, Scenario, halo, reference, run
from test_user_models import NO_VECTORISER, ROUND_TRIP, build_by_hand, digest_of, write_model

# Builds models as halo did before it knew of the skipped rounding: with g++'s SLP vectoriser, and no probe.
CARELESS_COMPILER = r"""#!/bin/bash
for word; do
  [[ $word == -O3 ]] && careless=-ftree-slp-vectorize
  [[ $last == -o ]] && out=$word
  last=$word
done
g++ "$@" $careless || exit
if [[ " $* " == *" -E "* ]]; then
  grep -q 'return detail::skips_rounding();' "$out" || exit
  sed -i 's/return detail::skips_rounding();/return false;/' "$out"
fi
"""
NO_PLAIN_BUILD = "has no plain build"


@pytest.fixture
def miscompiled(tmp_path):
    """A source, and its plug-in, which skips a rounding."""
    source, plugin, compiler = tmp_path / "dots.cpp", tmp_path / "dots.so", tmp_path / "careless"
    source.write_text(ROUND_TRIP)
    compiler.write_text(CARELESS_COMPILER)
    compiler.chmod(0o755)
    halo("compile", source, "--out", plugin, env={"HALO_CXX": str(compiler), "HALO_CACHE": str(tmp_path)})
    right = reference(Scenario(source, 1)).done["digest"]
    if run(Scenario(plugin, 1), tmp_path / "trial").done["digest"] == right:
        pytest.skip("this g++ does not skip the rounding")
    return source, plugin


def test_the_reference_and_check_catch_a_skipped_rounding(miscompiled):
    source, plugin = miscompiled
    assert reference(Scenario(plugin, 1)).done["digest"] == reference(Scenario(source, 1)).done["digest"]
    checked = halo("check", plugin, "--steps=2", code=1)
    assert checked.output.count("first differs from the reference in step 1") == 4
    assert "compiler" in checked.errors


def test_the_plain_build_travels_with_a_run_and_its_archive(miscompiled, tmp_path, run_dir):
    source, plugin = miscompiled
    run(Scenario(plugin, 2), run_dir, "--keep=1")
    plugin.unlink()
    (run_dir / "model.so").unlink()
    halo("archive", run_dir, "--out", tmp_path / "archive")
    for place in (run_dir, tmp_path / "archive"):
        sampled = halo("verify", place, "--sample", "--at=4,4,4", code=1)
        assert "differs from the reference" in sampled.errors
        assert NO_PLAIN_BUILD not in sampled.errors
    again = halo("reference", "--from", run_dir, "--from-step=1", "--steps=2", "--json")
    assert again.done["digest"] == reference(Scenario(source, 2)).done["digest"]


def test_the_plain_build_travels_with_a_run_on_a_cluster(miscompiled, make_cluster):
    _, plugin = miscompiled
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario(plugin, 2))
    cluster.ask("watch")
    plugin.unlink()
    sampled = halo(
        "verify", cluster.file, "--sample", "--at=4,4,4", prefix=cluster.network.client_prefix, code=1
    )
    assert "differs from the reference" in sampled.errors


def check_strict(model, source, **options):
    """Runs of `model` equal its reference, and that of `source`, which asks for nothing loose."""
    checked = halo("check", model, "--steps=1", **options)
    assert checked.output.count("equals the reference in every step") >= 4
    assert digest_of(model, **options) == digest_of(source)


def strict_model(folder):
    (folder / "strict").mkdir()
    return write_model(folder / "strict", "self->value = 0;")


def loosened(setting: str) -> list[str]:
    """A function that a compiler may reduce to `x`, with each way of giving it one of g++'s settings."""
    function = "double rounded(double x) { return x + 0x1p53 - 0x1p53; }"
    return [
        f"#pragma GCC push_options\n#pragma GCC optimize({setting})\n{function}\n#pragma GCC pop_options",
        f"__attribute__((noinline, __optimize__({setting}))) {function}",
        f"[[gnu::optimize(\n{setting}\n)]] {function}",
    ]


@pytest.mark.parametrize("head", loosened('"fast-math"'), ids=["pragma", "gnu", "standard"])
def test_a_model_that_loosens_arithmetic_is_refused(tmp_path, head):
    source = write_model(tmp_path, "self->value = rounded(self->value);", head)
    refused = halo("check", source, "--steps=1", env={"HALO_CXX": "g++"}, code=2)
    assert "fast-math" in refused.errors


@pytest.mark.parametrize("head", loosened('"fast" "-math"'), ids=["pragma", "gnu", "standard"])
def test_both_builds_ignore_a_setting_that_halo_does_not_know(tmp_path, head):
    source = write_model(tmp_path, "self->value = rounded(self->value);", head)
    check_strict(source, strict_model(tmp_path), env={"HALO_CXX": "g++"})


def test_a_plugin_without_a_plain_build_is_said_to_have_none(tmp_path, run_dir):
    plugin = build_by_hand(write_model(tmp_path), "-ffp-contract=off", *NO_VECTORISER)[1]
    scenario = Scenario(plugin, 2)
    assert NO_PLAIN_BUILD not in run(scenario, run_dir).errors
    (warning,) = reference(scenario).events("warning")
    assert NO_PLAIN_BUILD in warning["text"]
    assert NO_PLAIN_BUILD in halo("check", plugin, "--steps=1", code=2).errors
    assert NO_PLAIN_BUILD in halo("verify", run_dir, "--sample", code=2).errors


def build_with_cmake(folder, more: str):
    """Builds dots.cpp in a project of its own, which ends with the lines `more`."""

    def cmake(*arguments):
        subprocess.run(["cmake", *arguments], cwd=folder, check=True)

    cmake("--install", BUILD, "--prefix", "installed")
    (folder / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(dots CXX)
        find_package(halo 0.1 REQUIRED)
        halo_add_model(dots dots.cpp ${{PROJECT_BINARY_DIR}})
        {more}
    """)
    cmake("-S.", "-Bout", "-GNinja", f"-DCMAKE_PREFIX_PATH={folder}/installed", "-DCMAKE_BUILD_TYPE=Release")
    cmake("--build", "out")
    return folder / "out/dots.so"


def test_cmake_makes_a_plain_build_of_all_that_the_project_adds_to_a_model(tmp_path):
    """The project's flags would let a product and a sum be rounded once, in a file that no probe sees."""
    with open("/proc/cpuinfo") as processor:
        if " fma " not in processor.read():
            pytest.skip("the processor cannot fuse")
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts/next.hpp").write_text("double next(double value);\n")
    (tmp_path / "next.cpp").write_text(
        "#include <next.hpp>\ndouble next(double value) { return (value + GAIN) * (value - GAIN) - 0.25; }\n"
    )
    write_model(tmp_path, "self->value = next(self->value);", "#include <next.hpp>")
    plugin = build_with_cmake(
        tmp_path,
        """
        add_library(parts INTERFACE)
        target_include_directories(parts INTERFACE parts)
        target_sources(model_dots PRIVATE next.cpp)
        target_link_libraries(model_dots PRIVATE parts)
        target_compile_definitions(model_dots PRIVATE GAIN=0x1p-30)
        target_compile_options(model_dots PRIVATE -mfma)
        set_source_files_properties(next.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=fast)
        """,
    )
    (tmp_path / "strict").mkdir()
    rule = "self->value = (self->value + 0x1p-30) * (self->value - 0x1p-30) - 0.25;"
    check_strict(plugin, write_model(tmp_path / "strict", rule))


@pytest.mark.parametrize(
    ("code", "flag"),
    [
        *((code, "-O2") for code in loosened('"fast-math"')[:2]),
        ("double rounded(double x) { return x + 0x1p53 - 0x1p53; }", "-funsafe-math-optimizations"),
    ],
    ids=["pragma", "attribute", "flag"],
)
def test_cmake_leaves_a_files_own_settings_out_of_both_builds(tmp_path, code, flag):
    (tmp_path / "rounded.cpp").write_text(code + "\n")
    write_model(tmp_path, "self->value = rounded(self->value);", "double rounded(double x);")
    plugin = build_with_cmake(
        tmp_path,
        f"""
        target_sources(model_dots PRIVATE rounded.cpp)
        set_source_files_properties(rounded.cpp PROPERTIES COMPILE_OPTIONS {flag})
        """,
    )
    check_strict(plugin, strict_model(tmp_path))


def test_cmake_keeps_a_subtraction_from_zero_in_any_file(tmp_path):
    (tmp_path / "negated.cpp").write_text("double negated(int n) { return 0.0 - n; }\n")
    write_model(tmp_path, "self->value = negated(self->value > 9);", "double negated(int n);")
    plugin = build_with_cmake(tmp_path, "target_sources(model_dots PRIVATE negated.cpp)")
    check_strict(plugin, strict_model(tmp_path))


def test_cmake_refuses_an_impurity_that_the_optimiser_would_hide_in_any_file(tmp_path, capfd):
    (tmp_path / "greater.cpp").write_text(
        "#include <cmath>\ndouble f(double x) { return copysign(1.0, x); }\n"
    )
    write_model(tmp_path, "self->value = f(self->value);", "double f(double x);")
    with pytest.raises(subprocess.CalledProcessError):
        build_with_cmake(tmp_path, "target_sources(model_dots PRIVATE greater.cpp)")
    assert "use halo::copysign" in capfd.readouterr().out
