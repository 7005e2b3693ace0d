"""A run began with cells from a CSV file. A branch of it with another first concentration of a drug is
accepted with no word, and is its own control.

Promise: archives.md: "If a change may be meant for earlier steps, halo refuses the branch", and a
parameter passes only if "it is seen to act in the branch, or would have changed nothing before it".
import.md: a voxel that the file leaves out "has the model's first value".
"""

from pathlib import Path

from _rig import CONTROL, NotSetUp, compiled, events, halo, main


def case(folder):
    model = compiled(folder, "dish")

    def done(reply):
        return next(event for event in events(reply.stdout) if event["event"] == "done")

    Path("cells.csv").write_text(
        "x,y,z\n" + "".join(f"{1 + n % 38},{1 + 7 * n % 38},{1 + n // 6}\n" for n in range(200))
    )
    first = [model, "--seed=1", "--steps=100", "--json", *([] if CONTROL else ["--import=cells.csv"])]
    control = done(halo("run", *first, "--keep=0", "--keep=10", "--dir=origin", must=True))
    right = done(halo("reference", *first, "--set=drug=1", must=True))
    if right["digest"] == control["digest"]:
        raise NotSetUp("the drug does nothing")
    missed = []
    for step in (0, 10):
        arm = halo(
            "run",
            "--from=origin",
            "--from-step",
            step,
            "--set=drug=1",
            "--steps=100",
            f"--dir=arm-{step}",
            "--json",
        )
        if arm.returncode == 2 and "--from-here" in arm.stderr:
            continue
        if arm.returncode != 0:
            raise NotSetUp(arm.brief)
        if done(arm)["digest"] != right["digest"]:
            like = "its control's digest" if done(arm)["digest"] == control["digest"] else "another digest"
            missed.append(f"from step {step} it ends with {done(arm)['agents']} cells and {like}")
    if missed:
        return (
            f"with drug=1 the same import ends with {right['agents']} cells; the branch is not "
            f"asked about, and " + ", and ".join(missed)
        )
    return "ok", "each branch is asked about, or is the model's own run"


main(case)
