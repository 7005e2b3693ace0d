"""Routes by which a model might loosen both its builds, so that the reference confirms a wrong digest."""

from pathlib import Path

import pytest

from harness import Process, halo
from test_plain_build import build_with_cmake
from test_user_models import write_model

RULE = "self->value = rounded(self->value);"
ROUNDED = "double rounded(double x) { return x + 0x1p53 - 0x1p53; }"
UPWARDS = """#include <xmmintrin.h>
double rounded(double x) {
  _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
  const volatile double sum = x + 0x1p53;
  return sum - 0x1p53;
}"""
ROUTES = {
    "x87 attribute": f'__attribute__((noinline, target("fpmath=387"))) {ROUNDED}',
    "x87 pragma": "\n".join(
        ["#pragma GCC push_options", '#pragma GCC target("fpmath=387")', ROUNDED, "#pragma GCC pop_options"]
    ),
    "digraphs": f'<:<:gnu::optimize("fast-math"):>:> {ROUNDED}',
    "line marker": "__attribute__((noinline, optimize" + 12 * "\n" + f'("fast-math"))) {ROUNDED}',
    "digit separator": f'constexpr double k = 0x1.a\'bp0;\n__attribute__((optimize("fast-math"))) {ROUNDED}',
    "rounding mode": UPWARDS,
}


def reference_digest(model):
    """None if the model is refused."""
    with Process("reference", model, "--seed=1", "--steps=1", "--json", env={"HALO_CXX": "g++"}) as process:
        process.finish(code=None)
    return None if process.code == 2 else process.done["digest"]


@pytest.fixture
def strict(tmp_path):
    digest = reference_digest(write_model(tmp_path, RULE, ROUNDED))
    assert digest
    return digest


@pytest.mark.parametrize("route", ROUTES)
def test_the_reference_is_strict_or_refuses_the_source(tmp_path, strict, route):
    assert reference_digest(write_model(tmp_path, RULE, ROUTES[route])) in (strict, None)


@pytest.mark.parametrize(
    "flags", ["-mfpmath=387", "-fassociative-math;-fno-signed-zeros;-fno-trapping-math", "-Ofast"]
)
def test_the_reference_is_strict_whatever_flags_one_file_has(tmp_path, strict, flags):
    (tmp_path / "rounded.cpp").write_text(ROUNDED + "\n")
    write_model(tmp_path, RULE, "double rounded(double x);")
    plugin = build_with_cmake(
        tmp_path,
        f"""
        target_sources(model_dots PRIVATE rounded.cpp)
        set_source_files_properties(rounded.cpp PROPERTIES COMPILE_OPTIONS "{flags}")
        """,
    )
    assert reference_digest(plugin) in (strict, None)


@pytest.mark.parametrize(
    "compiler",
    [
        "g++ -fsingle-precision-constant",
        "g++ -frounding-math",
        "g++ -mlong-double-64",
        "clang++ -cl-single-precision-constant",
        "clang++ -Xclang -mreassociate",
        "clang++ -Xclang -menable-no-nans",
        "clang++ -Xclang -fno-signed-zeros",
        "clang++ -Xclang -freciprocal-math",
    ],
)
def test_a_flag_that_halo_cannot_override_is_refused(compiler: str, tmp_path: Path) -> None:
    """For a file that does not include halo's headers, as halo_add_model compiles it."""
    source = tmp_path / "rounded.cpp"
    source.write_text(ROUNDED + "\n")
    words = ["compile-plainly", "--last=-fno-fast-math -ffp-contract=off -DHALO_PLAIN_BUILD", "--"]
    rest = [f"-I{Path(__file__).parents[2] / 'include'}", "-o", tmp_path / "rounded.o", "-c", source]
    assert "results of arithmetic" in halo(*words, *compiler.split(), *rest, code=2).errors
    halo(*words, compiler.split()[0], *rest)
