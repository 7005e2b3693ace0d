"""halo does not compile a static library that a model links."""

from pathlib import Path

import small_model
from harness import Scenario, halo, run
from known_bugs import expect, known_bug
from test_loose_arithmetic import ROUNDED, RULE, reference_digest
from test_plain_build import build_with_cmake
from test_user_models import write_model


def build_with_library(folder: Path, code: str, flags: str = "") -> Path:
    (folder / "library.cpp").write_text(code + "\n")
    return build_with_cmake(
        folder,
        f"""
        add_library(library STATIC library.cpp)
        target_compile_options(library PRIVATE -fPIC {flags})
        target_link_libraries(model_dots PRIVATE library)
        """,
    )


@known_bug("impurities that halo cannot see")
def test_its_static_keeps_no_first_callers_value(run_dir: Path, tmp_path: Path) -> None:
    rule = "self.move_by({kept(self.uniform()), 0, 0});"
    small_model.write_model(tmp_path, head="double kept(double x);", rule=rule).rename(tmp_path / "dots.cpp")
    plugin = build_with_library(tmp_path, "double kept(double x) { static double y = x; return y; }")
    alone = halo("reference", *Scenario(plugin, 1).arguments(), "--json", code=None)
    if alone.code == 0:
        spread = run(Scenario(plugin, 1), run_dir, "--nodes", 2)
        expect(spread.done["digest"] == alone.done["digest"], "two nodes give other bits")


@known_bug("a library that loosens the reference's arithmetic")
def test_its_flags_do_not_loosen_the_reference(tmp_path: Path) -> None:
    strict = reference_digest(write_model(tmp_path, RULE, ROUNDED))
    write_model(tmp_path, RULE, "double rounded(double x);")
    digest = reference_digest(build_with_library(tmp_path, ROUNDED, "-ffast-math"))
    expect(digest in (strict, None), "the reference confirms fast-math")
