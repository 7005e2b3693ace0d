"""Writes old_mistakes.tar.xz: the folders of runs that earlier versions saved, and would get wrong.

In the committed file, `second_chamber` is from 8f2c6a8 and the others are from 1c83617, on x86-64.
To make it again:

    build/venv/bin/python tests/system/old_mistakes.py /path/to/1c83617/bin/halo /path/to/8f2c6a8/bin/halo
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import halo
from old_saves import LEFT_OUT, without_owner
from small_model import scattered, write_model

BUNDLE = Path(__file__).with_suffix(".tar.xz")
SAVED_STEP, BIRTH_STEP, LATER_STEP = 3, 5, 8

BIT_FIELDS = {
    "fields": "int32_t age = 0; uint8_t phase : 3 = 0; uint8_t type : 5 = 0; HALO_PRIVATE(age, phase, type)",
    "rule": "self->age += 1; self->phase = 5;",
}
DIVIDING = {"rule": f"if (self.step() == {BIRTH_STEP}) self.give_birth(Cell{{}});"}
# Those that were imported die before LATER_STEP.
AGEING = {
    "fields": "int32_t age = 0; HALO_PRIVATE(age)",
    "rule": f"{DIVIDING['rule']} if (++self->age > 4 && self.step() == {BIRTH_STEP + 1}) self.die();",
}
# The chamber stays near 1, where the answer is 0.
CHAMBER = {
    "members": "halo::Substance drug;",
    "setup": """world.size = {20, 4, 0};
        drug = world.substance({
            .name = "drug", .voxels = {20, 4, 1}, .diffusion = 1, .decay = 1e-16, .steady = true,
            .faces = {{halo::Face::x_high, halo::GridWall::fixed, 0.5}},
            .initial = [](halo::Vec3 at) { return at.x < 10 ? 1.0 : 0.3; },
            .fixed = [](halo::Vec3 at) { return int(at.x) == 10 ? std::optional(0.5) : std::nullopt; },
            .relative_diffusion = [](halo::Vec3 at) { return int(at.x) == 10 ? 0.0 : 1.0; }});""",
    "populate": scattered(1),
}


def main(first, second):
    with tempfile.TemporaryDirectory() as folder, tarfile.open(BUNDLE, "w:xz") as bundle:
        scratch = Path(folder)

        def save(name, parts, *options, program=first):
            write_model(scratch, **parts)
            words = ["cells.cpp", "--seed=1", *options]
            halo(
                "run",
                *words,
                "--steps",
                SAVED_STEP,
                "--threads=1",
                "--dir",
                name,
                program=program,
                cwd=scratch,
            )
            if parts is not BIT_FIELDS:  # on which that version's reference crashes
                later = halo(
                    "reference", *words, "--steps", LATER_STEP, "--json", program=program, cwd=scratch
                )
                print(name, later.done["digest"])
            shutil.copytree(scratch / name, scratch / "kept" / name, ignore=LEFT_OUT)
            (scratch / "kept" / name / "sources.json").unlink()
            bundle.add(scratch / "kept" / name, arcname=name, filter=without_owner)

        for name, parts in {"imported": DIVIDING, "outlived": AGEING}.items():
            write_model(scratch, **parts)
            words = ["cells.cpp", "--seed=1", "--steps", BIRTH_STEP + 1, f"--dir={name}-origin"]
            halo("run", *words, program=first, cwd=scratch)
            halo("export", f"{name}-origin", "--format=csv", f"--out={name}.csv", program=first, cwd=scratch)
            save(name, parts, f"--import={name}.csv")
        (scratch / "numbered.csv").write_text("x,y,z\n1,2,3\n4,5,6\n")
        save("numbered", DIVIDING, "--import=numbered.csv")
        save("bit_fields", BIT_FIELDS)
        save("first_chamber", CHAMBER)
        save("second_chamber", CHAMBER, program=second)


if __name__ == "__main__":
    main(*sys.argv[1:])
