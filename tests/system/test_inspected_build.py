"""halo refuses a model for what the compiler made of its plain build, however the source spelt it."""

import subprocess

import pytest

from harness import halo
from test_plain_build import build_with_cmake
from test_user_models import digest_of, write_model

RULE = "self->value = f(self->value);"
RESTORES_THE_MODE = """#include <xmmintrin.h>
double f(double x) {
  _mm_setcsr(0x5f80);
  const volatile double sum = x + 0x1p53;
  _mm_setcsr(0x1f80);
  return sum - 0x1p53;
}"""
APPROXIMATES = (
    "#include <xmmintrin.h>\ndouble f(double x) { return _mm_cvtss_f32(_mm_rcp_ss(_mm_set_ss(x))); }"
)
USES_THE_X87 = '[[gnu::noinline, gnu::target("no-sse2")]] double f(double x) { return x * x + 3; }'
LONG_DOUBLE = "double f(double x) { return static_cast<long>(x * 0.1L + 7.5L) / 3.0L; }"

# As if the scanner had missed an attribute: gives back the name that it took away.
UNDOING_COMPILER = r"""#!/bin/bash
for word; do [[ $word == */plain.ii && -f $word ]] && sed -i 's/gnu::xxxxxxxx/gnu::optimize/' "$word"; done
exec g++ "$@"
"""


@pytest.mark.parametrize(
    ("compiler", "head", "reason"),
    [
        ("g++", RESTORES_THE_MODE, "ldmxcsr"),
        ("clang++", RESTORES_THE_MODE, "ldmxcsr"),
        ("g++", APPROXIMATES, "rcpss"),
        ("g++", USES_THE_X87, "with the x87"),
    ],
    ids=["mode", "mode with clang", "approximation", "x87"],
)
def test_an_instruction_is_refused(tmp_path, compiler, head, reason):
    source = write_model(tmp_path, RULE, head)
    assert reason in halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors


def test_a_long_double_may_use_the_x87(tmp_path):
    source = write_model(tmp_path, RULE, LONG_DOUBLE)
    assert digest_of(source, env={"HALO_CXX": "g++"}) == digest_of(source, env={"HALO_CXX": "clang++"})


def test_a_setting_that_the_scanner_misses_is_refused(tmp_path):
    compiler = tmp_path / "undoing"
    compiler.write_text(UNDOING_COMPILER)
    compiler.chmod(0o755)
    source = write_model(tmp_path, RULE, '[[gnu::optimize("fast" "-math")]] double f(double x) { return x; }')
    refused = halo("describe", source, env={"HALO_CXX": str(compiler)}, code=2)
    assert "remove it from double f (double x)" in refused.errors


def test_cmake_refuses_each_file_in_the_same_way(tmp_path, capfd):
    (tmp_path / "f.cpp").write_text(USES_THE_X87 + "\n")
    write_model(tmp_path, RULE, "double f(double x);")
    with pytest.raises(subprocess.CalledProcessError):
        build_with_cmake(tmp_path, "target_sources(model_dots PRIVATE f.cpp)")
    assert "with the x87" in capfd.readouterr().out
